#include "client/numbering.hpp"

#include <algorithm>

#include "client/upsets.hpp"

namespace gridcast::client {

void Numbering::number(CommStatus& status, engine::CollectiveArgs& call, bool is_step_of_restore) {
  call.outer_batch = status.batch ? status.batch->outer : outer_batch(status);
  if (call.outer_batch && call.collective != Collective::leave)
    call.signature ^= mark_of(*call.outer_batch);
  if (call.outer_batch && call.outer_batch == status.realigned_in)
    call.signature ^= (call.outer_batch->sequence + 1) << 1U;
  if (status.batch) {
    call.era = status.batch->era;
    call.sequence = status.batch->sequence;
    call.place = status.batch->calls++;
    call.upsets = status.batch->upsets;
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

void Numbering::begin_batch(CommStatus& status, std::vector<engine::OuterBatch> upsets) {
  open_batches_.push_back(&status);
  bring_up_to_date(status);
  status.batch = {status.era,          status.next++,     std::this_thread::get_id(),
                  outer_batch(status), status.last_upset, std::move(upsets)};
}

const CommStatus* Numbering::outermost_around(const CommStatus& inner) const {
  const auto found = std::ranges::find_if(open_batches_, [&](const CommStatus* outer) {
    return outer != &inner && outer->batch->thread == std::this_thread::get_id() &&
           covers(*outer->identity, *inner.identity);
  });
  return found == open_batches_.end() ? nullptr : *found;
}

std::optional<engine::OuterBatch> Numbering::outer_batch(const CommStatus& status) const {
  const CommStatus* const outer = outermost_around(status);
  if (outer == nullptr) return std::nullopt;
  return engine::OuterBatch{outer->identity->id, outer->batch.value().sequence + outer->shift};
}

std::optional<engine::OuterBatch> Numbering::upset_of(const CommStatus& status) const {
  const CommStatus* const outer = status.batch ? nullptr : outermost_around(status);
  const auto number = outer != nullptr ? outer->batch.value().last_upset : std::nullopt;
  if (!number) return std::nullopt;
  const engine::OuterBatch upset{outer->identity->id, *number};
  return upset == status.in_step_since ? std::nullopt : std::optional(upset);
}

void Numbering::bring_up_to_date(CommStatus& status) const {
  if (status.era >= restored_) return;
  status.last_upset.reset();
  status.shift = 0;
  status.era = restored_;
  status.next = engine::first_number_of(restored_);
}

Sequence Numbering::next_number(CommStatus status, bool is_world) const {
  bring_up_to_date(status);
  const engine::Era known = *latest_.known;
  if (known == restored_ || status.batch) return status.next + status.shift;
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
  world.shift = 0;
  world.last_upset.reset();
}

}  // namespace gridcast::client
