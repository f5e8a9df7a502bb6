#include "checkpoint/sent_blocks.hpp"

#include <algorithm>

namespace gridcast::checkpoint {
namespace {

bool continues_run(const std::vector<PeerBlock>& blocks, std::size_t at) {
  return at > 0 && blocks[at].peer == blocks[at - 1].peer + 1 &&
         blocks[at].size == blocks[at - 1].size;
}

}  // namespace

std::size_t SentBlocks::bytes_to_keep(const std::vector<PeerBlock>& blocks) {
  std::size_t bytes = 0;
  for (std::size_t at = 0; at < blocks.size(); ++at)
    bytes += blocks[at].size + (continues_run(blocks, at) ? 0 : sizeof(Kept));
  return bytes;
}

// Timesteps are mostly alike, so the chunks fit again in the order in which they were made.
std::byte* SentBlocks::take(std::size_t size) {
  constexpr std::size_t kLeastChunk = 64 << 10;
  if (chunks_.empty() || chunks_.back().size - chunks_.back().used < size) {
    const std::size_t room = std::max(size, kLeastChunk);
    while (!unused_.empty() && (unused_.back().size < room || unused_.back().size / 2 > room))
      unused_.pop_back();
    if (unused_.empty()) unused_.push_back({memory_.allocate(room), room});
    chunks_.push_back({std::move(unused_.back().bytes), unused_.back().size});
    unused_.pop_back();
  }
  Chunk& chunk = chunks_.back();
  return chunk.bytes.get() + std::exchange(chunk.used, chunk.used + size);
}

void SentBlocks::keep(Sequence call, std::span<const std::byte> input,
                      const std::vector<PeerBlock>& blocks) {
  if (blocks.empty()) return;
  constexpr std::size_t kShortestShelved = 16 << 20;
  std::size_t size = 0;
  for (const PeerBlock& block : blocks) size += block.size;
  if (size < kShortestShelved || !memory_.has_real_bytes())
    return copy_to(take(size), 0, call, input, blocks);
  Chunk chunk = std::exchange(next_to_shelve_, {});
  if (chunk.size < size || chunk.size / 2 > size) chunk = {shelf_.allocate(size), size};
  shelved_.push_back(chunk);
  copy_to(chunk.bytes.get(), shelved_.size(), call, input, blocks);
  shelf_.shelve(chunk.bytes);
  next_to_shelve_ = {shelf_.allocate(chunk.size), chunk.size};
}

void SentBlocks::copy_to(std::byte* next, std::uint32_t shelved_in, Sequence call,
                         std::span<const std::byte> input, const std::vector<PeerBlock>& blocks) {
  for (std::size_t at = 0; const auto& [peer, offset, size] : blocks) {
    memory_.copy(input.subspan(offset, size), next);
    if (continues_run(blocks, at++)) {
      ++kept_.back().count;
    } else {
      kept_.push_back({.call = call, .to = peer, .first = {{next, size}, shelved_in}});
    }
    next += size;
  }
}

std::vector<SentBlocks::Block> SentBlocks::sent_to(Rank rank, Sequence end) const {
  std::vector<Block> blocks;
  for (const auto& [call, to, count, first] : kept_) {
    if (rank >= to && rank - to < count && call < end)
      blocks.push_back(first.part((rank - to) * first.size(), first.size()));
  }
  return blocks;
}

void SentBlocks::copy_out(const Block& block, std::byte* to) const {
  if (block.shelved_in == 0) return memory_.copy(block.bytes, to);
  const os::Shelf::Bytes& chunk = shelved_[block.shelved_in - 1].bytes;
  if (!os::Shelf::copy_out(chunk, block.bytes.data() - chunk.get(), {to, block.size()}))
    throw std::runtime_error("the file that held a sender's blocks is damaged, or cannot be read");
}

void SentBlocks::give_memory_back() noexcept {
  clear();
  unused_.clear();
  next_to_shelve_ = {};
}

void SentBlocks::clear() {
  kept_.clear();
  shelved_.clear();
  unused_ = std::exchange(chunks_, {});
  std::ranges::reverse(unused_);
}

}  // namespace gridcast::checkpoint
