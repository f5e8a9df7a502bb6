#include "client/unwinding.hpp"

#include <cxxabi.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>
#include <vector>

#include "os/blocked_signals.hpp"
#include "os/library_thread.hpp"
#include "os/snapshot.hpp"
#include "os/throw_hook.hpp"

namespace gridcast::client {
namespace {

constexpr std::chrono::seconds kLongestUnwinding{30};
constexpr std::chrono::milliseconds kTimeBetweenLooks{1};
constexpr int kMostLooksBeforeSnapshot = 100;
// A snapshot gets this long, and so many times what the use took in the rank itself.
constexpr std::chrono::seconds kPatienceWithSnapshot{20};
constexpr int kSlowestSnapshot = 10;

thread_local std::atomic<int> waits_of_this_thread = 0;
thread_local UnwindingGuard::Exclusion* exclusion = nullptr;
std::atomic<int> waits_of_all_threads = 0;
std::atomic<pid_t> called_off_in = 0;  // A child that is forked afterwards is not exiting.

// What the snapshot's stack is filled with, for one answer after another.
constexpr std::array kLitters{std::byte{0}, std::byte{0xff}, std::byte{0}, std::byte{0xff}};
using Answers = std::array<std::vector<std::byte>, kLitters.size()>;

// Padding, such as a long double's, holds whatever lay on the stack. A bit counts as padding only
// if it is the litter's in every answer, since answers may differ for other reasons too.
bool agrees_but_for_padding(std::span<const std::byte> result, const Answers& answers) {
  for (std::size_t at = 0; at < result.size(); ++at) {
    std::byte unlike_result{0};
    std::byte unlike_litter{0};
    for (std::size_t turn = 0; turn < answers.size(); ++turn) {
      unlike_result |= answers[turn][at] ^ result[at];
      unlike_litter |= answers[turn][at] ^ kLitters[turn];
    }
    if ((unlike_result & unlike_litter) != std::byte{0}) return false;
  }
  return true;
}

}  // namespace

// The Itanium C++ ABI's __cxa_eh_globals (section 2.2.2), which each thread has.
struct UnwindingGuard::Exceptions {
  const void* handled;
  unsigned uncaught;
};

// Shared by the calls that have begun between two throws, on whichever threads.
struct UnwindingGuard::Past {
  std::atomic<int> uses_running = 0;
  std::optional<os::Snapshot> snapshot;  // If one could be had. It is set before `has_thrown`.
  std::atomic<bool> has_thrown = false;

  static inline std::mutex mutex;
  static inline std::weak_ptr<Past> latest;
  static inline std::atomic<pid_t> latest_in = 0;  // A forked child must leave these alone.
  static inline thread_local bool holds_mutex = false;

  // A throw from inside must not come here again.
  struct Lock {
    Lock() { holds_mutex = true; }
    Lock(const Lock&) = delete;
    ~Lock() { holds_mutex = false; }
    os::BlockedSignals blocked;
    std::lock_guard<std::mutex> lock{mutex};
  };

  static std::shared_ptr<Past> until_next_throw() {
    const Lock lock;
    std::shared_ptr<Past> past = latest.lock();
    if (!past || latest_in != ::getpid()) latest = past = std::make_shared<Past>();
    latest_in = ::getpid();
    return past;
  }

  static void note_throw() noexcept {
    if (holds_mutex || os::is_library_thread() || latest_in != ::getpid()) return;
    const int error = errno;  // A handler may look at it.
    const Lock lock;
    if (const auto past = std::exchange(latest, {}).lock()) past->preserve();
    errno = error;
  }

  void preserve() {
    // A use that is under way may hold a lock, which nobody would let go of in the snapshot.
    for (int looks = 0; uses_running > 0 && looks < kMostLooksBeforeSnapshot; ++looks) {
      std::this_thread::sleep_for(kTimeBetweenLooks);
    }
    try {
      snapshot.emplace();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): nothing will be confirmed.
    }
    has_thrown = true;
  }
};

// The pointers are into the thread's own storage, and are null once it has ended.
struct UnwindingGuard::Thread {
  std::mutex mutex;
  const Exceptions* exceptions = reinterpret_cast<Exceptions*>(abi::__cxa_get_globals());
  const std::atomic<int>* waits = &waits_of_this_thread;

  // A handler begins by lowering the one and then setting the other, so they are read in that
  // order.
  Exceptions look(const std::lock_guard<std::mutex>& /*lock*/) const {
    if (exceptions == nullptr) return {};
    const unsigned uncaught = __atomic_load_n(&exceptions->uncaught, __ATOMIC_SEQ_CST);
    return {__atomic_load_n(&exceptions->handled, __ATOMIC_SEQ_CST), uncaught};
  }

  // Not a thread_local object, since exit handlers may start requests after those are destroyed.
  static std::shared_ptr<Thread> current() {
    using Own = std::shared_ptr<Thread>;
    static const pthread_key_t key = [] {
      pthread_key_t made{};
      const int error = ::pthread_key_create(&made, [](void* value) {
        const std::unique_ptr<Own> own(static_cast<Own*>(value));
        const std::lock_guard lock((*own)->mutex);
        (*own)->exceptions = nullptr;
        (*own)->waits = nullptr;
      });
      if (error != 0) throw std::system_error(error, std::generic_category(), "pthread_key_create");
      return made;
    }();
    if (const void* const known = ::pthread_getspecific(key))
      return *static_cast<const Own*>(known);
    auto own = std::make_unique<Own>(std::make_shared<Thread>());
    if (::pthread_setspecific(key, own.get()) != 0) throw std::bad_alloc();
    return *own.release();
  }
};

