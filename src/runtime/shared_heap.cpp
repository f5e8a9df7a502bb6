#include "runtime/shared_heap.hpp"

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <bit>

#include "base/working_set.hpp"
#include "os/forks.hpp"

namespace gridcast::runtime {
namespace {

// Twice a line, since processors fetch lines in pairs.
std::size_t padded(std::size_t size) {
  constexpr std::size_t kGrain = 2 * base::kCacheLine;
  return (std::max<std::size_t>(size, 1) + kGrain - 1) / kGrain * kGrain;
}

os::Descriptor make_file() {
  const auto create = [] { return ::memfd_create("gridcast-ranks", MFD_CLOEXEC); };
  return os::Descriptor(os::checked(os::close_on_fork(create), "memfd_create"));
}

}  // namespace

HeapView::~HeapView() {
  for (std::size_t segment = 0; segment < kSegments; ++segment) {
    if (std::byte* const start = segments_[segment]) ::munmap(start, size_of(segment));
  }
}

std::size_t HeapView::segment_of(HeapOffset offset) {
  return std::bit_width(offset / size_of(0) + 1) - 1;
}

std::byte* HeapView::at(HeapOffset offset) {
  const std::size_t segment = segment_of(offset);
  std::byte* start = segments_.at(segment).load(std::memory_order_acquire);
  if (start == nullptr) {
    void* const mapped = ::mmap(nullptr, size_of(segment), PROT_READ | PROT_WRITE, MAP_SHARED,
                                file_.get(), static_cast<off_t>(start_of(segment)));
    if (mapped == MAP_FAILED) throw std::bad_alloc();
    ::madvise(mapped, size_of(segment), MADV_DONTFORK);
    if (segments_[segment].compare_exchange_strong(start, static_cast<std::byte*>(mapped))) {
      start = static_cast<std::byte*>(mapped);
    } else {
      ::munmap(mapped, size_of(segment));
    }
  }
  return start + (offset - start_of(segment));
}

std::optional<HeapOffset> HeapView::offset_of(const std::byte* bytes) const {
  for (std::size_t segment = 0; segment < kSegments; ++segment) {
    const auto start = reinterpret_cast<std::uintptr_t>(segments_[segment].load());
    const std::uintptr_t within = reinterpret_cast<std::uintptr_t>(bytes) - start;
    if (start != 0 && within < size_of(segment)) return start_of(segment) + within;
  }
  return std::nullopt;
}

SharedBlock::SharedBlock(std::shared_ptr<SharedHeap> from, std::size_t size)
    : heap(std::move(from)), offset(heap->take(padded(size))) {
  bytes = {heap->at(offset), size};
}

SharedBlock::~SharedBlock() { heap->give_back(*this); }

// To size a file beyond `ulimit -f` would raise SIGXFSZ.
SharedHeap::SharedHeap() : HeapView(make_file()) {
  constexpr std::size_t kLeast = 64 << 20;
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  if (limit.rlim_cur < kLeast) {
    throw std::runtime_error(
        "a node's ranks share memory, which counts as a file: raise `ulimit -f` to 64 MiB or more, "
        "or use one rank a node");
  }
  const std::size_t size =
      std::min<std::size_t>(limit.rlim_cur, start_of(kSegments)) / padded(1) * padded(1);
  os::checked(::ftruncate(file().get(), static_cast<off_t>(size)), "cannot size shared memory");
  for (std::size_t segment = 0; start_of(segment) < size; ++segment) {
    const HeapOffset end = std::min(size, start_of(segment + 1));
    free_[end] = end - start_of(segment);
  }
}

// The lowest that fits, which keeps the pages in use few.
HeapOffset SharedHeap::take(std::size_t size) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(free_, [&](auto& gap) { return gap.second >= size; });
  if (found == free_.end()) throw std::bad_alloc();
  const HeapOffset offset = found->first - found->second;
  at(offset);  // It may throw.
  found->second -= size;
  if (found->second == 0) free_.erase(found);
  return offset;
}

void SharedHeap::give_back(const SharedBlock& block) {
  // The pages of a shorter one are soon needed again.
  constexpr std::size_t kShortestToRelease = 16 << 20;
  std::size_t size = padded(block.bytes.size());
  if (size >= kShortestToRelease) {
    const std::size_t page = ::getpagesize();
    const std::size_t skipped = -block.offset % page;
    ::madvise(&block.bytes[skipped], (size - skipped) / page * page, MADV_REMOVE);
  }
  const HeapOffset end = block.offset + size;
  const std::size_t segment = segment_of(block.offset);
  const std::lock_guard lock(mutex_);
  decltype(free_)::node_type before;
  if (block.offset != start_of(segment)) before = free_.extract(block.offset);
  if (before) size += before.mapped();
  const auto after = free_.upper_bound(end);
  if (after != free_.end() && after->first - after->second == end && end != start_of(segment + 1)) {
    after->second += size;
    return;
  }
  try {
    free_[end] = size;
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): those bytes stay unused.
  }
}

}  // namespace gridcast::runtime
