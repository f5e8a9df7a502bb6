#include "os/mapping.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <new>

namespace gridcast::os {
namespace {

constexpr std::size_t kHugePage = 2 << 20;
constexpr int kCollapse = 25;  // MADV_COLLAPSE, which glibc names only from 2.37.

}  // namespace

std::size_t best_alignment(std::size_t size) {
  return size >= kHugePage ? kHugePage : ::getpagesize();
}

std::byte* reserve_addresses(std::size_t size, std::uint64_t offset) {
  if (size > PTRDIFF_MAX) throw std::bad_alloc();
  const std::size_t page = ::getpagesize();
  const std::size_t slack = best_alignment(size) - page;
  const std::size_t pages = (size + page - 1) / page * page;
  void* const mapped =
      ::mmap(nullptr, pages + slack, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  const std::size_t before =
      (offset - reinterpret_cast<std::uintptr_t>(mapped)) % best_alignment(size);
  std::byte* const start = static_cast<std::byte*>(mapped) + before;
  if (before > 0) ::munmap(mapped, before);
  if (before < slack) ::munmap(start + pages, slack - before);
  return start;
}

Mapping::~Mapping() {
  if (!is_inherited()) ::munmap(bytes_.data(), bytes_.size());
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
