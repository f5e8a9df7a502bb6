// Where a spare's record of results lies (engine/heard_results.hpp). A spare could hold all of it
// in memory, but not once its program has states and buffers too.
#pragma once

#include "config/log.hpp"
#include "config/settings.hpp"
#include "fabric/payload.hpp"
#include "os/shelf.hpp"

namespace gridcast::runtime {

class RecordShelf {
 public:
  explicit RecordShelf(const config::Settings& settings)
      : most_without_files_(settings.record_bytes_in_memory),
        shelf_(kInMemory, [log = config::Log::of_node(settings)](const std::string& why) {
          log.warning("this spare keeps its whole record in memory, since it can make " + why +
                      ". Set TMPDIR to a folder on a disk");
        }) {}

  std::size_t room(std::size_t held) const { return shelf_.room(held, most_without_files_); }
  fabric::Payload allocate(std::size_t size) {
    std::span<std::byte> writable;
    if (size < kShortestShelved) return fabric::Payload::allocate(size, writable);
    const auto block = std::make_shared<Shelved>();
    block->bytes = shelf_.allocate(size);
    return {block, block->bytes.get(), 0, size};
  }
  // A packet that is still on its way may refer to the bytes, which must then stay for a while.
  void shelve(const fabric::Payload& whole) {
    if (whole.size >= kShortestShelved) due_.emplace_back(whole.block);
    std::erase_if(due_, [this](const std::weak_ptr<const fabric::Block>& weak) {
      const std::shared_ptr<const fabric::Block> block = weak.lock();
      // Dropping a reference, unlike counting them, orders this after another thread's last read.
      if (std::shared_ptr(block).use_count() > 3) return false;
      if (block) shelf_.shelve(static_cast<const Shelved&>(*block).bytes);
      return true;
    });
  }
  static std::optional<fabric::Payload> read(const fabric::Payload& whole, std::size_t offset,
                                             std::size_t size) try {
    if (whole.size < kShortestShelved || os::Shelf::stays_in_memory(bytes_of(whole)))
      return whole.slice(offset, size);
    std::span<std::byte> writable;
    fabric::Payload copy = fabric::Payload::allocate(size, writable);
    if (!os::Shelf::copy_out(bytes_of(whole), offset, writable)) return std::nullopt;
    return copy;
  } catch (const std::bad_alloc&) {
    return std::nullopt;
  }

 private:
  static constexpr std::size_t kInMemory = 800'000'000;
  static constexpr std::size_t kShortestShelved = 256 << 10;

  struct Shelved final : fabric::Block {
    os::Shelf::Bytes bytes;
  };

  static const os::Shelf::Bytes& bytes_of(const fabric::Payload& whole) {
    return static_cast<const Shelved&>(*whole.block).bytes;
  }

  std::size_t most_without_files_;
  os::Shelf shelf_;
  std::vector<std::weak_ptr<const fabric::Block>> due_;
};

}  // namespace gridcast::runtime
