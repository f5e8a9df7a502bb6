#include "client/numbering.hpp"

namespace gridcast::client {

void Numbering::number(CommStatus& status, engine::CollectiveArgs& call, bool is_step_of_restore) {
  untold_.mark(call);
  if (status.batch) {
    call.era = status.batch->era;
    call.sequence = status.batch->sequence;
    call.place = status.batch->calls++;
    if (call.collective != Collective::batch) return;
    status.batch.reset();
    std::erase(open_batches_, &status);
    return;
  }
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

void Numbering::begin_batch(CommStatus& status) {
  open_batches_.push_back(&status);
  bring_up_to_date(status);
  status.batch = {status.era, status.next++};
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
  untold_ = {};
  latest_.tell();
}

bool Numbering::begin_restore(const engine::NewEra& era, bool holds_checkpoint) {
  if (era.number == restoring_) return true;
  if (holds_checkpoint && *latest_.known == restored_ && !untold_.hide(era)) return false;
  untold_.on_new_era();
  EraNews{era.number, latest_.known}.tell();
  restoring_ = era.number;
  next_step_ = engine::first_number_of(era.number);
  return true;
}

void Numbering::finish_restore(CommStatus& world, bool has_changed_state) {
  untold_.on_restored(has_changed_state);
  if (restored_ == restoring_) return;
  world.era = restored_ = restoring_;
  world.next = next_step_;
}

}  // namespace gridcast::client
