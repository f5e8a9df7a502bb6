#include "checkpoint/image_memory.hpp"

#include <cstring>

#include "base/checksum.hpp"
#include "fabric/payload.hpp"
#include "os/huge_pages.hpp"

namespace gridcast::checkpoint {

ImageMemory& ImageMemory::real() {
  static auto* const memory = new ImageMemory;  // A rank may save while it exits.
  return *memory;
}

std::shared_ptr<std::byte[]> ImageMemory::allocate(std::size_t size) {
  std::shared_ptr<std::byte[]> bytes = std::make_unique_for_overwrite<std::byte[]>(size);
  os::prefer_huge_pages({bytes.get(), size});
  return bytes;
}

void ImageMemory::copy(std::span<const std::byte> from, std::byte* to) {
  fabric::copy_bytes(from, to);
}

std::uint64_t ImageMemory::checksum(std::span<const std::byte> bytes) {
  return base::checksum(bytes);
}

bool ImageMemory::is_copy_of(std::span<const std::byte> original, const std::byte* copy) {
  return original.empty() || std::memcmp(original.data(), copy, original.size()) == 0;
}

}  // namespace gridcast::checkpoint
