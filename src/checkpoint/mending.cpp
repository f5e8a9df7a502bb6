// How lost copies are remade as soon as an era has begun, whatever the programs are doing.
//
// The ranks that have a holder make these steps on the side communicator, each by its attendant
// unless its program has come to a checkpoint's call (client/session_mending.cpp):
//
//   survey   allreduce  as in a restore
//   fetch    exchange   likewise, if every rank has a holder,
//   remake   exchange   but no state is written and no name is closed
//   shelter  exchange   in place of those two: each image that only one rank has goes to a stand-in
//
// A restore comes after that, and so finds nothing left to move. If a step fails, the mending ends,
// and the next era's or the restore does the rest. A replay has these steps among its own.
#include <set>

#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast::checkpoint {

StepSequence CheckpointSteps::mend(CommHandle& side) {
  const RankState no_state;
  CheckpointSteps steps(side, no_state, Collective::restore);
  steps.arithmetic_.reset();  // The program may run between the steps.
  StepSequence survey = steps.survey();
  Outcome outcome = co_await survey;
  if (failed(outcome)) co_return outcome;
  if (!steps.era_->has_every_rank) {
    StepSequence shelter = steps.shelter_lone_images();
    co_return co_await shelter;
  }
  StepSequence fetches = steps.fetch_lost_images();
  outcome = co_await fetches;
  if (failed(outcome)) co_return outcome;
  StepSequence remakes = steps.remake_lost_copies();
  co_return co_await remakes;
}

StepSequence CheckpointSteps::shelter_lone_images() {
  Request request = step("shelter", [this](PendingCall& /*pending*/) {
    std::vector<ThirdCopy> lone;
    for (Rank rank = 0; const Holding& holding : holdings_) {
      std::set<Rank> holders = {holding.has_own != 0 ? rank : -1, holding.keeper(),
                                holding.keeper(&Holding::second_on),
                                holding.keeper(&Holding::escrow_on)};
      holders.erase(-1);
      if (holders.size() == 1) lone.push_back({rank, *holders.begin()});
      sizes_.push_back(holding.size);
      ++rank;
    }
    const RankTable ranks = present_ranks();
    pattern_.name = pattern_name("shelter", holdings_);
    return exchange_third_copies(choose_stand_ins_for_lone(ranks, *store_.overlap(*era_, ranks),
                                                           era_->dead, std::move(lone)),
                                 sizes_);
  });
  Outcome outcome = co_await request;
  if (failed(outcome)) co_return outcome;
  keep_third_copies();
  tell_of_mending();
  co_return outcome;
}

void CheckpointSteps::tell_of_mending() const {
  const RankTable ranks = present_ranks();
  Rank first = 0;
  while (std::ranges::binary_search(era_->dead, ranks.holder(first))) ++first;
  if (self_ == first) store_.settings.log_info("the checkpoint's lost copies are remade");
}

PendingCall* CheckpointStore::begin_mending(std::unique_ptr<CommHandle> side) noexcept {
  take_stock(side->identity().incarnation);
  side_ = std::move(side);
  mending_.emplace(CheckpointSteps::mend(*side_));
  return go_on_mending();
}

PendingCall* CheckpointStore::go_on_mending() noexcept {
  const os::StandardArithmetic arithmetic;
  if (PendingCall* const step = mending_.value().resume()) return step;
  dismiss(mending_->wait());
  drop_mending();
  return nullptr;
}

void CheckpointStore::drop_mending() noexcept {
  mending_.reset();
  side_.reset();
}

}  // namespace gridcast::checkpoint
