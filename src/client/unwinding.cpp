#include "client/unwinding.hpp"

#include <cxxabi.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <system_error>
#include <thread>

namespace gridcast::client {
namespace {

constexpr std::chrono::seconds kLongestUnwinding{30};
constexpr std::chrono::milliseconds kTimeBetweenLooks{1};

thread_local std::atomic<int> waits_of_this_thread = 0;
thread_local UnwindingGuard::Exclusion* exclusion = nullptr;
std::atomic<int> waits_of_all_threads = 0;
std::atomic<pid_t> called_off_in = 0;  // A child that is forked afterwards is not exiting.

}  // namespace

// The Itanium C++ ABI's __cxa_eh_globals (section 2.2.2), which each thread has.
struct UnwindingGuard::Exceptions {
  const void* handled;
  unsigned uncaught;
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

UnwindingGuard::UnwindingGuard() : thread_(Thread::current()) { note_survival(); }

Combine UnwindingGuard::guarded(Combine operation) {
  return [this, operation = std::move(operation)](void* into, const void* from, std::size_t count) {
    wait_out_doubt();
    operation(into, from, count);
    wait_out_doubt();
  };
}

void UnwindingGuard::note_survival() {
  const std::lock_guard lock(thread_->mutex);
  const Exceptions now = thread_->look(lock);
  handled_ = now.handled;
  uncaught_ = now.uncaught;
}

bool UnwindingGuard::is_in_doubt() {
  const std::lock_guard lock(thread_->mutex);
  if (thread_->waits == nullptr || *thread_->waits > 0) return false;
  const Exceptions now = thread_->look(lock);
  if (now.uncaught > uncaught_ || (now.handled != nullptr && now.handled != handled_)) return true;
  handled_ = now.handled;
  uncaught_ = now.uncaught;
  return false;
}

void UnwindingGuard::set_exclusion_of_this_thread(Exclusion* held) { exclusion = held; }

// The handler may be waiting for another call with the same operation.
void UnwindingGuard::wait_out_doubt() {
  while (is_in_doubt()) {
    if (exclusion != nullptr) exclusion->give_up();
    sleep_while_in_doubt();
    if (exclusion != nullptr) exclusion->take();
    if (called_off_in == ::getpid()) throw CalledOff{};
  }
}

void UnwindingGuard::sleep_while_in_doubt() {
  const auto began = std::chrono::steady_clock::now();
  while (is_in_doubt()) {
    const auto waited = std::chrono::steady_clock::now() - began;
    if (waited > kLongestUnwinding && waits_of_all_threads > 0) return note_survival();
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
