#include "os/idle_team.hpp"

#include <atomic>

#include "os/library_thread.hpp"

// The runtimes of GCC, LLVM and Intel all have these. They are null in a program without OpenMP.
#pragma GCC visibility push(default)
extern "C" {
[[gnu::weak]] int omp_get_level();
[[gnu::weak]] int omp_get_max_threads();
// NOLINTNEXTLINE(readability-identifier-naming)
[[gnu::weak]] void GOMP_parallel(void (*body)(void*), void* data, unsigned threads, unsigned flags);
}
#pragma GCC visibility pop

namespace gridcast::os {

bool other_threads_are_an_idle_team() {
  if (omp_get_level == nullptr || omp_get_max_threads == nullptr || GOMP_parallel == nullptr) {
    return false;
  }
  const auto has_threads = [](int wanted) {
    const int at_most = count_program_threads();
    return at_most == wanted || (at_most > wanted && count_program_threads_exactly() == wanted);
  };
  if (omp_get_level() > 0 || !has_threads(omp_get_max_threads())) return false;
  // The team may not have been started yet, and the program have as many threads of its own.
  std::atomic<int> members = 0;
  GOMP_parallel([](void* count) { ++*static_cast<std::atomic<int>*>(count); }, &members, 0, 0);
  return has_threads(members);
}

}  // namespace gridcast::os
