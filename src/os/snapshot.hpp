// This process's memory as it once was, in which a function can still be run.
//
// It is a child process, which the program does not notice: it runs none of fork()'s handlers,
// sends no SIGCHLD, and is not seen by wait(). The files that were open cannot be read there, and
// what is written to them is dropped. It ends once its socket closes.
#pragma once

#include <functional>
#include <mutex>
#include <span>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace gridcast::os {

class Snapshot {
 public:
  using Function = std::function<void(void* into, const void* from, std::size_t count)>;

  // Throws std::system_error.
  Snapshot();
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot();

  // Runs the function that then lay at this address, on two operands of one size. It may crash, or
  // wait for another thread. Then, or if it takes too long, the snapshot is lost, and this returns
  // false. It finds its stack filled with `litter`.
  bool run(const Function& function, std::span<std::byte> into, const void* from, std::size_t count,
           Duration patience, std::byte litter);

 private:
  void start_child(bool is_last_try);
  void end_child() const;

  const pid_t parent_ = ::getpid();
  pid_t child_ = 0;
  std::mutex mutex_;
  Descriptor line_;
};

}  // namespace gridcast::os
