// Bytes that are made only if somebody looks at them. Most who get them just pass them on, and have
// a cheaper way to do that.
#pragma once

#include <mutex>

#include "fabric/packet_buffers.hpp"
#include "fabric/payload.hpp"

namespace gridcast::fabric {

class LazyBlock : public Block {
 public:
  explicit LazyBlock(std::size_t size) : size_(size), buffer_(take_buffer(size, thread())) {
    begin_making();
  }
  ~LazyBlock() override { give_back(std::move(buffer_), thread()); }

  // On any thread.
  void await_making() const final {
    std::call_once(made_, [this] {
      if (is_being_made()) make(room());
      end_making();
    });
  }
  void before_reuse() const override {
    if (is_being_made()) await_making();
  }
  static Payload whole(std::shared_ptr<const LazyBlock> block, std::uint64_t checksum = 0) {
    const std::span<std::byte> room = block->room();
    return {std::move(block), room.data(), 0, room.size(), checksum};
  }

 protected:
  virtual void make(std::span<std::byte> room) const = 0;
  std::span<std::byte> room() const { return {buffer_.bytes.get(), size_}; }

 private:
  std::size_t size_;
  PacketBuffer buffer_;
  mutable std::once_flag made_;
};

}  // namespace gridcast::fabric
