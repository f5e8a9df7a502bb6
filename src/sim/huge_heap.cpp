#include "sim/huge_heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <thread>
#include <utility>
#include <vector>

namespace gridcast::sim {
namespace {

constexpr int kStepBytes = 1 << 30;  // Of addresses. Only what is touched takes memory.
constexpr int kLargestInHeap = 32 << 20;

void populate(std::uintptr_t start, std::uintptr_t end, std::size_t threads) {
  const std::size_t page = getpagesize();
  const std::size_t share = (end - start) / threads / page * page;
  std::vector<std::jthread> all;
  for (std::size_t nth = 0; nth < threads; ++nth) {
    all.emplace_back(
        [=] { madvise(reinterpret_cast<void*>(start + nth * share), share, MADV_POPULATE_WRITE); });
  }
}

}  // namespace

// The requests are hints. Under a sanitizer, or without huge pages, they do nothing.
void keep_heap_in_huge_pages(std::size_t threads) {
  thread_local std::uintptr_t known_end = 0;
  thread_local bool has_grown = false;
  const auto end = reinterpret_cast<std::uintptr_t>(sbrk(0));
  if (known_end == 0) {
    mallopt(M_TOP_PAD, kStepBytes);
    mallopt(M_MMAP_THRESHOLD, kLargestInHeap);  // The first would stop it from adapting.
    mallopt(M_TRIM_THRESHOLD, -1);              // Each restore would need those pages anew.
  } else if (end > known_end) {
    const std::uintptr_t start = known_end - known_end % getpagesize();
    madvise(reinterpret_cast<void*>(start), end - start, MADV_HUGEPAGE);
    if (std::exchange(has_grown, true) && threads > 1) populate(start, end, threads);
  }
  known_end = end;
}

}  // namespace gridcast::sim
