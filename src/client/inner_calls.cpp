#include "client/inner_calls.hpp"

#include "client/session.hpp"

namespace gridcast::client {

bool get_back_in_step(CommHandle& handle) {
  Session& session = *handle.session;
  const std::optional<engine::OuterBatch> outer =
      session.outer_batch_if_out_of_step(*handle.status);
  if (!outer) return true;
  engine::DueChange untold;
  for (;;) {
    const auto pending = std::make_shared<PendingCall>();
    pending->session = handle.session;
    pending->status = handle.status;
    session.issue(*pending, {.signature = ~outer->sequence, .deadline = handle.deadline});
    const Outcome barrier = Access::request(pending).wait();
    dismiss(barrier);
    if (error_of(barrier) == Error::membership_changed) {
      untold.add({engine::RankList(barrier.left()), engine::RankList(barrier.came())});
    } else if (pending->earliest_outer_batch.value_or(*outer) == *outer) {
      session.note_barriers(*handle.status, !failed(barrier), untold);
      return error_of(barrier) != Error::mismatch;
    }
  }
}

}  // namespace gridcast::client
