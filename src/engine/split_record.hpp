// The communicators that one split made, from which a node that comes back finds its own.
#pragma once

#include "engine/buffers.hpp"

namespace gridcast::engine {

struct SplitRecord {
  // A communicator that its own members opened. Its id differs after each restore, so that a step
  // that is done again can open it again.
  static SplitRecord subgroup(std::vector<CommunicatorId> parents_ancestors, CommunicatorId parent,
                              std::string path, const RankList& roster, Sequence last_restore);
  bool is_subgroup() const;

  std::vector<CommunicatorId> ancestors;  // From the world down to the parent.
  Sequence sequence = 0;                  // Of the split, in the parent.
  std::string path;                       // "world/rows"
  RankList divided;  // All the world ranks of the parent, or of a subgroup. See register.hpp.
  std::vector<RankList> rosters;
  // A logical clock: of two communicators that a rank is in, the one that it opened later has the
  // higher.
  std::uint32_t generation = 0;
  Sequence last_save = 0;  // That had been called for. See Moment.

  bool is_within(int world_size) const;  // Ask of one from the wire.
  CommunicatorId parent() const { return ancestors.back(); }
  CommunicatorId child(std::size_t roster) const;
  auto fields() {
    return std::tie(ancestors, sequence, path, divided, rosters, generation, last_save);
  }
};

constexpr std::string_view kWorldPath = "world";
std::string path_below(std::string_view parent, std::string_view name);

// The node must hold the output of `split`. `made_parent` is null if the parent is the world.
SplitRecord split_record_of(const LocalCall& split, const RankMap& parent,
                            const SplitRecord* made_parent, Memory& memory);

}  // namespace gridcast::engine
