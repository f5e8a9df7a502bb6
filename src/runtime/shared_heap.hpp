// Memory that one of a node's processes hands out, and that the others may map.
//
// It is one sparse file, in segments that double in size. A process maps a segment when it first
// needs it, so the address space that is used stays in proportion to what was ever handed out. A
// forked child gets none of it.
//
// `ulimit -f` bounds the file. Each segment that does not fit is System V shared memory, which no
// such limit counts. A directory at the file's end names those. They go with their last user too.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "fabric/payload.hpp"
#include "os/descriptor.hpp"

namespace gridcast::runtime {

// A position in the file, which means the same to every process.
using HeapOffset = std::uint64_t;

// Equal for processes that can attach each other's System V segments.
std::uint64_t ipc_identity();

// Any process's view of a heap. All its threads may use it at once.
class HeapView {
 public:
  explicit HeapView(os::Descriptor file) : file_(std::move(file)) {}
  HeapView(const HeapView&) = delete;
  ~HeapView();

  const os::Descriptor& file() const { return file_; }
  // Throws std::bad_alloc.
  std::byte* at(HeapOffset offset);
  template <class T>
  T& as(HeapOffset offset) {
    return *reinterpret_cast<T*>(at(offset));
  }
  // Nothing if the bytes lie elsewhere.
  std::optional<HeapOffset> offset_of(const std::byte* bytes) const;
  bool is_in_file(HeapOffset offset) const { return segment_of(offset) < segments_in_file(); }
  // The start and size of the file's last segment, which the heap leaves to a client::ResultArea.
  // The size is 0 if the file is too short to spare one.
  std::pair<HeapOffset, std::size_t> room_for_results() const;

 protected:
  static constexpr std::size_t kSegments = 24;
  static constexpr std::size_t size_of(std::size_t segment) { return 1UL << 20U << segment; }
  static constexpr HeapOffset start_of(std::size_t segment) {
    return size_of(segment) - size_of(0);
  }
  static std::size_t segment_of(HeapOffset offset);
  // For the heap's owner, before anybody asks for the segment's bytes. Throws std::bad_alloc.
  void provide(std::size_t segment);
  std::size_t segments_in_file() const;

 private:
  std::byte* map(std::size_t segment) const;
  void unmap(std::size_t segment, std::byte* start) const;

  os::Descriptor file_;
  std::array<std::atomic<std::byte*>, kSegments> segments_{};
};

class SharedHeap;

// It goes back to the heap with its last holder, on any thread whose signals are blocked.
struct SharedBlock final : fabric::Block {
  SharedBlock(std::shared_ptr<SharedHeap> from, std::size_t size);
  SharedBlock(const SharedBlock&) = delete;
  ~SharedBlock() override;

  std::shared_ptr<SharedHeap> heap;
  std::span<std::byte> bytes;  // Aligned to a cache line.
  HeapOffset offset = 0;
};

class SharedHeap final : public HeapView, public std::enable_shared_from_this<SharedHeap> {
 public:
  // Throws std::runtime_error, with a message for the user.
  SharedHeap();

  // The first block lies at offset 0. Throws std::bad_alloc.
  std::shared_ptr<SharedBlock> allocate(std::size_t size) {
    return std::make_shared<SharedBlock>(shared_from_this(), size);
  }
  // For a heap whose reader has another ipc_identity(). It then hands out only what the file holds.
  void stay_in_file();

 private:
  friend SharedBlock;

  HeapOffset take(std::size_t size);
  void give_back(const SharedBlock& block);

  std::mutex mutex_;
  std::map<HeapOffset, std::size_t> free_;  // By their ends, so that taking changes no key.
};

}  // namespace gridcast::runtime