void UnwindingGuard::call_all_off() { called_off_in = ::getpid(); }

UnwindingGuard::UnwindingGuard(Combine operation)
    : operation_(std::move(operation)),
      thread_(Thread::current()),
      past_(Past::until_next_throw()) {
  [[maybe_unused]] static const bool hooked = (os::hook_throws(Past::note_throw), true);
  note_survival();
}

Combine UnwindingGuard::guarded(std::size_t element_size, std::function<void()> end_incarnation) {
  return [this, element_size, end = std::move(end_incarnation)](void* into, const void* from,
                                                                std::size_t count) {
    if (use({static_cast<std::byte*>(into), count * element_size}, from, count)) return;
    if (!past()) return;  // The node has no more use for it.
    end();
    dismiss();
  };
}

// Returns false if the result may be junk.
bool UnwindingGuard::use(std::span<std::byte> into, const void* from, std::size_t count) {
  wait_out_doubt();
  const std::shared_ptr<Past> before = past();
  if (!before || into.empty()) return true;
  const std::vector<std::byte> left(into.begin(), into.end());
  const auto began = std::chrono::steady_clock::now();
  ++before->uses_running;
  operation_(into.data(), from, count);
  --before->uses_running;
  if (!before->has_thrown) {
    wait_out_doubt();  // For a throw that the hook has missed.
    return true;
  }
  const Duration patience =
      kPatienceWithSnapshot + kSlowestSnapshot * (std::chrono::steady_clock::now() - began);
  const auto ask = [&](std::vector<std::byte>& answer, std::byte litter) {
    answer = left;
    return before->snapshot &&
           before->snapshot->run(operation_, answer, from, count, patience, litter);
  };
  Answers answers;
  if (!ask(answers[0], kLitters[0])) return false;
  if (std::ranges::equal(answers[0], into)) return true;
  // That answer is dropped. The snapshot may have been taken during a use, with scratch space half
  // filled.
  for (std::size_t turn = 0; turn < answers.size(); ++turn) {
    if (!ask(answers[turn], kLitters[turn])) return false;
    if (turn == 0 && std::ranges::equal(answers[0], into)) return true;
  }
  return agrees_but_for_padding(into, answers);
}

std::shared_ptr<UnwindingGuard::Past> UnwindingGuard::past() {
  const std::lock_guard lock(thread_->mutex);
  return past_;
}

void UnwindingGuard::dismiss() {
  std::shared_ptr<Past> last;  // Ending a snapshot takes a while.
  const std::lock_guard lock(thread_->mutex);
  last.swap(past_);
}

void UnwindingGuard::note_survival() {
  const std::lock_guard lock(thread_->mutex);
  const Exceptions now = thread_->look(lock);
  handled_ = now.handled;
  uncaught_ = now.uncaught;
}

bool UnwindingGuard::is_in_doubt() {
  const std::lock_guard lock(thread_->mutex);
  if (!past_ || thread_->waits == nullptr || *thread_->waits > 0) return false;
  const Exceptions now = thread_->look(lock);
  if (now.uncaught > uncaught_ || (now.handled != nullptr && now.handled != handled_)) return true;
  handled_ = now.handled;
  uncaught_ = now.uncaught;
  return false;
}

bool UnwindingGuard::relies_on_snapshot() {
  if (!has_waited_long_) return false;
  const std::shared_ptr<Past> before = past();
  return before && before->has_thrown;
}

void UnwindingGuard::set_exclusion_of_this_thread(Exclusion* held) { exclusion = held; }

// The handler may be waiting for another call with a custom operation.
void UnwindingGuard::wait_out_doubt() {
  while (!relies_on_snapshot() && is_in_doubt()) {
    if (exclusion != nullptr) exclusion->give_up();
    sleep_while_in_doubt();
    if (exclusion != nullptr) exclusion->take();
    if (called_off_in == ::getpid()) throw CalledOff{};
  }
}

void UnwindingGuard::sleep_while_in_doubt() {
  const auto began = std::chrono::steady_clock::now();
  while (!relies_on_snapshot() && is_in_doubt()) {
    if (std::chrono::steady_clock::now() - began > kLongestUnwinding) {
      has_waited_long_ = true;
      if (waits_of_all_threads > 0) return note_survival();
    }
    std::this_thread::sleep_for(kTimeBetweenLooks);
    // Before another look, since exit() may have destroyed this guard.
    if (called_off_in == ::getpid()) throw CalledOff{};
  }
}

UnwindingGuard::Waiting::Waiting() {
  ++waits_of_this_thread;
  ++waits_of_all_threads;
}

UnwindingGuard::Waiting::~Waiting() {
  --waits_of_this_thread;
  --waits_of_all_threads;
}

}  // namespace gridcast::client
