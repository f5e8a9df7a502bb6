// LocalMemory's coding of real bytes.
#include "base/invariant.hpp"
#include "coding/coder.hpp"
#include "engine/memory.hpp"
#include "fabric/lazy_block.hpp"

namespace gridcast::engine {
namespace {

class Decoded final : public fabric::LazyBlock {
 public:
  Decoded(const Payload& coded, coding::Header header)
      : LazyBlock(header.size), coded_(coded.owned()), checksum_(header.checksum) {}

  const Payload& coded() const { return coded_; }
  std::uint64_t checksum() const { return checksum_; }
  // Before anybody else has it, unless it is known to decode.
  bool decode() {
    end_making();
    return coding::decode(coded_.bytes(), room());
  }

  // A sum is kept until it is credited, and the coded bytes may take up a link's room.
  void before_reuse() const override {
    LazyBlock::before_reuse();
    coded_ = {};
  }

 private:
  void make(std::span<std::byte> room) const override {
    const bool decodes = coding::decode(coded_.bytes(), room);
    GRIDCAST_ASSERT(decodes);
  }

  mutable Payload coded_;
  std::uint64_t checksum_;
};

}  // namespace

std::optional<Payload> LocalMemory::encode(const Payload& plain) {
  if (!coding::looks_codable(plain.bytes())) return std::nullopt;
  std::span<std::byte> room;
  const Payload whole = Payload::allocate(coding::room_to_encode(plain.size), room);
  return whole.slice(0, coding::encode(plain.bytes(), room));
}

Payload LocalMemory::decode(Payload coded, std::size_t most_bytes) {
  const std::optional<coding::Header> header = coding::header_of(coded.bytes());
  if (!header || header->size > most_bytes) return {};
  auto block = std::make_shared<Decoded>(coded, *header);
  return block->decode() ? Decoded::whole(std::move(block), header->checksum) : Payload();
}

Payload LocalMemory::decode_to_output(const Payload& coded, const RankBytes& place,
                                      std::size_t output_size) {
  using enum coding::Stores;
  const std::span output(reinterpret_cast<std::byte*>(place.address), place.size);
  if (!coding::decode(coded.bytes(), output, coding::best_instructions(),
                      output_size > kCachedOutputBytes ? streaming : cached))
    return {};
  const coding::Header header = coding::header_of(coded.bytes()).value();
  return Decoded::whole(std::make_shared<const Decoded>(coded, header), header.checksum);
}

// A payload loses its checksum when it is sliced, or when a sum writes over it.
std::optional<Payload> LocalMemory::coded_form(const Payload& plain) {
  const fabric::Block* const block = plain.block.get();
  if (plain.checksum == 0 || block == nullptr || typeid(*block) != typeid(Decoded))
    return std::nullopt;
  const auto& decoded = static_cast<const Decoded&>(*block);
  return decoded.checksum() == plain.checksum ? std::optional(decoded.coded()) : std::nullopt;
}

}  // namespace gridcast::engine
