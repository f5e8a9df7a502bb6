#include "runtime/in_place_buffers.hpp"

#include <sys/resource.h>

#include "os/blocked_signals.hpp"

namespace gridcast::runtime {
namespace {

using Access = os::Mapping::Access;

// Whole pages of a rank's heap. The program has a mapping of its own, so that it can be withdrawn.
class HeapBuffer final : public client::LibraryBuffer {
 public:
  HeapBuffer(std::shared_ptr<SharedBlock> block, std::size_t size)
      : block_(std::move(block)),
        offset_(block_->offset + -block_->offset % os::best_alignment(size)),
        mapping_(size) {
    free_pages();
    mapping_.map_file(block_->heap->file(), offset_, Access::write);
    mapping_.populate();
  }
  ~HeapBuffer() override {
    if (!mapping_.is_inherited()) free_pages();
  }

  static std::size_t room_for(std::size_t size) {
    return size + os::best_alignment(size) + ::getpagesize();
  }

  std::span<std::byte> bytes() const override { return mapping_.bytes(); }
  std::optional<std::uint64_t> place_for_node() const override {
    return is_withdrawn_ ? std::nullopt : std::optional(offset_);
  }
  // A page becomes the rank's own as it is written. The node writes only outputs, and the failure
  // of their calls writes over all of those. With no memory for this, the rank dies.
  void withdraw_from_node() noexcept override {
    if (std::exchange(is_withdrawn_, true)) return;
    mapping_.map_file(block_->heap->file(), offset_, Access::write_privately);
  }

 private:
  void free_pages() const { os::punch_hole(block_->heap->file(), offset_, bytes().size()); }

  std::shared_ptr<SharedBlock> block_;
  HeapOffset offset_;
  os::Mapping mapping_;
  bool is_withdrawn_ = false;
};

}  // namespace

bool is_address_space_limited() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
}

std::shared_ptr<SharedBlock> block_for_program(SharedHeap& heap, std::size_t size) {
  const os::BlockedSignals blocked;
  // A forked child's copy of the block must not free its parent's pages.
  const auto free = [owner = ::getpid()](SharedBlock* block) {
    const os::BlockedSignals meanwhile;
    if (::getpid() == owner) delete block;
  };
  return {new SharedBlock(heap.shared_from_this(), size), free};
}

// The leader's node reaches any memory. Another rank's private memory works too, by the local
// stage.
std::shared_ptr<client::LibraryBuffer> InPlaceBuffers::allocate(std::size_t size) const {
  // Shared memory is never refused, so this also finds a size that the machine cannot give.
  std::shared_ptr<client::LibraryBuffer> own = client::allocate_privately(size);
  if (!heaps_.own || is_address_space_limited()) return own;
  std::shared_ptr<SharedBlock> block = block_for_program(*heaps_.own, HeapBuffer::room_for(size));
  if (!heaps_.own->is_in_file(block->offset)) return own;
  return std::make_shared<HeapBuffer>(std::move(block), size);
}

std::shared_ptr<client::ResultView> InPlaceBuffers::open_result(std::uint64_t key,
                                                                std::size_t size) {
  client::allocate_privately(size);  // As above.
  return area()->open(key, size, is_first_slot_);
}

std::shared_ptr<client::ResultArea> InPlaceBuffers::area() {
  const std::lock_guard lock(mutex_);
  if (area_) return area_;
  const std::shared_ptr<HeapView> heap =
      heaps_.nodes ? heaps_.nodes : std::make_shared<SharedHeap>();
  const auto [start, size] = heap->room_for_results();
  if (size == 0) {
    throw std::runtime_error(
        "shared results count as a file: raise `ulimit -f` to 2 GiB or more, and to four times "
        "their size");
  }
  return area_ = std::make_shared<client::ResultArea>(
             std::shared_ptr<const os::Descriptor>(heap, &heap->file()), start, size);
}

}  // namespace gridcast::runtime
