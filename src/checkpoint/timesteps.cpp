// begin_timestep() is one short step, and then the steps of a blocking save if that is due:
//
//   timing  allreduce  each rank's reading of its SaveTimer, and whether it needs a save at once
//
// Whatever would refuse the save on one rank, such as a state that is wrong, refuses that step. So
// a program's mistake shows in its first timestep, and does not wait for a save to be due.
#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast {
namespace checkpoint {

// A wish to move counts once. It may be one that cannot be granted, and every later save hears it.
bool CheckpointSteps::needs_save_at_once() {
  const Wish wish = own_petition().wish;
  if (wish == Wish::stay) store_.wish_in_last_save = wish;
  return wish != store_.wish_in_last_save || store_.sizes.empty() ||
         store_.settings.is_asked_to_stop();
}

Outcome CheckpointSteps::begin_timestep(Timestep declared) {
  SaveTimer::Reading own;
  SaveTimer::Reading all;
  const auto spell = [&](PendingCall& pending) {
    pending.parts_messages = true;
    session_.require_no_request("a timestep cannot begin");
    image();
    const bool must_save = needs_save_at_once();
    own = store_.timer.read(store_.settings.now(), static_cast<std::int64_t>(era_->number),
                            must_save);
    Call call =
        maximum(std::as_bytes(std::span(&own, 1)), std::as_writable_bytes(std::span(&all, 1)));
    call.type = Type::i64;
    return call;
  };
  Outcome outcome = step("timing", spell).wait();
  if (!failed(outcome) && store_.timer.agree(all, store_.settings.now())) {
    outcome = save();
  } else if (packed_) {
    store_.draft.own = std::move(*packed_);  // Its pages are warm.
  }
  if (failed(outcome)) return outcome;
  store_.timer.note_timestep_begun();
  store_.is_declared_replayable = declared == Timestep::replayable;
  return outcome;
}

}  // namespace checkpoint

Outcome Communicator::begin_timestep(const RankState& state, Timestep declared) {
  using checkpoint::CheckpointSteps;
  return CheckpointSteps(*handle_, state, Collective::begin_timestep,
                         CheckpointSteps::Saves::blocking)
      .begin_timestep(declared);
}

void Communicator::discount_time(std::chrono::nanoseconds time) {
  checkpoint::CheckpointStore::of(*handle_).timer.discount(time);
}

}  // namespace gridcast
