// The communicators that one split made, from which a node that comes back finds its own.
#pragma once

#include "engine/buffers.hpp"

namespace gridcast::engine {

struct SplitRecord {
  // A communicator that its own members opened. It counts as the world's.
  static SplitRecord subgroup(std::string name, RankList roster);
  bool is_subgroup() const;

  CommunicatorId parent{};
  Sequence sequence = 0;  // Of the split, in the parent.
  std::string name;
  std::vector<RankList> rosters;
  // A logical clock: of two communicators that a rank is in, the one that it opened later has the
  // higher.
  std::uint32_t generation = 0;
  // The subgroup that it descends from, if any, and else the world. See subgroup_ledger.hpp.
  CommunicatorId origin{};

  bool is_within(int world_size) const;  // Ask of one from the wire.
  CommunicatorId child(std::size_t roster) const;
  auto fields() { return std::tie(parent, sequence, name, rosters, generation, origin); }
};

// The node must hold the output of `split`.
SplitRecord split_record_of(const LocalCall& split, const RankMap& parent, Memory& memory);

}  // namespace gridcast::engine
