#include "client/open_batches.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "client/checked_call.hpp"

namespace gridcast::client {
namespace {

// In ascending order.
std::vector<Rank> world_ranks_of(const CommIdentity& communicator, std::vector<Rank> ranks) {
  for (Rank& rank : ranks) rank = communicator.world_rank(rank);
  std::ranges::sort(ranks);
  return ranks;
}

bool covers(const CommIdentity& outer, const CommIdentity& inner) {
  if (outer.size == outer.homes.size() || std::ranges::count(inner.ancestors, outer.id) > 0)
    return true;
  if (inner.size > outer.size) return false;
  std::vector<Rank> all = outer.roster;
  std::ranges::sort(all);
  return std::ranges::all_of(inner.roster,
                             [&](Rank rank) { return std::ranges::binary_search(all, rank); });
}

// Empty if it may be made inside.
std::string why_not_inside(const Outermost& outer, const CommStatus& status) {
  if (&status == outer.status.get()) return "a batch has outlived the one around it";
  const CommIdentity& around = *outer.status->identity;
  const CommIdentity& inner = *status.identity;
  if (covers(around, inner)) return {};
  return fmt::format("{} has ranks outside this batch of {}: end that first", inner.name,
                     around.name);
}

// It keeps what tells the node when, and how, to answer.
void refuse(engine::CollectiveArgs& call, const std::string& reason) {
  if (!call.refusal.empty()) return;
  call = {.collective = call.collective,
          .deadline = call.deadline,
          .refusal = refusal({}, std::invalid_argument(reason)).refusal,
          .is_request = call.is_request};
}

}  // namespace

// An open batch and its communicator own each other.
OpenBatches::~OpenBatches() {
  for (const auto& status : open_) status->batch.reset();
}

std::shared_ptr<Outermost> OpenBatches::around(const CommStatus& status) const {
  if (status.batch) return status.batch->outermost;
  std::shared_ptr<Outermost> of_thread;
  for (const auto& other : open_) {
    const OpenBatch& batch = other->batch.value();
    if (other->identity->incarnation != status.identity->incarnation) continue;
    if (std::ranges::count(batch.claimed, status.identity->id) > 0) return batch.outermost;
    if (!of_thread && batch.thread == std::this_thread::get_id()) of_thread = batch.outermost;
  }
  return of_thread;
}

void OpenBatches::begin(const std::shared_ptr<CommStatus>& status, engine::Era era,
                        Sequence sequence) {
  status->batch = {std::make_shared<Outermost>(Outermost{status, era, sequence}), sequence};
  open_.push_back(status);
}

void OpenBatches::begin_inside(const std::shared_ptr<CommStatus>& status,
                               std::shared_ptr<Outermost> outer) {
  const engine::CommunicatorId on = status->identity->id;
  const Sequence sequence = why_not_inside(*outer, *status).empty() ? outer->inner_calls[on]++ : 0;
  status->batch = {std::move(outer), sequence, true};
  open_.push_back(status);
}

void OpenBatches::claim(CommStatus& by, const CommStatus& other) {
  OpenBatch& batch = by.batch.value();
  const auto is_rival = [&](const std::shared_ptr<CommStatus>& it) {
    const OpenBatch& its = it->batch.value();
    return its.outermost != batch.outermost &&
           (it.get() == &other || std::ranges::count(its.claimed, other.identity->id) > 0);
  };
  if (std::ranges::any_of(open_, is_rival))
    throw std::invalid_argument(other.identity->name + " belongs to another open batch");
  batch.claimed.push_back(other.identity->id);
}

// Calls that may not be made inside share one count, that of the outer communicator's own ranks. So
// each takes a number there, even in a batch, or another could come between that batch's calls.
void OpenBatches::number(CommStatus& status, Outermost& outer, engine::CollectiveArgs& call) {
  const engine::CommunicatorId outer_id = outer.status->identity->id;
  const bool is_inner = !status.batch || status.batch->is_inner;
  ++outer.turns[status.identity->id];
  std::string reason = is_inner ? why_not_inside(outer, status) : "";
  if (!status.batch && (call.collective == Collective::split || !call.subgroup.empty()))
    reason = "a communicator cannot be made inside a batch";
  const engine::CommunicatorId on = reason.empty() ? status.identity->id : outer_id;
  if (!reason.empty()) refuse(call, reason);
  // The rank may have skipped calls in that, which this one must not be taken for.
  if (is_inner && outer.has_lost_a_batch)
    refuse(call, "the rank abandoned a batch inside this one");
  const bool is_end = call.collective == Collective::batch;
  if (is_end) end(status, call);
  call.era = outer.era;
  if (status.batch && reason.empty()) {
    call.sequence = status.batch->sequence;
    call.place = status.batch->calls++;
  } else {
    call.sequence = outer.inner_calls[on]++;
  }
  if (is_end) status.batch.reset();
  if (is_inner) {
    call.outer_batch = {outer_id, outer.sequence, on};
    call.due_change = {};  // It is in the wrong ranks, and the refusal fails the outer batch.
  }
  call.communicator = is_inner ? call.outer_batch->id_of_calls() : outer_id;
}

bool OpenBatches::may_meet(const CommStatus& status, const Outermost& outer, bool is_end) const {
  const std::optional<OpenBatch>& around = outer.status->batch;
  if (!around || around->outermost.get() != &outer || around->failure) return false;
  if (!status.batch || status.batch->is_inner)
    return !is_end && !outer.has_lost_a_batch && why_not_inside(outer, status).empty();
  return !is_end || (around->met_calls == around->calls && outer.inner_calls.empty() &&
                     !outer.has_refused_a_message && open_.size() == 1);
}

engine::BatchPlace OpenBatches::note_met(CommStatus& status, Outermost& outer, bool is_end) {
  const engine::CommunicatorId on = status.identity->id;
  ++outer.turns[on];
  if (!status.batch) return outer.inner_calls[on]++;
  ++status.batch->met_calls;
  const engine::BatchPlace place = status.batch->calls++;
  if (is_end) {
    open_.clear();
    status.batch.reset();
  }
  return place;
}

void OpenBatches::end(CommStatus& status, engine::CollectiveArgs& call) {
  const OpenBatch& batch = status.batch.value();
  std::erase_if(open_, [&](const auto& it) { return it.get() == &status; });
  if (batch.outermost->has_refused_a_message) refuse(call, "a message was sent or received in it");
  if (batch.is_inner) {
    batch.outermost->has_lost_a_batch |= !call.refusal.empty();
  } else if (std::ranges::any_of(
                 open_, [&](const auto& it) { return it->batch->outermost == batch.outermost; })) {
    refuse(call, "a batch inside this one is still open");
  }
}

MemberList members_inside(const Outermost& outer, const CommStatus& inner) {
  const auto is_whole = [](const CommStatus& it) {
    return std::ssize(*it.members) == it.identity->size;
  };
  const CommStatus& around = *outer.status;
  if (&around == &inner || (is_whole(around) && is_whole(inner)) ||
      !covers(*around.identity, *inner.identity)) {
    return inner.members;
  }
  const std::vector<Rank> live = world_ranks_of(*around.identity, *around.members);
  auto members = std::make_shared<std::vector<Rank>>();
  for (Rank rank = 0; rank < inner.identity->size; ++rank) {
    if (std::ranges::binary_search(live, inner.identity->world_rank(rank)))
      members->push_back(rank);
  }
  return members;
}

}  // namespace gridcast::client
