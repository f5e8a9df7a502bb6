#include "bench/team.hpp"

#include <algorithm>
#include <numeric>

namespace gridcast::bench {

Group group_of(Rank world_rank, const Grid& grid, Over over) {
  return Group::holding(world_rank, {grid.rows, grid.columns, grid.wrap}, grid.ranks_per_node,
                        over);
}

Team::Team(Communicator communicator, Over over, Diary& diary)
    : communicator_(std::move(communicator)),
      diary_(&diary),
      group_(group_of(communicator_.world_rank(communicator_.rank()), communicator_.grid(), over)),
      successes_at_entry_(communicator_.successes()),
      next_sequence_(communicator_.next_sequence()) {
  set_members(communicator_.members());
  diary_->opened(group_, communicator_);
}

void Team::set_members(const std::vector<Rank>& members) {
  members_ = std::make_shared<const std::vector<Rank>>(members);
  absent_ = group_.all_but(members);
  members_key_ = std::accumulate(absent_.begin(), absent_.end(), mix(0, group_.size()), mix);
}

Team::Settled Team::attempt(const Call& call, const std::function<Outcome()>& make,
                            std::int32_t cue, PartTally& tally) {
  diary_->called(group_, communicator_.next_sequence(), call);
  Outcome outcome = make();
  const std::size_t place = diary_->returned(group_, outcome);
  if (needs_rejoin(outcome.error())) throw Evicted();
  if (!outcome && outcome.error() != Error::membership_changed) {
    throw std::runtime_error(outcome.message());
  }
  if (outcome.sequence() != next_sequence_) ++tally.counters.order_violations;
  next_sequence_ = outcome.sequence() + 1;
  if (outcome.members() != *members_) {
    // Members must never change under a success.
    if (outcome) ++tally.counters.wrong_results;
    set_members(outcome.members());
  }
  tally.absent.try_emplace(members_key_, absent_);
  Return& noted = tally.returns[{group_.id(), outcome.sequence()}];
  noted = {.cue = cue, .error = outcome.error(), .members = members_key_, .left = outcome.left()};
  return {std::move(outcome), &noted, place};
}

void Team::barrier(std::int32_t cue, PartTally& tally) {
  while (!attempt(
              {}, [&] { return communicator_.barrier(); }, cue, tally)
              .outcome)
    continue;
}

void Team::pay_what_is_owed() {
  for (; owed_ > 0; --owed_) {
    PartTally ignored;
    barrier(Return::kOpening, ignored);
  }
}

}  // namespace gridcast::bench
