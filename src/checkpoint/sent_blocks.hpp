// Copies of the blocks (blocks.hpp) that a rank has sent since its record's base.
#pragma once

#include "checkpoint/blocks.hpp"
#include "checkpoint/image_memory.hpp"
#include "os/shelf.hpp"

namespace gridcast::checkpoint {

class SentBlocks {
 public:
  // Only copy_out() may read its bytes, which may lie in a file.
  struct Block {
    std::span<const std::byte> bytes;
    std::uint32_t shelved_in = 0;  // 1 + its place among the chunks that are shelved, or 0.

    std::size_t size() const { return bytes.size(); }
    Block part(std::size_t offset, std::size_t size) const {
      return {{bytes.data() + offset, size}, shelved_in};
    }
  };

  explicit SentBlocks(ImageMemory& memory) : memory_(memory) {}

  static std::size_t bytes_to_keep(const std::vector<PeerBlock>& blocks);
  std::size_t room(std::size_t held, std::size_t memory) const { return shelf_.room(held, memory); }
  void keep(Sequence call, std::span<const std::byte> input, const std::vector<PeerBlock>& blocks);
  // Those of the calls below `end`, in the order sent. Calls go by their indices in the record.
  std::vector<Block> sent_to(Rank rank, Sequence end) const;
  // For a part of one of those. Throws if a file cannot give it back as it was.
  void copy_out(const Block& block, std::byte* to) const;
  // The memory that was in use is used again, since fresh pages are slow.
  void clear();
  void give_memory_back() noexcept;  // And forgets all.

 private:
  // Blocks of one size, end to end, for ranks in a row.
  struct Kept {
    Sequence call = 0;
    Rank to = 0;
    Rank count = 1;
    Block first;
  };
  struct Chunk {
    std::shared_ptr<std::byte[]> bytes;
    std::size_t size = 0;
    std::size_t used = 0;
  };

  std::byte* take(std::size_t size);
  void copy_to(std::byte* next, std::uint32_t shelved_in, Sequence call,
               std::span<const std::byte> input, const std::vector<PeerBlock>& blocks);

  ImageMemory& memory_;
  std::vector<Kept> kept_;
  std::vector<Chunk> chunks_;
  std::vector<Chunk> unused_;  // The last is the first to be used again.
  // A root's blocks would take it beyond its memory, so those of long calls move to files.
  os::Shelf shelf_{0};
  std::vector<Chunk> shelved_;
  Chunk next_to_shelve_;  // Its pages are touched meanwhile.
};

}  // namespace gridcast::checkpoint
