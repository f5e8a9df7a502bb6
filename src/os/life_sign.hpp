// Lies in shared memory, and shows other processes whether a thread has died or been replaced by
// exec(). No socket or process id does, while a child keeps copies of the process's descriptors.
#pragma once

#include <pthread.h>

#include <atomic>
#include <cerrno>

namespace gridcast::os {

// A robust mutex, which the kernel marks when its holder goes.
class LifeSign {
 public:
  LifeSign() {
    pthread_mutexattr_t kind;
    ::pthread_mutexattr_init(&kind);
    ::pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    ::pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    ::pthread_mutex_init(&mutex_, &kind);
    ::pthread_mutexattr_destroy(&kind);
  }
  LifeSign(const LifeSign&) = delete;

  // The watched thread holds it, once.
  void lock() { is_held_ = ::pthread_mutex_lock(&mutex_) == 0; }
  void unlock() {
    is_held_ = false;
    ::pthread_mutex_unlock(&mutex_);
  }

  // It never waits, and is true only once.
  bool has_gone_out() {
    if (!is_held_) return false;
    const int result = ::pthread_mutex_trylock(&mutex_);
    if (result == 0 || result == EOWNERDEAD) unlock();
    return result == EOWNERDEAD;
  }

 private:
  pthread_mutex_t mutex_{};
  std::atomic<bool> is_held_ = false;
};

}  // namespace gridcast::os
