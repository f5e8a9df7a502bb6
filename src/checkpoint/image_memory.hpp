// Where saved state lies. A simulation may put provenance in place of real bytes.
#pragma once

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
};

}  // namespace gridcast::checkpoint
