#include "engine/split_record.hpp"

#include <algorithm>
#include <cstring>

#include "base/checksum.hpp"

namespace gridcast::engine {
namespace {

using Rosters = std::map<int, std::vector<Rank>>;

Rosters by_colour(const LocalCall& split, const RankMap& parent, Memory& memory) {
  std::vector<SplitChoice> choices(parent.world_ranks.size());
  const Payload all =
      memory.read(split.slot, split.issue->output, choices.size() * sizeof(SplitChoice));
  std::memcpy(choices.data(), all.bytes().data(), all.size);

  std::vector<Rank> ranks = parent.members.expand();
  std::ranges::stable_sort(ranks, {}, [&](Rank rank) { return choices[rank].key; });
  Rosters rosters;
  for (const Rank rank : ranks) {
    if (choices[rank].colour >= 0)
      rosters[choices[rank].colour].push_back(parent.world_ranks[rank]);
  }
  return rosters;
}

Rosters by_place(SplitBy by, const RankMap& parent) {
  const Shape& shape = parent.map.shape();
  Rosters rosters;
  for (Rank rank = 0; rank < std::ssize(parent.world_ranks); ++rank) {
    const NodeId node = parent.home_of(rank);
    const int colour = by == SplitBy::rows      ? shape.row(node)
                       : by == SplitBy::columns ? shape.column(node)
                                                : 0;
    rosters[colour].push_back(parent.world_ranks[rank]);
  }
  return rosters;
}

// No split has a number that high. The rest of a subgroup's number tells it from other subgroups.
constexpr Sequence kSubgroupMark = Sequence{1} << 63U;

}  // namespace

std::string path_below(std::string_view parent, std::string_view name) {
  return std::string(parent).append("/").append(name);
}

SplitRecord SplitRecord::subgroup(std::vector<CommunicatorId> parents_ancestors,
                                  CommunicatorId parent, std::string path, const RankList& roster,
                                  Sequence last_restore) {
  const std::vector<Rank> ranks = roster.expand();
  const std::uint64_t hash = base::checksum_of_numbers(
      base::checksum(path), base::checksum(std::as_bytes(std::span(ranks))), last_restore);
  parents_ancestors.push_back(parent);
  return {std::move(parents_ancestors), kSubgroupMark | hash, std::move(path), roster, {roster}};
}

bool SplitRecord::is_subgroup() const { return sequence >= kSubgroupMark; }

bool SplitRecord::is_within(int world_size) const {
  return !ancestors.empty() && divided.within(world_size) &&
         std::ranges::all_of(rosters,
                             [&](const RankList& roster) { return roster.within(world_size); });
}

CommunicatorId SplitRecord::child(std::size_t roster) const {
  return static_cast<CommunicatorId>(base::checksum_of_numbers(parent(), sequence, roster));
}

SplitRecord split_record_of(const LocalCall& split, const RankMap& parent,
                            const SplitRecord* made_parent, Memory& memory) {
  const CollectiveArgs& call = *split.issue;
  SplitRecord split_record{
      .sequence = call.sequence,
      .path = path_below(made_parent != nullptr ? made_parent->path : kWorldPath, call.name),
      .divided = parent.roster};
  if (made_parent != nullptr) split_record.ancestors = made_parent->ancestors;
  split_record.ancestors.push_back(call.communicator);
  const Rosters rosters = call.split_by == SplitBy::colour ? by_colour(split, parent, memory)
                                                           : by_place(call.split_by, parent);
  for (const auto& [colour, roster] : rosters) split_record.rosters.emplace_back(roster);
  return split_record;
}

}  // namespace gridcast::engine
