#include "fabric/payload.hpp"

namespace gridcast::fabric {
namespace {

struct HeapBlock final : Block {
  explicit HeapBlock(std::size_t size) : bytes(std::make_unique_for_overwrite<std::byte[]>(size)) {}
  std::unique_ptr<std::byte[]> bytes;
};

}  // namespace

Payload Payload::view(std::span<const std::byte> bytes) {
  return {nullptr, bytes.data(), 0, bytes.size()};
}

Payload Payload::copy(std::span<const std::byte> bytes) {
  std::span<std::byte> writable;
  Payload payload = allocate(bytes.size(), writable);
  copy_bytes(bytes, writable.data());
  return payload;
}

Payload Payload::allocate(std::size_t size, std::span<std::byte>& writable) {
  auto block = std::make_shared<HeapBlock>(size);
  writable = {block->bytes.get(), size};
  return {std::move(block), writable.data(), 0, size};
}

}  // namespace gridcast::fabric
