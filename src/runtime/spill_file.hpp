// A copy of what a node could not yet put into a local rank's socket. The rank can read it while
// the node is stopped. The node only adds to it, until all has gone into the socket and it is
// emptied.
#pragma once

#include "base/codec.hpp"
#include "os/descriptor.hpp"

namespace gridcast::runtime {

class SpillFile {
 public:
  struct Piece {
    std::uint64_t position = 0;  // In all that the socket has ever carried.
    base::Bytes bytes;
  };

  // Throws std::system_error.
  static SpillFile make();
  explicit SpillFile(os::Descriptor file) : file_(std::move(file)) {}
  const os::Descriptor& file() const { return file_; }

  // Returns false if there is no room.
  bool append(std::uint64_t position, std::span<const std::byte> bytes);
  void clear();

  // It ends before any piece that the node is writing or has just cleared.
  std::vector<Piece> read() const;

 private:
  os::Descriptor file_;
  std::size_t size_ = 0;
};

}  // namespace gridcast::runtime
