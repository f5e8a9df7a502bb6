#include "runtime/shared_heap.hpp"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/working_set.hpp"
#include "config/key.hpp"
#include "os/forks.hpp"
#include "os/mapping.hpp"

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

// Each System V segment ends with its mark, since its id may mean another in another IPC namespace.
struct DirectoryEntry {
  int id = 0;
  config::Digest mark{};
};
constexpr std::size_t kDirectoryBytes = 4096;

std::byte* map_file(const os::Descriptor& file, HeapOffset start, std::size_t size) {
  std::byte* const place = os::reserve_addresses(size, start);
  void* const mapped = ::mmap(place, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                              file.get(), static_cast<off_t>(start));
  if (mapped == MAP_FAILED) ::munmap(place, size), throw std::bad_alloc();
  ::madvise(mapped, size, MADV_DONTFORK);
  return static_cast<std::byte*>(mapped);
}

// A write to the file would raise SIGXFSZ, had the program lowered its limit since.
auto map_directory(const os::Descriptor& file, HeapOffset start) {
  const auto unmap = [](DirectoryEntry* entries) { ::munmap(entries, kDirectoryBytes); };
  return std::unique_ptr<DirectoryEntry[], decltype(unmap)>(
      reinterpret_cast<DirectoryEntry*>(map_file(file, start, kDirectoryBytes)));
}

// Null if it cannot. The result is freed by munmap(), as a file's segments are.
std::byte* attach(int id, std::size_t size_with_mark) {
  shmid_ds status{};
  if (::shmctl(id, IPC_STAT, &status) != 0 || status.shm_segsz != size_with_mark) return nullptr;
  void* const mapped = ::shmat(id, nullptr, 0);
  if (mapped == MAP_FAILED) return nullptr;
  ::madvise(mapped, size_with_mark, MADV_DONTFORK);
  return static_cast<std::byte*>(mapped);
}

}  // namespace

std::uint64_t ipc_identity() {
  struct stat status {};
  return ::stat("/proc/thread-self/ns/ipc", &status) == 0 ? status.st_ino : 0;
}

HeapView::~HeapView() {
  for (std::size_t segment = 0; segment < kSegments; ++segment) {
    if (std::byte* const start = segments_[segment]) unmap(segment, start);
  }
}

std::size_t HeapView::segments_in_file() const {
  struct stat status {};
  return ::fstat(file_.get(), &status) == 0 ? segment_of(status.st_size) : kSegments;
}

std::pair<HeapOffset, std::size_t> HeapView::room_for_results() const {
  constexpr std::size_t kLeast = 1 << 30;
  const std::size_t last = segments_in_file() - 1;
  return {start_of(last), size_of(last) >= kLeast ? size_of(last) : 0};
}

void HeapView::provide(std::size_t segment) {
  if (segments_.at(segment) != nullptr || segment < segments_in_file()) return;
  const auto directory = map_directory(file_, start_of(segments_in_file()));
  auto& [id, mark] = directory[segment];
  mark = config::random_digest();
  const std::size_t size = size_of(segment) + sizeof(mark);
  id = ::shmget(IPC_PRIVATE, size, SHM_NORESERVE | S_IRUSR | S_IWUSR);
  std::byte* const start = attach(id, size);
  ::shmctl(id, IPC_RMID, nullptr);  // Linux still lets others attach it.
  if (start == nullptr) throw std::bad_alloc();
  std::memcpy(start + size_of(segment), mark.data(), sizeof(mark));
  segments_[segment] = start;
}

std::byte* HeapView::map(std::size_t segment) const {
  if (segment < segments_in_file()) return map_file(file_, start_of(segment), size_of(segment));
  const auto [id, mark] = map_directory(file_, start_of(segments_in_file()))[segment];
  std::byte* const start = attach(id, size_of(segment) + sizeof(mark));
  if (start == nullptr) throw std::bad_alloc();
  if (std::memcmp(start + size_of(segment), mark.data(), sizeof(mark)) == 0) return start;
  unmap(segment, start);
  throw std::bad_alloc();
}

void HeapView::unmap(std::size_t segment, std::byte* start) const {
  ::munmap(start, size_of(segment) + (segment < segments_in_file() ? 0 : sizeof(config::Digest)));
}

std::size_t HeapView::segment_of(HeapOffset offset) {
  return std::bit_width(offset / size_of(0) + 1) - 1;
}

std::byte* HeapView::at(HeapOffset offset) {
  const std::size_t segment = segment_of(offset);
  std::byte* start = segments_.at(segment).load(std::memory_order_acquire);
  if (start == nullptr) {
    std::byte* const mapped = map(segment);
    if (segments_[segment].compare_exchange_strong(start, mapped)) {
      start = mapped;
    } else {
      unmap(segment, mapped);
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
  static_assert(kSegments * sizeof(DirectoryEntry) <= kDirectoryBytes);
  const std::size_t room =
      std::min<std::size_t>(limit.rlim_cur - kDirectoryBytes, start_of(kSegments));
  const std::size_t size = start_of(segment_of(room)) + kDirectoryBytes;
  os::checked(::ftruncate(file().get(), static_cast<off_t>(size)), "cannot size shared memory");
  for (std::size_t segment = 0; segment < kSegments; ++segment)
    free_[start_of(segment + 1)] = size_of(segment);
  if (const auto [start, room] = room_for_results(); room > 0) free_.erase(start + room);
}

void SharedHeap::stay_in_file() {
  const std::lock_guard lock(mutex_);
  free_.erase(free_.upper_bound(start_of(segments_in_file())), free_.end());
}

// The lowest that fits, which keeps the pages in use few.
HeapOffset SharedHeap::take(std::size_t size) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(free_, [&](auto& gap) { return gap.second >= size; });
  if (found == free_.end()) throw std::bad_alloc();
  const HeapOffset offset = found->first - found->second;
  provide(segment_of(offset));
  at(offset);  // Both may throw.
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
