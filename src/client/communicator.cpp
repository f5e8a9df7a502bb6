#include <algorithm>

#include "client/meeting_rules.hpp"
#include "client/post.hpp"
#include "gridcast/within_node.hpp"

namespace gridcast {
namespace {

using client::Access;
using client::address_of;
using client::CallBuffers;
using client::CallStyle;
using client::CommHandle;
using client::PendingCall;

// The drop-in keeps the rules of MPI: its operations borrow, and take no turns.
enum class Caller : std::uint8_t { goes_on, waits, drop_in };

CallBuffers stand_ins_for(const client::CheckedCall& call, bool may_be_packed, CallStyle style,
                          Caller caller, client::Session& session) {
  if (call.input.empty() && call.output.empty()) return {};
  if (call.issue.op == Op::exact)
    return CallBuffers::summed_exactly(call.input, call.output, may_be_packed);
  // A request may stay open for long, and the next large call would then need a second spare.
  constexpr std::size_t kSmall = 4096;
  const auto take_spare = [&](std::size_t needed) {
    return style == CallStyle::blocking ? session.take_spare()
                                        : session.take_spare(2 * needed + kSmall);
  };
  if (style == CallStyle::copying_request) {
    const std::size_t room = CallBuffers::room_to_copy(call.input, call.output);
    client::ScratchBuffer spare = take_spare(room);
    if (caller == Caller::goes_on) spare = session.share(room, std::move(spare));
    return CallBuffers::copied(call.issue.collective, call.input, call.output, may_be_packed,
                               std::move(spare));
  }
  if (may_be_packed && client::zeroing_would_change(call.input, call.output)) {
    return CallBuffers::restoring(call.input, call.output, take_spare,
                                  session.follows_input_copies());
  }
  const std::size_t smaller = std::min(call.input.size(), call.output.size());
  return {call.issue.collective, call.input, call.output, [&] { return take_spare(smaller); },
          session.follows_input_copies()};
}

// Memory that the library has allocated outlasts the call, and is no compiler's copy. So if all
// the call's buffers are such, it needs no copies of them.
CallBuffers buffers_for(const client::CheckedCall& call, bool may_be_packed, Caller caller,
                        PendingCall& pending) {
  client::Session& session = *pending.session;
  CallBuffers::Owners owners{session.library_buffer_under(call.input),
                             session.library_buffer_under(call.output)};
  const bool are_allocated = (owners[0] || owners[1]) &&
                             client::is_allocated(call.input, owners[0].get()) &&
                             client::is_allocated(call.output, owners[1].get());
  if (are_allocated && pending.style == CallStyle::copying_request)
    pending.style = caller == Caller::waits ? CallStyle::blocking : CallStyle::zero_copy_request;
  CallBuffers buffers =
      stand_ins_for(call, may_be_packed && !are_allocated, pending.style, caller, session);
  buffers.keep(std::move(owners));
  return buffers;
}

// The program runs on beside a request, and its other threads beside a blocking call. Either may
// destroy what the operation refers to.
void check_ownership(const Call& call, Caller caller, const client::Session& session) {
  if (!call.runs_combine() || call.combine.suits_requests()) return;
  if (caller == Caller::goes_on) {
    throw std::invalid_argument(
        "a request's operation must own what it uses: give a function or lambda that captures "
        "nothing, or have a table copied by custom<T>(f, table), or write custom<T>(f).borrowing() "
        "if all that it uses outlives the request");
  }
  if (caller == Caller::waits && session.has_other_threads()) {
    throw std::invalid_argument(
        "in a program with several threads, an operation must own what it uses: capture nothing, "
        "or write custom<T>(f, table), or custom<T>(f).borrowing() if all that it uses outlives "
        "the call. In C, see gridcast_run_with()");
  }
}

Request begin(CommHandle& handle, const Call& call, CallStyle style, bool may_be_packed,
              Caller caller) {
  const auto prepare = [&](PendingCall& pending) {
    client::CheckedCall checked = client::check(call, handle.identity());
    check_ownership(call, caller, *handle.session);
    std::shared_ptr<client::ResultView> result = client::take_named_result(call, checked, handle);
    pending.buffers = buffers_for(checked, may_be_packed, caller, pending);
    pending.buffers.name_result(std::move(result), call.counts);
    pending.combine = call.combine.function();
    checked.issue.input = address_of(pending.buffers.node_input().data());
    checked.issue.input_copy = pending.buffers.unfinished_copy();
    checked.issue.output = address_of(pending.buffers.node_output().data());
    checked.issue.combine = address_of(&pending.combine);
    checked.issue.takes_turns = caller != Caller::drop_in;
    return std::move(checked.issue);
  };
  return post(handle, call, prepare, style, may_be_packed);
}

}  // namespace

Communicator Access::communicator(std::shared_ptr<CommHandle> handle) {
  Communicator communicator;
  communicator.handle_ = std::move(handle);
  return communicator;
}

Communicator client::open_world(std::unique_ptr<Endpoint> endpoint,
                                std::unique_ptr<CheckpointLayer> checkpoints) {
  const std::shared_ptr<Session> session(new Session(std::move(endpoint), std::move(checkpoints)),
                                         Session::release);
  return Access::communicator(session->admission());
}

Rank Communicator::rank() const { return handle_->identity().rank; }
int Communicator::size() const { return handle_->identity().size; }
const std::string& Communicator::name() const { return handle_->identity().name; }
Grid Communicator::grid() const { return handle_->identity().grid; }

std::vector<Rank> Communicator::members() const {
  return *handle_->session->snapshot(*handle_->status).members;
}

Position Communicator::position(Rank rank) const {
  client::check_rank(rank, "rank", handle_->identity());
  return handle_->identity().position(rank);
}

Rank Communicator::world_rank(Rank rank) const {
  client::check_rank(rank, "rank", handle_->identity());
  return handle_->identity().world_rank(rank);
}

Request Communicator::start(const Call& call) { return start_with(call, false); }
Outcome Communicator::run(const Call& call) { return run_with(call, false); }

Request Communicator::start_with(const Call& call, bool may_be_packed) {
  const bool copies =
      !call.zero_copy && !handle_->zero_copy && handle_->session->can_copy_buffers();
  return begin(*handle_, call, copies ? CallStyle::copying_request : CallStyle::zero_copy_request,
               may_be_packed, Caller::goes_on);
}

Request Communicator::start_out_of_turn(const Call& call) {
  return begin(*handle_, call, CallStyle::zero_copy_request, /*may_be_packed=*/false,
               Caller::drop_in);
}

std::optional<Outcome> try_within_node(Communicator& communicator, const Call& call) {
  const CommHandle& handle = Access::handle(communicator);
  if (client::result_under(call, *handle.session)) return std::nullopt;
  auto met = handle.session->meet(handle, call);
  return met ? std::optional(Access::outcome(std::move(met))) : std::nullopt;
}

// The buffers may belong to another thread, where an exception may destroy them in mid-call. So
// may an exit() that is not hooked. The call is refused if there is no memory for the copies.
Outcome Communicator::run_with(const Call& call, bool may_be_packed) {
  if (std::optional<Outcome> met = try_within_node(*this, call)) return std::move(*met);
  const std::size_t bytes = call.input.size() + call.output.size();
  const bool copies = bytes > 0 && !call.zero_copy && !handle_->zero_copy &&
                      handle_->session->buffers_may_be_destroyed(bytes);
  if (!copies && !may_be_packed && client::may_meet_in_pieces(call, handle_->identity()) &&
      !client::result_under(call, *handle_->session)) {
    if (auto met = handle_->session->meet(*handle_, call, client::Pieces::only))
      return Access::outcome(std::move(met));
  }
  return begin(*handle_, call, copies ? CallStyle::copying_request : CallStyle::blocking,
               may_be_packed, Caller::waits)
      .wait();
}

void Communicator::set_deadline(std::optional<std::chrono::nanoseconds> deadline) {
  constexpr auto kFarthest = std::chrono::hours(24 * 365);
  if (deadline && deadline->count() < 0) throw std::invalid_argument("a deadline is not negative");
  handle_->deadline = deadline > kFarthest ? std::nullopt : deadline;
}

void Communicator::set_zero_copy(bool zero_copy) { handle_->zero_copy = zero_copy; }

void Communicator::abandon() { handle_->session->retire(handle_->identity()); }

Communicator Communicator::rejoin() {
  return Access::communicator(handle_->session->rejoin(handle_->identity()));
}

bool Communicator::rejoined() const { return handle_->session->rejoined(); }

Sequence Communicator::next_sequence() const {
  return handle_->session->snapshot(*handle_->status).next;
}

std::uint64_t Communicator::successes() const {
  return handle_->session->snapshot(*handle_->status).successes;
}

void Communicator::post_bulletin(std::string_view text) { handle_->session->post_bulletin(text); }

std::vector<std::string> Communicator::bulletins() const {
  return handle_->session->counters().bulletins;
}

}  // namespace gridcast
