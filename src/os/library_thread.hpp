#pragma once

#include <cfenv>
#include <functional>
#include <optional>
#include <thread>

#include "os/descriptor.hpp"

namespace gridcast::os {

// While it lasts, this thread rounds as IEEE 754 does by default and traps nothing, whatever the
// program has set. All nodes must arrive at the same plans and the same bits.
class StandardArithmetic {
 public:
  StandardArithmetic();
  StandardArithmetic(const StandardArithmetic&) = delete;
  StandardArithmetic& operator=(const StandardArithmetic&) = delete;
  ~StandardArithmetic();

 private:
  std::optional<std::fenv_t> before_;
  unsigned vector_unit_before_ = 0;  // In place of that, if nothing else need change.
};

// A thread with standard arithmetic, which takes none of the program's signals.
std::thread start_library_thread(const char* name, std::function<void()> body);

// For a thread that the library has had started in some other way. This must not outlive it.
class CountedThread {
 public:
  CountedThread();
  CountedThread(const CountedThread&) = delete;
  CountedThread& operator=(const CountedThread&) = delete;
  ~CountedThread();
};

// Never too few. A thread of the library's that is just starting or ending may be counted too.
int count_program_threads();

// The same, for every call of a rank: most of that time goes on finding the folder to ask. It is of
// no use to a forked child.
class ThreadCounter {
 public:
  ThreadCounter();
  int count() const;

 private:
  Descriptor tasks_;
};

// It is slower, but counts no thread that the library is just starting, or that is ending.
int count_program_threads_exactly();

}  // namespace gridcast::os
