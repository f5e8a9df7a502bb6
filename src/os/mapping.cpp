#include "os/mapping.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>

#include <map>
#include <mutex>
#include <new>

#include "os/blocked_signals.hpp"

namespace gridcast::os {
namespace {

constexpr std::size_t kHugePage = 2 << 20;
constexpr int kReserved = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
constexpr int kCollapse = 25;  // MADV_COLLAPSE, which glibc names only from 2.37.

// A forked child has a hole in place of each mapping. Its next allocation would fill that, and be
// read in the mapping's stead. So it blocks the addresses first.
class Holes {
 public:
  // Never destroyed, since mappings go during exit().
  static Holes& of_children() {
    static auto* const holes = new Holes;
    return *holes;
  }

  void add(std::span<std::byte> bytes) {
    const BlockedSignals blocked;  // A handler may fork.
    const std::lock_guard lock(mutex_);
    sizes_[bytes.data()] = bytes.size();
  }
  void remove(std::span<std::byte> bytes) {
    const BlockedSignals blocked;
    const std::lock_guard lock(mutex_);
    sizes_.erase(bytes.data());
  }

 private:
  Holes() {
    ::pthread_atfork([] { of_children().mutex_.lock(); }, [] { of_children().mutex_.unlock(); },
                     [] { of_children().block_all(); });
  }

  void block_all() {
    for (const auto& [start, size] : sizes_)
      std::ignore = ::mmap(start, size, PROT_NONE, kReserved | MAP_FIXED_NOREPLACE, -1, 0);
    mutex_.unlock();
  }

  std::mutex mutex_;
  std::map<std::byte*, std::size_t> sizes_;
};

}  // namespace

std::size_t best_alignment(std::size_t size) {
  return size >= kHugePage ? kHugePage : ::getpagesize();
}

std::byte* reserve_addresses(std::size_t size, std::uint64_t offset) {
  if (size > PTRDIFF_MAX) throw std::bad_alloc();
  const std::size_t page = ::getpagesize();
  const std::size_t slack = best_alignment(size) - page;
  const std::size_t pages = (size + page - 1) / page * page;
  void* const mapped = ::mmap(nullptr, pages + slack, PROT_NONE, kReserved, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  const std::size_t before =
      (offset - reinterpret_cast<std::uintptr_t>(mapped)) % best_alignment(size);
  std::byte* const start = static_cast<std::byte*>(mapped) + before;
  if (before > 0) ::munmap(mapped, before);
  if (before < slack) ::munmap(start + pages, slack - before);
  return start;
}

Mapping::Mapping(std::size_t size) : bytes_(reserve_addresses(size, 0), size) {
  try {
    Holes::of_children().add(bytes_);
  } catch (const std::bad_alloc&) {
    ::munmap(bytes_.data(), bytes_.size());
    throw;
  }
}

Mapping::~Mapping() {
  if (is_inherited()) return;
  Holes::of_children().remove(bytes_);
  ::munmap(bytes_.data(), bytes_.size());
}

void Mapping::make_read_only() {
  if (::mprotect(bytes_.data(), bytes_.size(), PROT_READ) != 0) throw std::bad_alloc();
}

void Mapping::map_zeros(Access access) {
  map(-1, 0, access, MAP_PRIVATE | MAP_ANONYMOUS);
  ::madvise(bytes_.data(), bytes_.size(), MADV_HUGEPAGE);
}

void Mapping::map_file(const Descriptor& file, std::uint64_t offset, Access access) {
  map(file.get(), offset, access, access == Access::write_privately ? MAP_PRIVATE : MAP_SHARED);
}

void Mapping::map(int file, std::uint64_t offset, Access access, int flags) {
  const int protection = access == Access::read ? PROT_READ : PROT_READ | PROT_WRITE;
  if (::mmap(bytes_.data(), bytes_.size(), protection, flags | MAP_FIXED, file,
             static_cast<off_t>(offset)) == MAP_FAILED) {
    throw std::bad_alloc();
  }
  ::madvise(bytes_.data(), bytes_.size(), MADV_DONTFORK);
}

// Most systems give shared memory huge pages only by a collapse, which needs one page to be there.
void Mapping::populate() {
  for (std::size_t at = 0; at + kHugePage <= bytes_.size(); at += kHugePage) {
    ::madvise(&bytes_[at], 1, MADV_POPULATE_WRITE);
    ::madvise(&bytes_[at], kHugePage, kCollapse);
  }
  ::madvise(bytes_.data(), bytes_.size(), MADV_POPULATE_WRITE);
}

void punch_hole(const Descriptor& file, std::uint64_t offset, std::size_t size) {
  ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
              static_cast<off_t>(size));
}

}  // namespace gridcast::os
