#include "client/numbering.hpp"

namespace gridcast::client {

void Numbering::number(PendingCall& pending, engine::CollectiveArgs& call,
                       bool is_step_of_restore) {
  const std::shared_ptr<Outermost> outer =
      pending.is_outside_batches ? nullptr : batches_.around(*pending.status);
  outer ? batches_.number(*pending.status, *outer, call)
        : number_outside(*pending.status, call, is_step_of_restore);
  pending.key = {call.communicator, call.sequence, call.place.value_or(0)};
  pending.era = call.era;
  OutcomeData& report = pending.report;
  report.is_inner = call.outer_batch.has_value();
  report.sequence = outer ? outer->sequence : call.sequence;
  if (outer) report.place = call.place.value_or(call.sequence);
  if (report.is_inner) pending.outer = outer;
}

void Numbering::number_outside(CommStatus& status, engine::CollectiveArgs& call,
                               bool is_step_of_restore) {
  call.communicator = status.identity->id;
  if (restoring_ != restored_ && is_step_of_restore) {
    call.era = restoring_;
    call.sequence = next_step_++;
    return;
  }
  if (!call.subgroup.empty()) status.era = restored_;  // This call opens it, and is number 0.
  bring_up_to_date(status);
  call.era = status.era;
  call.sequence = status.next++;
}

void Numbering::begin_batch(const std::shared_ptr<CommStatus>& status) {
  if (std::shared_ptr<Outermost> outer = batches_.around(*status))
    return batches_.begin_inside(status, std::move(outer));
  bring_up_to_date(*status);
  batches_.begin(status, status->era, status->next++);
}

void Numbering::bring_up_to_date(CommStatus& status) const {
  if (status.era >= restored_) return;
  status.era = restored_;
  status.next = engine::first_number_of(restored_);
}

Sequence Numbering::next_number(CommStatus status, bool is_world) const {
  bring_up_to_date(status);
  const engine::Era known = *latest_.known;
  if (known == restored_ || status.batch) return status.next;
  return is_world && restoring_ == known ? next_step_ : engine::first_number_of(known);
}

void Numbering::forget_eras() {
  restored_ = restoring_ = 0;
  latest_.tell();
}

bool Numbering::begin_restore(engine::Era era, bool holds_checkpoint) {
  if (era == restoring_) return true;
  if (holds_checkpoint && *latest_.known == restored_) return false;
  EraNews{era, latest_.known}.tell();
  restoring_ = era;
  next_step_ = engine::first_number_of(era);
  return true;
}

void Numbering::finish_restore(CommStatus& world) {
  if (restored_ == restoring_) return;
  world.era = restored_ = restoring_;
  world.next = next_step_;
}

}  // namespace gridcast::client
