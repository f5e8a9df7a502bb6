// Where saved state lies. A simulation may put provenance in place of real bytes.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

namespace gridcast::checkpoint {

class ImageMemory {
 public:
  static ImageMemory& real();

  virtual ~ImageMemory() = default;
  bool has_real_bytes() const { return this == &real(); }
  virtual std::shared_ptr<std::byte[]> allocate(std::size_t size);
  virtual void copy(std::span<const std::byte> from, std::byte* to);
  virtual std::uint64_t checksum(std::span<const std::byte> bytes);
  // Whether `copy` is what copy() would make of `original`.
  virtual bool is_copy_of(std::span<const std::byte> original, const std::byte* copy);
};

}  // namespace gridcast::checkpoint
