#include "client/session.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <exception>
#include <iterator>
#include <utility>

#include "client/checked_call.hpp"
#include "engine/recovery_report.hpp"
#include "os/idle_team.hpp"
#include "os/library_thread.hpp"

namespace gridcast::client {
namespace {

using engine::NodeRequest;

MemberList changed(const std::vector<Rank>& members, const OutcomeData& change) {
  std::vector<Rank> stayed;
  std::ranges::set_difference(members, change.left, std::back_inserter(stayed));
  auto now = std::make_shared<std::vector<Rank>>();
  std::ranges::set_union(stayed, change.came, std::back_inserter(*now));
  return now;
}

// It reads only what no other thread writes.
std::shared_ptr<const OutcomeData> evicted(const OutcomeData& call) {
  return std::make_shared<OutcomeData>(OutcomeData{call.identity, call.collective, call.sequence,
                                                   call.root, Error::evicted,
                                                   std::make_shared<std::vector<Rank>>()});
}

}  // namespace

void Session::release(Session* session) {
  if (session->out_of_reach()) return;
  std::unique_ptr<Session> last(session);
  if (const Heir heir = std::move(last->heir_)) heir(std::move(last));
}

void Session::leave() noexcept {
  try {
    if (never_leaves_ || standing_.halted || out_of_reach() || endpoint_->abandoned()) return;
    Lock lock(mutex_);
    // A join() that throws is a death. Its node may not even have begun to take requests.
    if (!has_joined_) return;
    // exit() destroys no local variable, so a failure that one holds is logged now.
    for (const auto& known : std::exchange(unchecked_, {})) {
      if (const auto failure = known.lock()) failure->log_once();
    }
    if (!open_calls_.empty()) return;
    standing_.leaving = true;
    endpoint_->note_leaving(standing_.incarnation < std::ssize(endings_));
    if (!standing_.ended) endpoint_->post(NodeRequest::leave);
    wait_until(lock, std::nullopt, [] { return false; });
    // At exit, the statics that the node uses are destroyed next.
    endpoint_->hang_up();
  } catch (...) {  // NOLINT(bugprone-empty-catch): only an abandoned endpoint throws.
  }
}

// A call counts as open for as long as this session may yet write to its output.
void Session::halt_if_a_call_is_open() {
  if (mutex_.inherited()) return;
  if (ProcessMutex::interrupted()) return halt();
  const Lock lock(mutex_);
  const auto is_unwritten = [](const auto& held) { return held.second->has_output_to_write(); };
  if (!open_calls_.empty() || std::ranges::any_of(held_outputs_, is_unwritten)) halt();
}

void Session::halt() {
  standing_.halted = true;
  UnwindingGuard::call_all_off();
  endpoint_->halt();
}

// Returns whether `done` came true. Once the node has ended, nothing more can.
template <class Done>
bool Session::wait_until(Lock& lock, std::optional<Duration> timeout, Done done) {
  constexpr Duration kLongest = Duration::max() / 2;  // So that no clock overflows.
  const Time until =
      timeout ? std::chrono::steady_clock::now() + std::min(*timeout, kLongest) : kNever;
  std::optional<UnwindingGuard::Waiting> waiting;
  if (!done() && timeout != Duration{}) waiting.emplace();
  while (!done() && !standing_.ended) {
    if (timeout) timeout = std::max(Duration{}, until - std::chrono::steady_clock::now());
    if (!receiving_) {
      std::optional<engine::Notice> notice = receive(lock, timeout);
      if (!notice) break;
      ++notices_heard_;
      on_notice(std::move(*notice));
    } else if (!news_.wait_until(lock, until)) {
      break;
    }
  }
  return done();
}

std::optional<engine::Notice> Session::receive(Lock& lock, std::optional<Duration> timeout) {
  struct Turn {
    Session& session;
    Lock& lock;
    ~Turn() {
      lock.lock();
      session.receiving_ = false;
      session.news_.notify_all();
    }
  };
  receiving_ = true;
  lock.unlock();
  const Turn turn{*this, lock};
  if (timeout > Duration{}) return endpoint_->receive_within(*timeout);
  return endpoint_->receive(!timeout);
}

void Session::on_notice(engine::Notice notice) noexcept {
  if (auto* finished = std::get_if<engine::Finished>(&notice)) {
    if (standing_.halted) return;
    const auto call = open_calls_.extract({finished->communicator, finished->sequence});
    if (!call) return;
    conclude(*call.mapped(), std::move(*finished));
    conclude_calls_in_line(call.key().first);
  } else if (auto* admitted = std::get_if<engine::Admitted>(&notice)) {
    names_.admit(admitted->communicators);
    admitted_ = std::move(*admitted);
  } else if (const auto* closing = std::get_if<engine::Closing>(&notice)) {
    names_.on_closing(closing->communicator);
  } else if (auto* counted = std::get_if<engine::NodeCounters>(&notice)) {
    latest_count_ = std::move(*counted);
    ++counts_heard_;
  } else if (std::holds_alternative<engine::LeaderIsSilent>(notice)) {
    give_up_on_leader();
  } else {
    if (const auto* refused = std::get_if<engine::Refused>(&notice)) refusal_ = refused->reason;
    standing_.ended = true;
    for (const auto& [number, pending] : std::exchange(open_calls_, {})) {
      conclude(*pending, {.error = pending->due.value_or(Error::evicted)});
    }
  }
}

// Those that waited only for the outcomes of earlier calls.
void Session::conclude_calls_in_line(engine::CommunicatorId communicator) noexcept {
  for (auto next = open_calls_.lower_bound({communicator, 0});
       next != open_calls_.end() && next->first.first == communicator;
       next = open_calls_.erase(next)) {
    PendingCall& pending = *next->second;
    if (!pending.due) return;
    conclude(pending, {.error = *pending.due});
  }
}

// As abandon() does, but without a wait. If the leader wakes, the node can rejoin.
void Session::give_up_on_leader() {
  const bool is_over = standing_.incarnation < std::ssize(endings_);
  if (open_calls_.empty() || standing_.halted || is_over || !endpoint_->take_calls_back()) return;
  endpoint_->post(NodeRequest::retire);
  endings_.push_back(Error::evicted);
  endpoint_->warn("calls now fail, since this node's leader has not run for `isolation-timeout`");
}

void Session::conclude(PendingCall& pending, engine::Finished finished) noexcept {
  OutcomeData& report = pending.report;
  CommStatus& status = *pending.status;
  if (pending.unwinding) pending.unwinding->dismiss();
  report.error = finished.error;
  report.left = finished.left.expand();
  report.came = finished.came.expand();
  report.culprits = finished.culprits.expand();
  report.algorithm = std::move(finished.algorithm);
  report.reason = std::move(finished.reason);
  if (report.error == Error::membership_changed) {
    status.members = changed(*status.members, report);
  }
  report.members = status.members;
  if (needs_rejoin(report.error)) note_ending(*report.identity, report.error);

  if (report.error == Error::none) {
    ++status.successes;
    pending.created = std::move(finished.created);
  }
  // After a halt, exit() may have destroyed the buffers. No success is concluded then.
  const bool may_write = report.error == Error::none || !standing_.halted;
  if (may_write && pending.style != CallStyle::copying_request) settle(pending);
  if (report.error != Error::none) watch(report);
  pending.outcome = std::make_shared<OutcomeData>(report);
}

void Session::settle(PendingCall& pending) {
  ScratchBuffer used = pending.buffers.settle(pending.report.error == Error::none, *endpoint_);
  if (used.size > spare_.size) spare_ = std::move(used);
}

const PendingCall* Session::request_that_writes(std::span<const std::byte> bytes) const {
  const auto beyond = held_outputs_.lower_bound(std::to_address(bytes.end()));
  if (bytes.empty() || beyond == held_outputs_.begin()) return nullptr;
  const PendingCall* const last = std::prev(beyond)->second;
  const std::byte* const end = std::to_address(last->buffers.output().end());
  return std::less()(bytes.data(), end) ? last : nullptr;
}

// What such a call would read depends on timing, and on whether the request then fails.
void Session::refuse_if_buffers_are_held(PendingCall& pending, engine::CollectiveArgs& call) const {
  const PendingCall* holder = request_that_writes(pending.buffers.input());
  if (holder == nullptr) holder = request_that_writes(pending.buffers.output());
  if (holder == nullptr) return;
  pending.buffers = {};  // They are not this call's to zero.
  const std::optional<Duration> deadline = call.deadline;
  call = refusal(call.collective,
                 std::invalid_argument(fmt::format(
                     "a buffer overlaps the output of the request of collective {} of {}: wait "
                     "for that first",
                     holder->report.sequence, holder->report.identity->name)));
  call.deadline = deadline;
}

// Only a program that asks for a request's outcome shows that the buffers still exist.
void Session::hand_back_buffers(PendingCall& pending) noexcept {
  if (!pending.outcome || !pending.holds_buffers) return;
  release_buffers(pending);
  if (pending.style != CallStyle::copying_request) return;
  if (!standing_.halted) return settle(pending);
  // exit() may have destroyed the output, and without it this is no success.
  if (pending.report.error == Error::none) pending.outcome = evicted(pending.report);
}

void Session::release_buffers(PendingCall& pending) {
  const std::span<std::byte> output = pending.buffers.output();
  if (std::exchange(pending.holds_buffers, false) && !output.empty()) {
    held_outputs_.erase(output.data());
  }
}

void Session::watch(OutcomeData& failure) {
  Warn warn = endpoint_->unchecked_failure_log();
  if (!warn) return;
  failure.unchecked = std::make_shared<UncheckedFailure>(describe(failure), std::move(warn));
  if (unchecked_.size() == unchecked_.capacity()) {
    std::erase_if(unchecked_, [](const auto& known) { return known.expired(); });
  }
  unchecked_.push_back(failure.unchecked);
}

void Session::note_ending(const CommIdentity& communicator, Error error) noexcept {
  if (communicator.incarnation == std::ssize(endings_)) endings_.push_back(error);
}

std::shared_ptr<CommHandle> Session::admission() {
  Lock lock(mutex_);
  std::shared_ptr<CommHandle> world = admission(lock);
  has_joined_ = true;
  return world;
}

std::shared_ptr<CommHandle> Session::admission(Lock& lock) {
  if (!wait_until(lock, std::nullopt, [&] { return admitted_.has_value(); })) {
    throw JoinError("cannot join the job: " + (refusal_.empty() ? "the node has left" : refusal_));
  }
  if (!world_) {
    const engine::Admitted& welcome = admitted_.value();
    const Grid grid{welcome.rows, welcome.columns, welcome.wrap, welcome.ranks_per_node};
    world_ =
        Names::open(welcome.communicators.front(),
                    {.incarnation = standing_.incarnation, .grid = grid, .homes = welcome.ranks()});
  }
  std::shared_ptr<CommHandle> handle = world_handle_.lock();
  if (!handle) world_handle_ = handle = std::make_shared<CommHandle>(shared_from_this(), world_);
  return handle;
}

// Of several threads that come here after one eviction, the first asks the node. The others find
// that the next incarnation has begun, and share its admission.
std::shared_ptr<CommHandle> Session::rejoin(const CommIdentity& from) {
  Lock lock(mutex_);
  if (from.incarnation == std::ssize(endings_) && !standing_.ended) {
    throw std::invalid_argument(
        "rejoin() is for a rank whose call has returned `evicted` or `isolated`");
  }
  const auto is_over = [&] { return standing_.incarnation < std::ssize(endings_); };
  // An old call's number could be taken for a new one's, so all must have been answered.
  wait_until(lock, std::nullopt, [&] { return !is_over() || open_calls_.empty(); });
  if (is_over() || standing_.ended) {
    standing_.incarnation = static_cast<int>(endings_.size());
    admitted_.reset();
    names_.forget();
    world_.reset();
    world_handle_.reset();
    if (!standing_.ended) endpoint_->post(NodeRequest::rejoin);
  }
  return admission(lock);
}

bool Session::rejoined() {
  std::optional<Lock> lock;
  if (!out_of_reach()) lock.emplace(mutex_);
  return admitted_ && admitted_->job_was_running;
}

CommStatus Session::snapshot(const CommStatus& status) {
  if (out_of_reach()) return status;
  const Lock lock(mutex_);
  return status;
}

bool Session::buffers_may_be_another_threads(std::size_t bytes) const {
  constexpr std::size_t kCheaperToCopy = std::size_t{256} << 10;
  const auto is_alone = [&] {
    if (std::this_thread::get_id() != joining_thread_) return false;
    return os::count_program_threads() <= 1 ||
           (bytes > kCheaperToCopy && os::other_threads_are_an_idle_team());
  };
  return can_copy_buffers() && !out_of_reach() && !is_alone() && endpoint_->may_lend_buffers();
}

ScratchBuffer Session::take_spare(std::size_t largest) {
  if (ProcessMutex::interrupted()) return {};
  const Lock lock(mutex_);
  return spare_.size <= largest ? std::exchange(spare_, {}) : ScratchBuffer();
}

void Session::issue(PendingCall& pending, engine::CollectiveArgs call) {
  pending.report = {pending.status->identity, call.collective, 0, call.root};
  if (ProcessMutex::interrupted()) return;
  Lock lock(mutex_);
  // Other threads run on during exit(), but the node takes no call after the rank's last.
  wait_until(lock, std::nullopt, [&] { return !standing_.leaving; });
  if (!pending.buffers.empty() && !endpoint_->may_lend_buffers()) {
    if (!standing_.ended) halt();
    pending.buffers = {};  // exit() may have destroyed them, so they are not zeroed either.
  }
  names_.post_closes();
  if (call.collective == Collective::split) names_.close_hidden();
  refuse_if_buffers_are_held(pending, call);
  pending.holds_buffers = pending.style != CallStyle::blocking;
  if (pending.holds_buffers && !pending.buffers.output().empty()) {
    held_outputs_[pending.buffers.output().data()] = &pending;
  }
  const CommIdentity& communicator = *pending.status->identity;
  call.communicator = communicator.id;
  pending.report.sequence = call.sequence = pending.status->next++;
  if (standing_.ended) note_ending(communicator, Error::evicted);
  if (communicator.incarnation < std::ssize(endings_)) {
    return fail_in_order(pending, endings_[communicator.incarnation]);
  }
  if (!open_calls_.try_emplace({call.communicator, call.sequence}, &pending).second) {
    // Another thread is opening this very subgroup.
    const engine::Failure spent = engine::name_is_spent(communicator.size);
    return conclude(pending,
                    {.error = spent.error, .culprits = spent.culprits, .reason = spent.reason});
  }
  if (standing_.halted) return;
  if (call.refusal.empty()) endpoint_->check_access(pending.node_input(), pending.node_output());
  endpoint_->post(std::move(call));
  lock.unlock();
  endpoint_->finish_posting();
}

// The outcomes of earlier calls may still be on their way, or held back for a custom operation.
void Session::fail_in_order(PendingCall& pending, Error ending) {
  const CommIdentity& communicator = *pending.status->identity;
  const std::pair number(communicator.id, pending.report.sequence);
  const auto first = open_calls_.lower_bound({communicator.id, 0});
  const bool is_behind =
      standing_.is_current(communicator) && first != open_calls_.end() && first->first < number;
  if (is_behind && open_calls_.try_emplace(number, &pending).second) {
    pending.due = ending;
  } else {
    conclude(pending, {.error = ending});
  }
}

std::shared_ptr<const OutcomeData> Session::await(PendingCall& pending,
                                                  std::optional<Duration> timeout) {
  if (ProcessMutex::interrupted()) return evicted(pending.report);
  Lock lock(mutex_);
  if (pending.unwinding) pending.unwinding->note_survival();
  if (!pending.outcome && !standing_.halted) names_.post_closes();
  {
    struct Count {
      int& calls;
      ~Count() { --calls; }
    };
    const Count count{++standing_.awaited_calls};
    wait_until(lock, timeout, [&] { return pending.outcome != nullptr; });
  }
  // The node may have sent the outcome and begun a later call, whose bytes the caller could see.
  const bool has_successor = pending.status->next > pending.report.sequence + 1;
  if (!pending.outcome && has_successor) hear_outcomes_so_far(lock);
  hand_back_buffers(pending);
  return pending.outcome;
}

// A custom operation is the program's code on a thread of the library's.
bool Session::note_if_blocked(const PendingCall& pending) {
  if (ProcessMutex::interrupted()) return true;
  const auto has_other_threads = [&] {
    return os::count_program_threads() > 1 &&
           (std::this_thread::get_id() != joining_thread_ || !os::other_threads_are_an_idle_team());
  };
  const auto has_operation = [&] {
    const Lock lock(mutex_);
    return std::ranges::any_of(open_calls_,
                               [](const auto& open) { return bool(open.second->combine); });
  };
  // In this order, since an operation may start a thread.
  if (endpoint_->may_have_threads() && (has_operation() || has_other_threads())) return false;
  const Lock lock(mutex_);
  const CommIdentity& subgroup = *pending.report.identity;
  if (standing_.is_current(subgroup) && !standing_.halted)
    endpoint_->post(engine::Blocked{subgroup.id});
  return true;
}

void Session::abandon(PendingCall& pending) {
  if (ProcessMutex::interrupted()) return;
  Lock lock(mutex_);
  retire_if_open(lock, pending);
  hand_back_buffers(pending);
}

// Waiting for the outcome instead could hang the job, since the others may be waiting for this rank
// in a call that it will now never make.
void Session::discard(PendingCall& pending) noexcept {
  if (out_of_reach()) return;
  Lock lock(mutex_);
  try {
    const auto log_mistake = [&](std::string_view consequence) {
      const CommIdentity& communicator = *pending.report.identity;
      endpoint_->warn(fmt::format(
          "rank {} destroyed the open request of collective {} ({}) of {}, which {}: wait for a "
          "request first, or abandon() it",
          communicator.world_rank(communicator.rank), pending.report.sequence,
          name(pending.report.collective), communicator.name, consequence));
    };
    const bool is_unwritten = pending.has_output_to_write();
    release_buffers(pending);
    if (standing_.halted) {
      halt();  // An interrupted thread may have only just begun it.
    } else if (!endpoint_->abandoned() && retire_if_open(lock, pending)) {
      log_mistake("ends its node's incarnation");
    } else if (is_unwritten) {
      log_mistake("leaves its output unwritten");
    }
  } catch (...) {
    if (!endpoint_->abandoned()) std::terminate();  // The node may still have the buffers.
  }
  if (!pending.outcome) open_calls_.erase({pending.report.identity->id, pending.report.sequence});
}

// Returns whether the call was open. One without an outcome is of the present incarnation, since
// rejoin() waits for all. So a late abandon() cannot end the next.
bool Session::retire_if_open(Lock& lock, PendingCall& pending) {
  if (!pending.outcome && has_operation_in_doubt()) {
    // Waiting for the node would let that operation go on, so only what has come is heard.
    wait_until(lock, Duration{}, [&] { return pending.outcome != nullptr; });
  } else if (!pending.outcome) {
    hear_outcomes_so_far(lock);
  }
  if (pending.outcome) return false;
  retire(lock, *pending.status->identity);
  if (pending.unwinding) pending.unwinding->dismiss();
  wait_until(lock, std::nullopt, [&] { return pending.outcome != nullptr; });
  // This failure is the one that the program asked for.
  const OutcomeData& report = pending.report;
  if (report.error == Error::evicted && report.unchecked) report.unchecked->dismiss();
  return true;
}

bool Session::has_operation_in_doubt() const {
  return std::ranges::any_of(open_calls_, [](const auto& open) {
    return open.second->unwinding && open.second->unwinding->is_in_doubt();
  });
}

void Session::retire(Lock& lock, const CommIdentity& communicator) {
  if (!standing_.is_current(communicator)) return;
  endpoint_->post(NodeRequest::retire);
  const std::uint64_t question = ask_for_counts();
  const auto is_answered = [&] { return counts_heard_ >= question; };
  // A node that runs answers sooner, which saves copying the buffers.
  constexpr Duration kPatience = std::chrono::milliseconds(100);
  if (!wait_until(lock, kPatience, is_answered) && !endpoint_->take_calls_back()) {
    wait_until(lock, std::nullopt, is_answered);
  }
  // Every call may have finished first, and then no outcome has told of the ending.
  note_ending(communicator, Error::evicted);
}

void Session::retire(const CommIdentity& communicator) {
  Lock lock(mutex_);
  retire(lock, communicator);
}

void Session::retire_for_operation(const PendingCall& pending) {
  Lock lock(mutex_);
  if (standing_.halted) throw UnwindingGuard::CalledOff{};
  const CommIdentity& communicator = *pending.report.identity;
  endpoint_->warn(fmt::format(
      "rank {} ends its node's incarnation, since the operation of collective {} of {} cannot be "
      "shown to give what it gave before an exception: what it refers to must outlive the request",
      communicator.world_rank(communicator.rank), pending.report.sequence, communicator.name));
  retire(lock, communicator);
}

// Without a word to the node if it can be helped, since that may be stopped.
void Session::hear_outcomes_so_far(Lock& lock) {
  const std::optional<std::uint64_t> count = endpoint_->count_notices();
  if (!count) return catch_up(lock);
  wait_until(lock, std::nullopt, [&] { return notices_heard_ >= *count; });
}

// Notices come in order, so the answer to any question follows all that the node had said before.
void Session::catch_up(Lock& lock) {
  if (standing_.ended) return;
  const std::uint64_t question = ask_for_counts();
  wait_until(lock, std::nullopt, [&] { return counts_heard_ >= question; });
}

void Session::post_bulletin(std::string_view text) {
  if (text.size() > membership::Bulletin::kLongest) {
    throw std::invalid_argument("a bulletin has at most 128 bytes");
  }
  const Lock lock(mutex_);
  if (!standing_.ended && !standing_.halted && !standing_.leaving)
    endpoint_->post(membership::Bulletin{std::string(text)});
}

std::vector<std::string> Session::bulletins() {
  Lock lock(mutex_);
  catch_up(lock);
  return latest_count_.bulletins;
}

std::uint64_t Session::ask_for_counts() {
  endpoint_->post(NodeRequest::statistics);
  return ++counts_asked_;
}

Statistics Session::statistics() {
  Lock lock(mutex_);
  catch_up(lock);
  const engine::NodeCounters& counted = latest_count_;
  Statistics statistics{.emulated = counted.emulated,
                        .relayed_bytes = counted.relayed_bytes,
                        .resent_bytes = counted.resent_bytes,
                        .reruns = counted.reruns,
                        .late = counted.late,
                        .port_time_lost = counted.port_time_lost,
                        .pauses = {counted.pauses.begin(), counted.pauses.end()}};
  for (std::size_t side = 0; side < counted.stalls.size(); ++side) {
    statistics.stalls.at(side) = {counted.stalls[side].begin(), counted.stalls[side].end()};
  }
  std::ranges::copy(counted.links, statistics.links.begin());
  for (const auto& [epoch, installed] : counted.maps) statistics.maps.push_back({epoch, installed});
  for (const auto& [from, to] : counted.cuts) {
    statistics.cut_links.push_back({static_cast<int>(from), static_cast<int>(to)});
  }
  return statistics;
}

}  // namespace gridcast::client
