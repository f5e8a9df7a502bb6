// LocalMemory's coding of real bytes.
#include "coding/coder.hpp"
#include "engine/memory.hpp"
#include "fabric/packet_buffers.hpp"

namespace gridcast::engine {
namespace {

struct Decoded final : fabric::Block {
  explicit Decoded(std::size_t size) : plain(fabric::take_buffer(size, thread())) {}
  ~Decoded() override { fabric::give_back(std::move(plain), thread()); }

  fabric::PacketBuffer plain;
  Payload coded;
  coding::Header header;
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
  auto block = std::make_shared<Decoded>(header->size);
  const std::span room(block->plain.bytes.get(), header->size);
  if (!coding::decode(coded.bytes(), room)) return {};
  block->coded = coded.block ? std::move(coded) : coded.owned();
  block->header = *header;
  return {std::move(block), room.data(), 0, room.size(), header->checksum};
}

// A payload loses its checksum when it is sliced, or when a sum writes over it.
std::optional<Payload> LocalMemory::coded_form(const Payload& plain) {
  const fabric::Block* const block = plain.block.get();
  if (plain.checksum == 0 || block == nullptr || typeid(*block) != typeid(Decoded))
    return std::nullopt;
  const auto& decoded = static_cast<const Decoded&>(*block);
  return decoded.header.checksum == plain.checksum ? std::optional(decoded.coded) : std::nullopt;
}

}  // namespace gridcast::engine
