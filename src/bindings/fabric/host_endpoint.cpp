#include "host_endpoint.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "ending.hpp"
#include "gridcast/compared_builds.hpp"
#include "gridcast/message_queue.hpp"
#include "open_mpi.hpp"

namespace gridcast::ofi {
namespace {

using namespace std::literals;

// A sleep ends with a message. It begins short if the host may be waiting for something else, such
// as a file or another thread. Waking in vain cost MITgcm a fifth of its CPU time on a busy
// machine.
constexpr std::chrono::nanoseconds kShortestSleep = 100us;
constexpr std::chrono::nanoseconds kLongestSleep = 2ms;
constexpr std::chrono::nanoseconds kWaitBeforeRelease = 1ms;  // See transfers.hpp.

thread_local std::optional<ReceiveNumber> receive_from_any_rank;

bool has_drop_in() {
  return std::ranges::any_of(
      std::array{"libgridcast_openmpi.so", "libgridcast_mpich.so"},
      [](const char* library) { return ::dlopen(library, RTLD_LAZY | RTLD_NOLOAD) != nullptr; });
}

Communicator duplicate(Communicator& world, std::string_view name) {
  const Split copy = world.duplicate(name);
  require_success(copy.outcome);
  return copy.communicator.value();
}

// Every rank gets the same answer, so none leaves MPI_Init. The launcher sets that variable for a
// job that was given --programs-differ.
void require_one_build(Communicator& world) {
  const ComparedBuilds builds = compare_builds(world);
  require_success(builds.outcome);
  const char* const may_differ = std::getenv("GRIDCAST_MPI_PROGRAMS_DIFFER");
  if (!builds.odd_pair || (may_differ != nullptr && may_differ == "true"sv)) return;
  refuse_job(
      fmt::format("rank {} and rank {} run different builds of the program, its scripts or its "
                  "libraries. If that is on purpose, give all of the job --programs-differ",
                  builds.odd_pair->first, builds.odd_pair->second));
}

}  // namespace

HostEndpoint::HostEndpoint(Communicator world)
    : world_(std::move(world)), untagged_(duplicate(world_, "untagged")) {
  if (std::ssize(world_.members()) != world_.size())
    refuse_job("an MPI job needs all of its ranks, but some nodes are declared dead");
  const Outcome alike = world_.run({.signature = has_drop_in() ? "with the drop-in" : "without"});
  if (alike.error() == Error::mismatch)
    refuse_job("all ranks need the drop-in in LD_PRELOAD, or none: " + alike.message());
  require_success(alike);
  require_drop_in_for("MPI_Init");
  require_one_build(world_);
}

ssize_t HostEndpoint::send(const Posting& posting) {
  const std::lock_guard lock(mutex_);
  const ssize_t result = transfers_.send(posting);
  if (result == 0) note_start();
  return result;
}

ssize_t HostEndpoint::receive(const Posting& posting) {
  if ((posting.flags & FI_DISCARD) != 0) return -FI_EOPNOTSUPP;
  std::unique_lock lock(mutex_);
  if ((posting.flags & FI_PEEK) == 0) {
    // A claimed message that is here is written at once, as on the hosts' own networks. Programs
    // count on that: one of mpi4py's tests drops the request and its buffer after one MPI_Test.
    if ((posting.flags & FI_CLAIM) != 0) {
      require_drop_in_for("MPI_Mrecv");
      take_news(lock, 0ns);
    }
    note_start();
    const bool is_from_any_rank =
        posting.peer == FI_ADDR_UNSPEC && (posting.flags & (FI_MSG | FI_CLAIM)) == 0;
    if (is_from_any_rank) receive_from_any_rank = ++last_receive_;
    return transfers_.receive(posting, is_from_any_rank ? last_receive_ : 0);
  }
  // A host that probes in a loop finds an answer in each read(), which therefore moves nothing.
  advance(lock, /*may_sleep=*/false);
  const bool may_sleep = !has_completions() && host_waits();
  if (transfers_.peek(posting, may_sleep ? kShortestSleep : 0ns)) is_busy_ = true;
  return 0;
}

// After the cancel of a receive from any rank, MPICH reads the queue once. Unless it finds the
// message there, it tells the program that the receive was cancelled, and the message is lost.
void HostEndpoint::cancel(void* context) {
  std::unique_lock lock(mutex_);
  transfers_.cancel(context);
  while (transfers_.is_receiving_for(context)) take_news(lock, kShortestSleep);
  transfers_.completions().put_first(context);
}

std::optional<ReceiveNumber> HostEndpoint::take_receive_from_any_rank() {
  return std::exchange(receive_from_any_rank, std::nullopt);
}

bool HostEndpoint::withdraw(ReceiveNumber receive) {
  return with_transfers([=](Transfers& transfers) { return transfers.withdraw(receive); });
}

std::uint64_t HostEndpoint::ended_accesses() {
  const std::lock_guard lock(mutex_);
  return remote_ ? remote_->ended() : 0;
}

void HostEndpoint::open_remote_memory(bool has_own_endpoint) {
  Communicator accesses = duplicate(world_, "accesses");
  Communicator bodies = duplicate(world_, "bodies");
  const std::lock_guard lock(mutex_);
  remote_.emplace(std::move(accesses), std::move(bodies),
                  has_own_endpoint ? ended_accesses_ : transfers_.completions());
}

void HostEndpoint::start_access(const RemoteAccess& access, std::span<std::byte> local, Rank target,
                                void* context) {
  const std::lock_guard lock(mutex_);
  is_busy_ = true;
  remote_.value().start(access, local, target, context);
}

// Open MPI mostly reads the other queue in the same turn, but not while it flushes its accesses.
ssize_t HostEndpoint::read_accesses(fi_cq_entry* out, std::size_t most) {
  std::unique_lock lock(mutex_);
  if (ended_accesses_.empty() && !remote_.value().is_idle()) advance(lock, /*may_sleep=*/false);
  return ended_accesses_.read(out, most);
}

void HostEndpoint::note_start() {
  is_busy_ = true;
  turns_of_host_ = std::min(turns_of_host_, 1);
}

bool HostEndpoint::has_completions() {
  return !transfers_.completions().empty() || !ended_accesses_.empty();
}

bool HostEndpoint::is_idle() {
  const std::lock_guard lock(mutex_);
  return transfers_.is_idle() && (!remote_ || remote_->is_idle());
}

std::chrono::nanoseconds HostEndpoint::idle_time() {
  const std::lock_guard lock(mutex_);
  return is_busy_ || !idle_since_ ? 0ns : Clock::now() - *idle_since_;
}

bool HostEndpoint::host_waits() const {
  bool (*const waits)() = host_waits_;
  return waits != nullptr && waits();
}

// Returns whether there was any.
bool HostEndpoint::take_news(std::unique_lock<std::mutex>& lock, std::chrono::nanoseconds timeout) {
  std::vector<void*> ended = std::move(labels_);
  std::array<const Communicator*, 2> watched{};
  std::size_t count = 0;
  if (transfers_.has_room_for_untagged()) watched[count++] = &untagged_;
  if (remote_) watched[count++] = &remote_->accesses();
  lock.unlock();
  const bool has_come = MessageQueue::take(world_, ended, timeout, std::span(watched).first(count));
  lock.lock();
  for (void* const label : ended) {
    if (!remote_ || !remote_->on_ended(label)) transfers_.on_ended(label);
  }
  const bool has_taken =
      has_come && (transfers_.take_untagged() || (remote_ && remote_->take_access()));
  const bool has_news = has_taken || !ended.empty();
  is_busy_ = is_busy_ || has_news;
  ended.clear();
  labels_ = std::move(ended);
  return has_news;
}

void HostEndpoint::advance(std::unique_lock<std::mutex>& lock, bool may_sleep) {
  std::chrono::nanoseconds idle{};
  if (std::exchange(is_busy_, false)) {
    idle_since_.reset();
  } else {
    const Clock::time_point now = Clock::now();
    if (!idle_since_) idle_since_ = now;
    idle = now - *idle_since_;
  }
  if (idle >= kWaitBeforeRelease) transfers_.release_short_sends();
  if (may_sleep && !has_completions()) {
    const bool awaits_only_messages = !has_threads_ && !transfers_.is_idle();
    const auto shortest = awaits_only_messages ? kLongestSleep : kShortestSleep;
    return void(take_news(lock, std::clamp(idle / 4, shortest, kLongestSleep)));
  }
  while (take_news(lock, 0ns) && !has_completions()) {
  }
  // The node's own thread may be waiting for this core.
  if (!is_busy_ && idle >= kShortestSleep) std::this_thread::yield();
}

ssize_t HostEndpoint::read(fi_cq_tagged_entry* out, std::size_t most) {
  std::unique_lock lock(mutex_);
  Completions& completions = transfers_.completions();
  handler_ = {};
  // Open MPI 4 reads until there is no more, and only then sees that its wait is over. A
  // nonblocking collective needs a further turn for each step that has no message.
  constexpr int kTurnsAfterCompletion = 4;
  const bool waits = host_waits();
  if (between_handlers_ == 0 && completions.empty() && (!waits || turns_of_host_ == 0))
    advance(lock, waits);
  if (between_handlers_ > 0) return -FI_EAGAIN;
  turns_of_host_ = completions.empty() ? std::max(turns_of_host_ - 1, 0) : kTurnsAfterCompletion;
  if (!completions.empty()) handler_ = std::this_thread::get_id();
  return completions.read(out, most);
}

// Open MPI's threads take turns to read the queue and handle what they find. So the next read shows
// that the last one's completions have been handled.
void HostEndpoint::between_handlers(void (*poll)(), const std::function<void()>& work) {
  std::unique_lock lock(mutex_);
  ++between_handlers_;
  while (handler_ != std::thread::id() && handler_ != std::this_thread::get_id()) {
    lock.unlock();
    poll();
    std::this_thread::yield();
    lock.lock();
  }
  lock.unlock();
  work();
  lock.lock();
  --between_handlers_;
}

void HostEndpoint::meet(std::string_view place, const std::function<void()>& meanwhile) {
  Request barrier = world_.start({.signature = std::string(place)});
  std::optional<Outcome> outcome;
  while (!(outcome = barrier.wait_for(kLongestSleep))) meanwhile();
  if (outcome->error() == Error::mismatch)
    refuse_job(fmt::format("some ranks are in MPI_Finalize and some not: {}", outcome->message()));
  require_success(*outcome);
}

// A receive from a rank that has left would fail, although the program may yet cancel it.
void HostEndpoint::finish(void (*poll)()) {
  if (!std::exchange(has_finished_, true)) meet("MPI_Finalize", poll);
}

void HostEndpoint::leave() {
  finish([] {});
  const auto drop_all = [this] {
    std::unique_lock lock(mutex_);
    while (transfers_.drop_message()) {
    }
    take_news(lock, transfers_.is_idle() ? 0ns : kShortestSleep);
  };
  if (never_matched_) never_matched_->cancel();
  with_transfers([](Transfers& transfers) { transfers.cancel_receives(); });
  while (!is_idle()) drop_all();
  meet("the end of MPI_Finalize", drop_all);
  while (!is_idle()) drop_all();  // It may have answered an access meanwhile.
  world_.leave();
}

// A rank that exits with a call open dies. A later destructor may still call MPI_Finalize.
void HostEndpoint::die_at_exit() {
  constexpr Tag kUnused = 1;
  never_matched_ = untagged_.start_receive({.from = world_.rank(), .tags = kUnused});
}

}  // namespace gridcast::ofi
