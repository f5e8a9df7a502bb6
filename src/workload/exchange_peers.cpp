#include "workload/exchange_peers.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace gridcast::workload {
namespace {

constexpr std::size_t kSides = kDirections.size();
constexpr std::size_t kCornersInASide = 16;

// They add up to 1.
std::vector<double> shares(const WorkloadStep& step, std::size_t count, std::uint64_t key) {
  std::vector<double> weights =
      shuffled_zipf(count, static_cast<double>(step.skew) * WorkloadStep::kSkewUnit, key);
  const double all = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= all;
  return weights;
}

std::size_t share_of(std::size_t elements, double share) {
  return std::max<std::size_t>(std::llround(static_cast<double>(elements) * share), 1);
}

}  // namespace

ExchangePeers::ExchangePeers(const CallParams& call)
    : step_(call.step()),
      group_(call.group),
      size_(group_.size()),
      key_(mix(call.script.seed, call.call_index.step)) {
  if (step_.peers != Peers::all) return;
  const std::vector<double> blocks = shares(step_, size_, key_);
  starts_ = {0};
  for (std::size_t block = 0; block < 2 * size_; ++block) {
    starts_.push_back(starts_.back() +
                      (step_.count == 0 ? 0 : share_of(step_.count, blocks[block % size_])));
  }
}

// With a fold, nothing crosses between the first row and the last.
std::optional<Rank> ExchangePeers::beside(std::optional<Rank> rank, Direction side) const {
  if (!rank) return std::nullopt;
  const std::optional<Rank> next = group_.beside(*rank, side);
  if (!next || step_.peers != Peers::fold) return next;
  const Shape& shape = group_.world.shape();
  const int down = shape.row(group_.node(*next)) - shape.row(group_.node(*rank));
  const bool wraps =
      (side == Direction::north && down >= 0) || (side == Direction::south && down <= 0);
  return wraps ? std::nullopt : next;
}

std::optional<Rank> ExchangePeers::mirror_image(Rank rank) const {
  if (step_.peers != Peers::fold || group_.world.shape().row(group_.node(rank)) != 0)
    return std::nullopt;
  const RankGroup row{group_.world, Over::rows, 0};
  const Rank world_rank = group_.world_rank(rank);
  const NodeId home = row.node(row.size() - 1 - row.rank_of(world_rank));
  const Rank image = group_.world.rank_from(home, group_.world.slot(world_rank));
  if (RankGroup::holding(image, group_.world, group_.over).line != group_.line) return std::nullopt;
  return group_.rank_of(image);
}

std::optional<Rank> ExchangePeers::neighbour(Rank rank, std::size_t number, bool is_sent) const {
  if (number == kAcrossFold) return mirror_image(rank);
  const Direction side = kDirections[number % kSides];
  if (number >= kSides) {
    const Direction next = kDirections[(number + 1) % kSides];
    return is_sent ? beside(beside(rank, side), next)
                   : beside(beside(rank, opposite(next)), opposite(side));
  }
  return beside(rank, is_sent ? side : opposite(side));
}

std::size_t ExchangePeers::count_for(Rank from, std::size_t number) const {
  if (step_.count == 0) return 0;
  if (number == kAcrossFold) number = index(Direction::north);
  const double share = shares(step_, kSides, mix(key_, from))[number % kSides];
  return share_of(kSides * step_.count, number < kSides ? share : share / kCornersInASide);
}

std::vector<PeerCount> ExchangePeers::sends(Rank rank) const {
  std::vector<PeerCount> all;
  if (step_.peers == Peers::all) {
    for (std::size_t block = first_block(rank); all.size() < size_; ++block)
      all.push_back({static_cast<Rank>(all.size()), starts_[block + 1] - starts_[block]});
    return all;
  }
  for (std::size_t number = 0; number < kNeighbours; ++number) {
    if (const auto to = neighbour(rank, number, true))
      all.push_back({*to, count_for(rank, number)});
  }
  return all;
}

std::vector<ExchangePeers::Incoming> ExchangePeers::receives(Rank rank) const {
  std::vector<Incoming> all;
  if (step_.peers == Peers::all) {
    for (Rank from = 0; all.size() < size_; ++from) {
      const std::size_t first = first_block(from);
      const std::size_t start = starts_[first + rank];
      all.push_back({{from, starts_[first + rank + 1] - start}, start - starts_[first]});
    }
    return all;
  }
  for (std::size_t number = 0; number < kNeighbours; ++number) {
    const std::optional<Rank> from = neighbour(rank, number, false);
    if (!from) continue;
    Incoming& incoming = all.emplace_back(PeerCount{*from, count_for(*from, number)});
    for (std::size_t earlier = 0; earlier < number; ++earlier)
      incoming.origin += neighbour(*from, earlier, true) ? count_for(*from, earlier) : 0;
  }
  return all;
}

void ExchangePeers::for_each_trade(
    std::span<const Rank> members,
    const std::function<void(NodeId, NodeId, std::size_t)>& visit) const {
  std::vector<std::optional<NodeId>> homes(size_);
  for (const Rank rank : members) homes[rank] = group_.node(rank);
  for (auto rank = members.begin(); rank != members.end();) {
    const NodeId from = group_.node(*rank);
    std::map<NodeId, std::size_t> sent;
    for (; rank != members.end() && homes[*rank] == from; ++rank) {
      for (const auto& [peer, count] : sends(*rank)) {
        if (const std::optional<NodeId> to = homes[peer]; to && count > 0) sent[*to] += count;
      }
    }
    for (const auto& [to, elements] : sent) visit(from, to, elements);
  }
}

}  // namespace gridcast::workload
