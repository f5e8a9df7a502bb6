// What a census (census.hpp) counts: whether every message is expected, and who trades with whom.
#pragma once

#include <map>

#include "engine/message_layout.hpp"

namespace gridcast::engine {

// What all members learn.
struct CensusFindings {
  RankList culprits;  // Both ends of every message on which they disagree.
  std::string reason;
  plan::Trades trades;  // Its list is whole or empty.

  auto fields() { return std::tie(culprits, reason, trades); }
};

// Of some nodes. Tallies add up in any order to the same findings, but for the reason's detail.
// Their size is linear in the number of ranks, however dense the pattern is.
class Tally {
 public:
  // A pattern with more trades than this for each node is not listed.
  static constexpr std::size_t kMostTradesOfNode = 32;

  Tally() = default;
  Tally(const MessageLayout& layout, const RankMap& rank_map, bool lists_trades);

  void add(const Tally& other, const RankMap& rank_map);
  // Once it holds every member's.
  CensusFindings findings() &&;

  auto fields() { return std::tie(open_, by_sender_, by_receiver_, trades_); }

 private:
  using Pair = std::pair<Rank, Rank>;  // The sender and the receiver.

  // What one end says of all the messages of a pair.
  struct Claim {
    std::uint64_t hash = 0;  // Of the pair, and of each message's size in order.
    std::uint64_t elements = 0;

    auto fields() { return std::tie(hash, elements); }
  };
  struct Claims {
    Claim sent;
    Claim expected;

    auto fields() { return std::tie(sent, expected); }
  };

  void add(Pair pair, const Claims& claims, std::size_t ranks);
  void fold(std::size_t ranks);

  // The pairs whose ends have not been seen to agree.
  std::map<Pair, Claims> open_;
  // In place of those, once they are too many: by rank, the exclusive or of its pairs' hashes.
  std::vector<std::uint64_t> by_sender_;
  std::vector<std::uint64_t> by_receiver_;
  plan::Trades trades_;
};

}  // namespace gridcast::engine
