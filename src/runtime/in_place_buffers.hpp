// The real driver's side of client/library_buffers.hpp.
#pragma once

#include "client/result_area.hpp"
#include "runtime/shared_heap.hpp"

namespace gridcast::runtime {

// The node would have to map all its ranks' memory, probably under the same limit.
bool is_address_space_limited();

// One that any thread may drop, and a forked child too. Throws std::bad_alloc.
std::shared_ptr<SharedBlock> block_for_program(SharedHeap& heap, std::size_t size);

// For one rank.
class InPlaceBuffers {
 public:
  struct Heaps {
    std::shared_ptr<HeapView> nodes;  // Null if the node has no other process.
    std::shared_ptr<SharedHeap> own;  // Null if this process hosts it.
  };

  // Before the rest.
  void use(Heaps heaps, bool is_first_slot) {
    heaps_ = std::move(heaps);
    is_first_slot_ = is_first_slot;
  }

  // These are client::Endpoint's.
  std::shared_ptr<client::LibraryBuffer> allocate(std::size_t size) const;
  std::shared_ptr<client::ResultView> open_result(std::uint64_t key, std::size_t size);

 private:
  std::shared_ptr<client::ResultArea> area();

  Heaps heaps_;
  bool is_first_slot_ = false;
  std::mutex mutex_;
  std::shared_ptr<client::ResultArea> area_;  // From the first result on.
};

}  // namespace gridcast::runtime
