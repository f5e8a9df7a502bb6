// What a process has as standard input until it has a rank: its own copy of the machine's file, so
// that the time of access tells whether it, its wrapper or a child has read any, in whatever way.
//
// Only rank 0 has input. So a process that has read from its copy may take no other rank, and the
// copy of one that has not is emptied. Of a pipe nothing can be copied ahead, and of a long file
// only the beginning. A process that has read such a copy may not take rank 0.
#pragma once

#include "os/descriptor.hpp"

namespace gridcast::launch {

class SpareInput {
 public:
  static constexpr off_t kMostCopied = 16 << 20;

  SpareInput() = default;  // For a process that has /dev/null.
  // Copies this process's standard input, which has that size, or 0 unless it is a file. Throws
  // std::system_error.
  SpareInput(off_t size, off_t offset);

  const os::Descriptor& file() const { return file_; }
  std::string path() const;
  bool was_read() const;
  bool has_bytes() const { return size_ > 0; }
  bool is_whole() const { return has_bytes() && copied_ == size_; }
  bool lacks_its_size() const { return lacks_its_size_; }  // That is over `ulimit -f`.

 private:
  os::Descriptor file_;
  off_t size_ = 0;
  off_t copied_ = 0;
  bool lacks_its_size_ = false;
};

}  // namespace gridcast::launch
