// The part of a session that settles short calls within a node (see meeting_rules.hpp).
#include "client/checked_call.hpp"
#include "client/meeting_rules.hpp"
#include "client/session.hpp"
#include "engine/roles.hpp"

namespace gridcast::client {
namespace {

// The usual way refuses a call that is wrong.
std::optional<CheckedCall> check_quietly(const Call& call, const CommIdentity& communicator) try {
  return check(call, communicator);
} catch (const std::exception&) {
  return std::nullopt;
}

bool moves_bytes(const engine::CollectiveArgs& call) {
  return call.count > 0 || !call.counts.empty() || engine::has_messages(call.collective);
}

}  // namespace

// A deadline begins only once the node has the call, which a meeting puts off by up to 1 ms.
bool Session::holds_meetings_on(const CommHandle& handle) const {
  constexpr Duration kShortestDeadline = std::chrono::milliseconds(10);
  return is_of_one_node(handle.identity()) && endpoint_->holds_meetings() &&
         handle.deadline.value_or(kShortestDeadline) >= kShortestDeadline &&
         !ProcessMutex::interrupted();
}

// While the world's calls are kept for a replay, their digests and results must leave the node.
bool Session::is_free_to_meet(const CommStatus& status) const {
  const CommIdentity& communicator = *status.identity;
  return calls_.empty() && !calls_.has_unawaited() && !buffers_.holds_any_output() &&
         !status.change_is_due_at && !status.is_closed && !numbering_.needs_restore() &&
         !hold_.news && hold_.step == nullptr &&
         (&status != world_.get() || !replay_.why_spoilt().empty()) && !standing_.leaving &&
         !standing_.halted && standing_.is_current(communicator) &&
         !endings_.is_over(communicator.incarnation) && endpoint_->may_lend_buffers();
}

std::shared_ptr<const OutcomeData> Session::meet(const CommHandle& handle, const Call& call,
                                                 Pieces pieces) try {
  if (!holds_meetings_on(handle) || call.collective == Collective::halo) return nullptr;
  std::optional<CheckedCall> checked = check_quietly(call, handle.identity());
  if (!checked || checked->issue.op == Op::custom) return nullptr;
  if (checked->issue.op != Op::exact) return meet(*handle.status, *checked, pieces);
  // If they do not meet, the terms are added again.
  if (pieces == Pieces::only || call.input.size() > kLongestMeeting) return nullptr;
  CallBuffers sums = CallBuffers::summed_exactly(call.input, call.output, /*keeps_output=*/true);
  checked->input = sums.node_input();
  checked->output = sums.node_output();
  return meet(*handle.status, *checked, pieces, &sums);
} catch (const std::bad_alloc&) {
  return nullptr;
}

std::shared_ptr<const OutcomeData> Session::meet_to_end_batch(const CommHandle& handle) try {
  if (!holds_meetings_on(handle)) return nullptr;
  CheckedCall end{.issue = {.collective = Collective::batch}};
  return meet(*handle.status, end);
} catch (const std::bad_alloc&) {
  return nullptr;
}

// The buffers are read and written at once and under the lock, as a request's copies are. So it
// does not matter whose they are, and exit() waits. Once the ranks have met, nothing may throw.
std::shared_ptr<const OutcomeData> Session::meet(CommStatus& status, CheckedCall& call,
                                                 Pieces pieces, CallBuffers* stand_ins) {
  const CommIdentity& communicator = *status.identity;
  engine::CollectiveArgs& issue = call.issue;
  const bool is_end = issue.collective == Collective::batch;
  const auto outcome = std::make_shared<OutcomeData>();
  const Lock lock(mutex_);
  OpenBatches& batches = numbering_.batches();
  const std::shared_ptr<Outermost> outer = batches.around(status);
  if (!is_free_to_meet(status) ||
      !node_allows_meeting(status, outer.get(), issue, endpoint_->count_upsets()) ||
      (outer ? !batches.may_meet(status, *outer, is_end) : is_end)) {
    return nullptr;
  }
  issue.communicator = communicator.id;
  issue.era = outer ? outer->era : status.era;
  issue.sequence = outer ? outer->sequence : status.next;
  const bool is_inner = outer && outer->status.get() != &status;
  if (is_inner) {
    issue.outer_batch = {outer->status->identity->id, outer->sequence, communicator.id};
    outer->inner_calls.try_emplace(communicator.id);
  }
  if (status.batch) issue.place = status.batch->calls;
  const auto turn = turn_of(issue.era, issue.sequence, outer ? outer->turns[communicator.id] : 0);
  if (!turn || issue.era != numbering_.restored()) return nullptr;
  names_.on_call(status);
  names_.give_up_dropped();
  if (&status != world_.get()) {
    replay_.spoil(kMadeOtherCall);
    go_back_if_spoilt();
  }
  *outcome = {.identity = status.identity,
              .collective = issue.collective,
              .sequence = issue.sequence,
              .root = issue.root,
              .members = is_inner ? members_inside(*outer, status) : status.members,
              .algorithm = moves_bytes(issue) ? "shared-memory" : "",
              .is_inner = is_inner};
  if (!endpoint_->meet({issue, call.input, call.output, communicator.incarnation, communicator.rank,
                        static_cast<std::size_t>(communicator.size), *turn, pieces})) {
    return nullptr;
  }
  if (stand_ins != nullptr) stand_ins->settle(/*success=*/true, *endpoint_);
  if (outer) {
    outcome->place = batches.note_met(status, *outer, is_end);
  } else {
    ++status.next;
  }
  if (!outcome->is_provisional()) ++status.successes;
  return outcome;
}

}  // namespace gridcast::client
