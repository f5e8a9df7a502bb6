// What a process has as standard input until it has a rank: its own copy of the machine's file, so
// that the kernel tells whether it, its wrapper or a child has read any, in whatever way.
//
// Only rank 0 has input. So a process that has read from its copy may take no other rank, and the
// copy of one that has not is emptied. A copy is whole or empty, as it is for a pipe or a long
// file. A process that has read an empty one may not take rank 0, nor may one that lacks a file.
#pragma once

#include "launch/input/access_watch.hpp"
#include "os/descriptor.hpp"

namespace gridcast::launch {

class SpareInput {
 public:
  SpareInput() = default;  // For a process that has /dev/null.
  // Copies this process's standard input, which has that size, or 0 unless it is a file, if it
  // fits into `room`. Throws std::system_error.
  SpareInput(off_t size, off_t offset, off_t room, AccessWatch& watch);

  const os::Descriptor& file() const { return file_; }
  std::string path() const;
  bool was_read(AccessWatch& watch) const;  // Or may have been.
  void empty() const;                       // Throws std::system_error.
  bool has_bytes() const { return size_ > 0; }
  // It is too long to copy. The program may have asked for its size, which leaves no trace.
  bool lacks_the_file() const { return lacks_the_file_; }

 private:
  os::Descriptor file_;
  AccessWatch::File watched_{};
  off_t size_ = 0;
  bool lacks_the_file_ = false;
};

}  // namespace gridcast::launch
