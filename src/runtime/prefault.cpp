#include "runtime/prefault.hpp"

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

namespace gridcast::runtime {
namespace {

// Planning and the windows of a long sum take about 4 MB on 32x32. A small grid gets less: it has
// few stages and few nodes on a core, so a stall is paid only a few times.
constexpr std::size_t kBytesForEachNode = 4 << 10;
constexpr std::size_t kMostBytes = 4 << 20;
// malloc would map a block of 128 kB on its own, and unmap it when it is freed.
constexpr std::size_t kBlockBytes = 64 << 10;

}  // namespace

std::size_t prefaulted_bytes(std::size_t nodes) {
  return std::min(kBytesForEachNode * nodes, kMostBytes);
}

// malloc hands back to the kernel only what is free at the top of a heap. So the last block is kept
// for good, and the others join into one free stretch below it. This changes none of the program's
// settings of malloc, and with another allocator it is merely useless.
void prefault_heap(const Shape& shape) {
  static std::atomic<bool> done = false;
  const std::size_t bytes = prefaulted_bytes(shape.size());
  if (bytes <= kBlockBytes || done.exchange(true)) return;
  std::vector<std::unique_ptr<std::byte[]>> blocks(bytes / kBlockBytes);
  for (auto& block : blocks) block = std::make_unique<std::byte[]>(kBlockBytes);
  static const auto top = std::move(blocks.back());
}

}  // namespace gridcast::runtime
