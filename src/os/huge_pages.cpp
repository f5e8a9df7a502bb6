#include "os/huge_pages.hpp"

#include <sys/mman.h>

#include <memory>

namespace gridcast::os {

void prefer_huge_pages(std::span<std::byte> bytes) {
  constexpr std::size_t kHugePage = std::size_t{2} << 20;
  void* start = bytes.data();
  std::size_t size = bytes.size();
  if (std::align(kHugePage, kHugePage, start, size) != nullptr)
    ::madvise(start, size / kHugePage * kHugePage, MADV_HUGEPAGE);
}

}  // namespace gridcast::os
