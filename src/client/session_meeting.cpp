// The part of a session that settles short calls within a node (see Endpoint::meet()).
#include "client/checked_call.hpp"
#include "client/session.hpp"

namespace gridcast::client {
namespace {

bool could_meet(const Call& call, const CommIdentity& communicator) {
  const bool reduces =
      call.collective == Collective::allreduce || call.collective == Collective::reduce;
  return communicator.holds_whole_nodes &&
         communicator.size == static_cast<int>(communicator.homes.per_node()) &&
         (reduces ? call.op < Op::custom
                  : call.collective == Collective::barrier ||
                        call.collective == Collective::broadcast) &&
         std::max(call.input.size(), call.output.size()) <= kLongestMeeting;
}

// The usual way refuses a call that is wrong.
std::optional<CheckedCall> check_quietly(const Call& call, const CommIdentity& communicator) try {
  return check(call, communicator);
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

// The buffers are read and written at once and under the lock, as a request's copies are. So it
// does not matter whose they are, and exit() waits.
std::shared_ptr<const OutcomeData> Session::meet(CommStatus& status, const Call& call) try {
  const CommIdentity& communicator = *status.identity;
  if (!endpoint_->holds_meetings() || !could_meet(call, communicator) ||
      ProcessMutex::interrupted()) {
    return nullptr;
  }
  std::optional<CheckedCall> checked = check_quietly(call, communicator);
  if (!checked) return nullptr;
  const auto outcome = std::make_shared<OutcomeData>();
  const Lock lock(mutex_);
  if (!calls_.empty() || hold_.news || calls_.has_unawaited() || status.change_is_due_at ||
      buffers_.holds_any_output() || standing_.leaving || standing_.halted ||
      !standing_.is_current(communicator) || endings_.is_over(communicator.incarnation) ||
      numbering_.batches().around(status) || !endpoint_->may_lend_buffers()) {
    return nullptr;
  }
  names_.on_call(status);
  names_.give_up_dropped();
  engine::CollectiveArgs& issue = checked->issue;
  issue.communicator = communicator.id;
  issue.sequence = status.next;
  if (!endpoint_->meet({issue, checked->input, checked->output, communicator.incarnation,
                        communicator.rank, static_cast<std::size_t>(communicator.size)})) {
    return nullptr;
  }
  *outcome = {.identity = status.identity,
              .collective = issue.collective,
              .sequence = status.next++,
              .root = issue.root,
              .members = status.members,
              .algorithm = checked->issue.count > 0 ? "shared-memory" : ""};
  ++status.successes;
  return outcome;
} catch (const std::bad_alloc&) {
  return nullptr;
}

}  // namespace gridcast::client
