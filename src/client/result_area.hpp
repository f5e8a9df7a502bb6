// Where a node's shared results lie: part of a sparse file in memory, which all its ranks have. It
// begins with a directory, so a rank opens a result without a word to its node or the others.
#pragma once

#include <mutex>

#include "client/library_buffers.hpp"
#include "os/mapping.hpp"

namespace gridcast::client {

// One for each process. Any thread may use it.
class ResultArea : public std::enable_shared_from_this<ResultArea> {
 public:
  // Those bytes of the file are zeros until some rank's area uses them. Throws std::bad_alloc.
  ResultArea(std::shared_ptr<const os::Descriptor> file, std::uint64_t start, std::uint64_t size);

  // Its memory is freed with the last view of it on the node. Throws std::bad_alloc.
  std::shared_ptr<ResultView> open(std::uint64_t key, std::size_t size, bool is_first_slot);

 private:
  struct Entry {
    std::uint64_t key = 0;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    std::uint64_t views = 0;  // If there is none, the entry is free.
  };
  class Locked;
  class View;

  std::span<Entry> entries() const;
  Entry& take(std::uint64_t key, std::size_t size);
  std::uint64_t find_room(std::size_t size) const;
  void give_back(Entry& entry);

  std::shared_ptr<const os::Descriptor> file_;
  std::uint64_t start_;
  std::uint64_t end_;
  os::Mapping directory_;
  std::mutex mutex_;
};

}  // namespace gridcast::client
