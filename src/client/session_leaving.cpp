// How ranks that end without finish() outlive the death of one that has yet to end.
//
// 1. A rank whose calls have all succeeded since its checkpoint only *offers* to leave. If all
//    leave or offer to in one era, the job ends.
// 2. A new era takes the offer back. If every rank has a holder, the rank takes part in the
//    newcomers' restore, which then flushes too. That answers any flush() of theirs.
// 3. It offers to leave again. So any other call of a newcomer's gets `mismatch`, and ends the job.
//
// Invariant: none of this touches the program's memory or runs its code, so it may happen during
// exit(). tests/model/leaving.pml checks that no rank's leave() returns before the job's end.
#include "client/session.hpp"

namespace gridcast::client {

void Session::forget_failures() {
  const Lock lock(mutex_);
  has_only_succeeded_ = true;
}

void Session::offer_to_leave(Lock& lock) {
  // It owns nothing, since the session's destructor may have begun.
  CommHandle world{std::shared_ptr<Session>(std::shared_ptr<Session>(), this), world_};
  engine::Era era = numbering_.restored();
  for (bool may_offer = true; may_offer && !standing_.ended;) {
    endpoint_->post(engine::OfferToLeave{era});
    if (!reader_.wait_until(lock, std::nullopt, [&] { return latest_era_->number != era; })) return;
    era = latest_era_->number;
    if (!latest_era_->has_every_rank) continue;
    numbering_.begin_restore(era, /*holds_checkpoint=*/false);
    serving_thread_ = std::this_thread::get_id();
    lock.unlock();
    const Outcome outcome = checkpoints_->restore_for_newcomers(world);
    dismiss(outcome);
    may_offer = !failed(outcome) || error_of(outcome) == Error::restore_needed;
    lock.lock();
    serving_thread_ = std::thread::id();
  }
}

}  // namespace gridcast::client
