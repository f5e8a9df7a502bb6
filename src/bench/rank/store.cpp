#include "bench/rank/store.hpp"

#include <sys/mman.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace gridcast::bench {
namespace {

constexpr std::size_t kPage = 4096;
constexpr std::size_t kHugePage = Store::kHugePage;
constexpr std::size_t kPoisonRun = 64;
constexpr int kPoison = 0xff;  // As a float, a NaN.

// Straight from the kernel, so that giving it back really frees it.
std::shared_ptr<std::byte> map_pages(std::size_t size) {
  std::size_t room = size + kHugePage;
  void* const mapped =
      mmap(nullptr, room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  void* start = mapped;
  std::align(kHugePage, size, start, room);
  madvise(start, size, MADV_HUGEPAGE);
  return {static_cast<std::byte*>(start), [=](std::byte*) { munmap(mapped, size + kHugePage); }};
}

}  // namespace

void Store::recycle(const std::vector<std::size_t>& coming_sizes) {
  taken_.merge(spare_);
  for (const std::size_t size : coming_sizes) spare_.insert(taken_.extract(size));
  taken_.clear();
}

ByteSpan Store::take(std::size_t size) {
  if (size == 0) return {};
  auto kept = spare_.extract(size);
  const auto taken = kept ? taken_.insert(std::move(kept)) : taken_.emplace(size, allocate(size));
  return {taken->second.get(), size};
}

std::size_t Store::bytes_taken() const {
  std::size_t bytes = 0;
  for (const auto& [size, buffer] : taken_) bytes += size;
  return bytes;
}

std::shared_ptr<std::byte> RealStore::allocate(std::size_t size) {
  if (size >= kHugePage / 2) return map_pages(size);
  return {new std::byte[size], std::default_delete<std::byte[]>()};
}

// Inputs are new for each collective, so whatever lies between the poisoned runs is wrong too.
void RealStore::poison(ByteSpan bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kPage) {
    std::memset(&bytes[at], kPoison, std::min(kPoisonRun, bytes.size() - at));
  }
  std::ranges::fill(bytes.last(std::min(kPoisonRun, bytes.size())), std::byte{kPoison});
}

std::uint64_t RealStore::digest(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::uint64_t RealStore::glance(ByteSpan bytes) {
  constexpr std::size_t kPlaces = 8;
  std::uint32_t word = 0;
  if (bytes.size() < sizeof word) return 0;
  std::uint64_t seen = 0;
  for (std::size_t place = 0; place <= kPlaces; ++place) {
    const std::size_t at = place < kPlaces ? bytes.size() / kPage * place / kPlaces * kPage
                                           : bytes.size() - sizeof word;
    std::memcpy(&word, &bytes[at], sizeof word);
    seen = seen * 0x100000001b3U + word;
  }
  return seen;
}

}  // namespace gridcast::bench
