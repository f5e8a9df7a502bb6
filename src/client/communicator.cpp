#include <algorithm>

#include "client/checked_call.hpp"
#include "client/session.hpp"
#include "engine/split_record.hpp"

namespace gridcast {
namespace {

using client::Access;
using client::CallBuffers;
using client::CallStyle;
using client::CommHandle;
using client::PendingCall;
using engine::SplitBy;

engine::Address address_of(const void* pointer) {
  return reinterpret_cast<engine::Address>(pointer);
}

// Issues what `prepare(pending)` returns, or a refusal if it throws. Either way `call` takes its
// number: a rank that skipped one would match each later call with the others' previous one.
template <class Prepare>
Request post(CommHandle& handle, const Call& call, Prepare prepare,
             CallStyle style = CallStyle::blocking, bool may_be_packed = false) try {
  auto pending = std::make_shared<PendingCall>();
  pending->session = handle.session;
  pending->status = handle.status;
  pending->style = style;
  engine::CollectiveArgs issue;
  const auto refuse = [&](const std::exception& error) {
    issue = client::refusal(call.collective, error);
    pending->buffers = client::refused_buffers(call, may_be_packed, handle.identity());
  };
  try {
    issue = prepare(*pending);
  } catch (const std::exception& error) {
    refuse(error);
  } catch (...) {
    refuse(std::invalid_argument("copying the operation threw an exception"));
  }
  issue.deadline = handle.deadline;
  handle.session->issue(*pending, std::move(issue));
  return Access::request(std::move(pending));
} catch (const std::bad_alloc&) {
  // Not even a refusal could be sent. The others can go on after a death, but not with a rank that
  // is out of step.
  std::terminate();
}

CallBuffers buffers_for(const client::CheckedCall& call, bool may_be_packed, CallStyle style,
                        client::Session& session) {
  if (call.input.empty() && call.output.empty()) return {};
  // A request may stay open for long, and the next large call would then need a second spare.
  constexpr std::size_t kSmall = 4096;
  const auto take_spare = [&](std::size_t needed) {
    return style == CallStyle::blocking ? session.take_spare()
                                        : session.take_spare(2 * needed + kSmall);
  };
  const std::size_t smaller = std::min(call.input.size(), call.output.size());
  CallBuffers buffers =
      style == CallStyle::copying_request
          ? CallBuffers::copied(call.issue.collective, call.input, call.output,
                                take_spare(call.input.size() + call.output.size()))
          : CallBuffers(
                call.input, call.output, [&] { return take_spare(smaller); }, session.hosts_node());
  if (may_be_packed) {
    buffers.allow_for_packing(call.issue.type, [&] { return take_spare(call.output.size()); });
  }
  return buffers;
}

Request begin(CommHandle& handle, const Call& call, CallStyle style, bool may_be_packed,
              bool takes_turns = true) {
  const auto prepare = [&](PendingCall& pending) {
    client::CheckedCall checked = client::check(call, handle.identity());
    pending.buffers = buffers_for(checked, may_be_packed, style, *handle.session);
    pending.combine = call.combine;
    if (style == CallStyle::copying_request && call.combine) {
      pending.combine = pending.unwinding.emplace(std::move(pending.combine))
                            .guarded(checked.issue.element, [&pending] {
                              pending.session->retire_for_operation(pending);
                            });
    }
    checked.issue.input = address_of(pending.buffers.node_input().data());
    checked.issue.input_copy = pending.buffers.unfinished_copy();
    checked.issue.output = address_of(pending.buffers.node_output().data());
    checked.issue.combine = address_of(&pending.combine);
    checked.issue.takes_turns = takes_turns;
    return std::move(checked.issue);
  };
  return post(handle, call, prepare, style, may_be_packed);
}

// The others count on this rank's communicator, which cannot be had twice. So with no memory for it
// the rank dies.
std::optional<Communicator> adopt(CommHandle& parent, std::string_view name,
                                  std::shared_ptr<client::CommStatus> status) noexcept {
  if (!status) return std::nullopt;
  auto child = std::make_shared<CommHandle>(parent.session, std::move(status));
  std::erase_if(parent.children, [](const auto& known) { return known.second.expired(); });
  parent.children[std::string(name)] = child;
  return Access::communicator(std::move(child));
}

// The split has succeeded everywhere. A rank that threw here would be out of step, so it dies.
std::optional<Communicator> open_child(CommHandle& parent, const engine::Opened& created) noexcept {
  const client::ProcessMutex::Lock lock(parent.children_mutex);
  return adopt(parent, created.name, client::Session::open(created, parent.identity()));
}

Split split_by(CommHandle& handle, SplitBy by, std::string_view name,
               engine::SplitChoice choice = {}) {
  const auto prepare = [&](PendingCall& pending) {
    engine::CollectiveArgs call{
        .collective = Collective::split, .name = std::string(name), .split_by = by};
    if (by == SplitBy::colour) {
      pending.choices.assign(handle.identity().size + 1, choice);
      call.element = sizeof choice;
      call.count = 1;
      call.input = address_of(pending.node_input().data());
      call.output = address_of(pending.node_output().data());
    }
    return call;
  };
  Request request = post(handle, {.collective = Collective::split}, prepare);
  Outcome outcome = request.wait();
  const std::optional<engine::Opened>& created = Access::pending(request).created;
  return {std::move(outcome), created ? open_child(handle, *created) : std::nullopt};
}

}  // namespace

CommHandle::CommHandle(std::shared_ptr<Session> session, std::shared_ptr<CommStatus> status)
    : session(std::move(session)), status(std::move(status)) {}

CommHandle::~CommHandle() {
  if (closes) session->close(identity());
}

Communicator Access::communicator(std::shared_ptr<CommHandle> handle) {
  Communicator communicator;
  communicator.handle_ = std::move(handle);
  return communicator;
}

Communicator client::open_world(std::unique_ptr<Endpoint> endpoint) {
  const std::shared_ptr<Session> session(new Session(std::move(endpoint)), Session::release);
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
  const bool copies = !call.zero_copy && handle_->session->can_copy_buffers();
  return begin(*handle_, call, copies ? CallStyle::copying_request : CallStyle::zero_copy_request,
               may_be_packed);
}

Request Communicator::start_out_of_turn(const Call& call) {
  return begin(*handle_, call, CallStyle::zero_copy_request, /*may_be_packed=*/false,
               /*takes_turns=*/false);
}

// The buffers may belong to another thread, where an exception may destroy them in mid-call. So
// the call is refused if there is no memory for the copies.
Outcome Communicator::run_with(const Call& call, bool may_be_packed) {
  const std::size_t bytes = call.input.size() + call.output.size();
  const bool copies =
      bytes > 0 && !call.zero_copy && handle_->session->buffers_may_be_another_threads(bytes);
  return begin(*handle_, call, copies ? CallStyle::copying_request : CallStyle::blocking,
               may_be_packed)
      .wait();
}

Split Communicator::split(std::string_view name, int colour, int key) {
  return split_by(*handle_, SplitBy::colour, name, {colour, key});
}
Split Communicator::split_rows(std::string_view name) {
  return split_by(*handle_, SplitBy::rows, name);
}
Split Communicator::split_columns(std::string_view name) {
  return split_by(*handle_, SplitBy::columns, name);
}
Split Communicator::duplicate(std::string_view name) {
  return split_by(*handle_, SplitBy::nothing, name);
}

Split Communicator::subgroup(std::string_view name, std::span<const Rank> ranks) {
  if (handle_->deadline)
    return subgroup(name, ranks, [](Request& request) { return request.wait(); });
  // See engine/subgroup_ledger.hpp. The process's other threads may end at any time.
  return subgroup(name, ranks, [](Request& request) {
    const PendingCall& pending = Access::pending(request);
    do {
      if (auto outcome = request.wait_for(std::chrono::seconds(1))) return std::move(*outcome);
    } while (!pending.session->note_if_blocked(pending));
    return request.wait();
  });
}

Split Communicator::subgroup(std::string_view name, std::span<const Rank> ranks,
                             Outcome (*wait)(Request&)) try {
  const client::CommIdentity& parent = handle_->identity();
  if (parent.id == engine::CommunicatorId::world) {
    throw std::invalid_argument("subgroup() is not for the world itself: call it on a duplicate");
  }
  const auto own = std::ranges::find(ranks, parent.rank);
  if (own == ranks.end() || std::set(ranks.begin(), ranks.end()).size() != ranks.size()) {
    throw std::invalid_argument("a subgroup's ranks must include the caller, and none twice");
  }
  std::vector<Rank> roster;
  std::vector<Rank> members;
  for (const Rank rank : ranks) {
    members.push_back(static_cast<Rank>(roster.size()));
    roster.push_back(world_rank(rank));
  }
  const auto family = engine::SplitRecord::subgroup(std::string(name), engine::RankList(roster));
  const engine::Opened opened{.id = family.child(0),
                              .name = family.name,
                              .roster = family.rosters.front(),
                              .members = engine::RankList(members),
                              .rank = static_cast<Rank>(own - ranks.begin())};
  const auto child =
      std::make_shared<CommHandle>(handle_->session, client::Session::open(opened, parent));
  child->deadline = handle_->deadline;
  // Made here, since a refusal could not tell the node which communicator it is for.
  engine::CollectiveArgs first{.name = opened.name, .subgroup = opened.roster, .parent = parent.id};
  Request request = post(*child, {}, [&](PendingCall&) { return std::move(first); });
  Outcome outcome = wait(request);
  child->deadline.reset();
  // A failure opens nothing, and a rank that has come back may yet reopen() one that it had before.
  child->closes = outcome.peek() == Error::none;
  if (!child->closes) return {std::move(outcome)};
  return {std::move(outcome), Access::communicator(child)};
} catch (const std::bad_alloc&) {
  std::terminate();  // The other members would wait for ever for a rank that went on.
}

void Communicator::set_deadline(std::optional<std::chrono::nanoseconds> deadline) {
  constexpr auto kFarthest = std::chrono::hours(24 * 365);
  if (deadline && deadline->count() < 0) throw std::invalid_argument("a deadline is not negative");
  handle_->deadline = deadline > kFarthest ? std::nullopt : deadline;
}

void Communicator::abandon() { handle_->session->retire(handle_->identity()); }

Communicator Communicator::rejoin() {
  return Access::communicator(handle_->session->rejoin(handle_->identity()));
}

bool Communicator::rejoined() const { return handle_->session->rejoined(); }

std::optional<Communicator> Communicator::reopen(std::string_view name) {
  const client::ProcessMutex::Lock lock(handle_->children_mutex);
  const auto known = handle_->children.find(name);
  const auto child = known == handle_->children.end() ? nullptr : known->second.lock();
  if (!child) return adopt(*handle_, name, handle_->session->reopen(handle_->identity(), name));
  return Access::communicator(child);
}

Sequence Communicator::next_sequence() const {
  return handle_->session->snapshot(*handle_->status).next;
}

std::uint64_t Communicator::successes() const {
  return handle_->session->snapshot(*handle_->status).successes;
}

void Communicator::post_bulletin(std::string_view text) { handle_->session->post_bulletin(text); }

std::vector<std::string> Communicator::bulletins() const { return handle_->session->bulletins(); }

Statistics Communicator::statistics() const { return handle_->session->statistics(); }

}  // namespace gridcast
