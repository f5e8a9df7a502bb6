// Copies of the blocks (blocks.hpp) that a rank has sent since its record's base.
#pragma once

#include "checkpoint/blocks.hpp"
#include "checkpoint/image_memory.hpp"
#include "os/shelf.hpp"

namespace gridcast::checkpoint {

class SentBlocks {
 public:
  explicit SentBlocks(ImageMemory& memory) : memory_(memory) {}

  static std::size_t bytes_to_keep(const std::vector<PeerBlock>& blocks);
  std::size_t room(std::size_t held, std::size_t memory) const { return shelf_.room(held, memory); }
  void keep(Sequence call, std::span<const std::byte> input, const std::vector<PeerBlock>& blocks);
  // Those of the calls below `end`, in the order sent. Calls go by their indices in the record.
  std::vector<std::span<const std::byte>> sent_to(Rank rank, Sequence end) const;
  // For a part of one of those, which may lie in a file. Throws if that has damaged it.
  void copy_out(std::span<const std::byte> block, std::byte* to) const;
  // The memory that was in use is used again, since fresh pages are slow.
  void clear();

 private:
  // Blocks of one size, end to end, for ranks in a row.
  struct Kept {
    Sequence call = 0;
    Rank to = 0;
    Rank count = 1;
    std::span<const std::byte> bytes;  // Of the first.
  };
  struct Chunk {
    std::shared_ptr<std::byte[]> bytes;
    std::size_t size = 0;
    std::size_t used = 0;
  };

  std::byte* take(std::size_t size);
  void copy_to(std::byte* next, Sequence call, std::span<const std::byte> input,
               const std::vector<PeerBlock>& blocks);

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
