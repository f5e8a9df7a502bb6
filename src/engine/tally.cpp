#include "engine/tally.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/checksum.hpp"

namespace gridcast::engine {
namespace {

// So many pairs are always kept apart. Beyond that, two for each rank.
constexpr std::size_t kLeastOpenPairs = 1024;

std::string describe(std::pair<Rank, Rank> pair, std::uint64_t sent, std::uint64_t expected) {
  const std::string start = fmt::format("rank {} sends {} element{} to rank {}, which expects ",
                                        pair.first, sent, sent == 1 ? "" : "s", pair.second);
  return start + (sent == expected ? "them in messages of other sizes" : std::to_string(expected));
}

}  // namespace

Tally::Tally(const MessageLayout& layout, const RankMap& rank_map, bool lists_trades)
    : trades_(layout.own_trades()) {
  trades_.is_whole = lists_trades;
  std::erase_if(trades_.list, [&](const plan::Trade& trade) { return trade.from != layout.self; });
  trades_.count = trades_.list.size();
  if (!lists_trades) trades_.list.clear();
  for (const bool sent : {true, false}) {
    const std::vector<MessageLayout::Part>& parts = sent ? layout.sends : layout.receives;
    for (auto part = parts.begin(); part != parts.end();) {
      const Pair pair(part->from, part->to);
      Claim claim{base::checksum_of_numbers(pair.first, pair.second)};
      for (; part != parts.end() && Pair(part->from, part->to) == pair; ++part) {
        layout.work.step();
        claim = {base::checksum_of_numbers(claim.hash, part->elements),
                 claim.elements + part->elements};
      }
      add(pair, sent ? Claims{.sent = claim} : Claims{.expected = claim},
          rank_map.world_ranks.size());
    }
  }
}

void Tally::add(Pair pair, const Claims& claims, std::size_t ranks) {
  if (!by_sender_.empty()) {
    by_sender_.at(pair.first) ^= claims.sent.hash ^ claims.expected.hash;
    by_receiver_.at(pair.second) ^= claims.sent.hash ^ claims.expected.hash;
    return;
  }
  Claims& both = open_[pair];
  if (claims.sent.elements > 0) both.sent = claims.sent;
  if (claims.expected.elements > 0) both.expected = claims.expected;
  if (both.sent.hash == both.expected.hash) open_.erase(pair);
  if (open_.size() > std::max(kLeastOpenPairs, 2 * ranks)) fold(ranks);
}

void Tally::fold(std::size_t ranks) {
  by_sender_.resize(ranks);
  by_receiver_.resize(ranks);
  for (const auto& [pair, claims] : std::exchange(open_, {})) add(pair, claims, ranks);
}

void Tally::add(const Tally& other, const RankMap& rank_map) {
  const std::size_t ranks = rank_map.world_ranks.size();
  if (!other.by_sender_.empty()) {
    fold(ranks);
    for (std::size_t rank = 0; rank < ranks; ++rank) {
      by_sender_[rank] ^= other.by_sender_.at(rank);
      by_receiver_[rank] ^= other.by_receiver_.at(rank);
    }
  }
  for (const auto& [pair, claims] : other.open_) add(pair, claims, ranks);

  const plan::Trades& more = other.trades_;
  trades_.count += more.count;
  trades_.most_elements = std::max(trades_.most_elements, more.most_elements);
  trades_.most_peers = std::max(trades_.most_peers, more.most_peers);
  trades_.list.insert(trades_.list.end(), more.list.begin(), more.list.end());
  trades_.is_whole = trades_.is_whole && more.is_whole &&
                     trades_.list.size() <= kMostTradesOfNode * rank_map.nodes().size();
  if (!trades_.is_whole) trades_.list.clear();
}

CensusFindings Tally::findings() && {
  std::set<Rank> culprits;
  std::string reason;
  for (const auto& [pair, claims] : open_) {
    if (culprits.empty()) reason = describe(pair, claims.sent.elements, claims.expected.elements);
    culprits.insert({pair.first, pair.second});
  }
  const auto blame = [&](const std::vector<std::uint64_t>& hashes) {
    for (Rank rank = 0; rank < std::ssize(hashes); ++rank) {
      if (hashes[rank] != 0) culprits.insert(rank);
    }
    return std::ranges::find_if(hashes, [](std::uint64_t hash) { return hash != 0; }) -
           hashes.begin();
  };
  const auto sender = blame(by_sender_);
  const auto receiver = blame(by_receiver_);
  if (sender < std::ssize(by_sender_)) {
    reason = fmt::format(
        "rank {} does not send what is expected of it, and rank {} does not expect what it is sent",
        sender, receiver);
  }
  if (!culprits.empty()) return {RankList({culprits.begin(), culprits.end()}), std::move(reason)};
  std::ranges::sort(trades_.list);
  return {.trades = std::move(trades_)};
}

}  // namespace gridcast::engine
