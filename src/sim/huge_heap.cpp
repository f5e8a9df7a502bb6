#include "sim/huge_heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

namespace gridcast::sim {
namespace {

constexpr int kStepBytes = 1 << 30;  // Of addresses. Only what is touched takes memory.
constexpr int kLargestInHeap = 32 << 20;

}  // namespace

// Both requests are hints. Under a sanitizer, or without huge pages, they do nothing.
void keep_heap_in_huge_pages() {
  thread_local std::uintptr_t known_end = 0;
  const auto end = reinterpret_cast<std::uintptr_t>(sbrk(0));
  if (known_end == 0) {
    mallopt(M_TOP_PAD, kStepBytes);
    mallopt(M_MMAP_THRESHOLD, kLargestInHeap);  // The first would stop it from adapting.
  } else if (end > known_end) {
    const std::uintptr_t start = known_end - known_end % getpagesize();
    madvise(reinterpret_cast<void*>(start), end - start, MADV_HUGEPAGE);
  }
  known_end = end;
}

}  // namespace gridcast::sim
