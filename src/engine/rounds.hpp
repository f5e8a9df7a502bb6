// Lets every member of a small communicator hear from all the others, with no root in the way.
//
// In each round the members fall into groups of neighbours (plan::Partners): first the rows, and
// then the columns. A ring of four takes two rounds of pairs.
//
//   1. Each tells the others in its first group.
//   2. Once it has heard its whole group, it tells those in the next, for all that it has heard of.
//
// That is half of a tree's hops. They are also the hops of a short sum's data (see
// plan/patterns/segments.hpp and halving.hpp), so on real links both share their writes.
//
// Invariant, which tests/model/rounds.pml checks: a node is through only once every member has
// begun, and it has itself sent all that it owes.
#pragma once

#include "engine/waves.hpp"

namespace gridcast::engine {

class Rounds {
 public:
  explicit Rounds(Opcode opcode) : opcode_(opcode) {}

  // Each partner is in one round only.
  void on_heard(const Waves& waves, NodeId partner, std::uint32_t hash = 0);
  // A count that is added up on the way (see Opcode::counted). The node's own comes first.
  void count(std::uint32_t own) { own_count_ = own; }
  void on_counted(const Waves& waves, NodeId partner, std::uint32_t count);
  std::uint32_t sum_of_counts(std::size_t rounds = kMost) const;
  // For a node that has its own word to give. A message's amount is `flags` and the exclusive or of
  // the hashes that it speaks for. Returns that of all members, once it is through.
  std::optional<std::uint32_t> advance(const Waves& waves, std::uint32_t tag = 0,
                                       std::uint32_t hash = 0, std::uint32_t flags = 0);

 private:
  static constexpr std::size_t kMost = 4;

  Opcode opcode_;
  std::uint8_t told_ = 0;
  std::array<std::uint8_t, kMost> heard_{};
  std::array<std::uint32_t, kMost> hashes_{};
  std::uint32_t own_count_ = 0;
  std::array<std::uint32_t, kMost> counts_{};
};

}  // namespace gridcast::engine
