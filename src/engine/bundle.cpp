#include "engine/bundle.hpp"

#include <cstring>

#include "engine/opcodes.hpp"
#include "fabric/lazy_block.hpp"

namespace gridcast::engine {
namespace {

struct PartHeader {
  std::uint32_t tag = 0;
  std::uint32_t amount = 0;
  Opcode opcode{};
  std::uint32_t size = 0;
};

class Bundled final : public fabric::LazyBlock {
 public:
  explicit Bundled(const BundleParts& parts) : LazyBlock(size_of(parts)) {
    for (const auto& [label, payload] : parts) {
      const auto size = static_cast<std::uint32_t>(payload.size);
      held_.push_back({{label.tag, label.amount, opcode_of(label), size}, payload.owned()});
    }
    for (const auto& [header, payload] : held_)
      pieces_.insert(pieces_.end(), {std::as_bytes(std::span(&header, 1)), payload.bytes()});
  }

  Pieces pieces() const override { return {pieces_.data(), pieces_.size()}; }

 private:
  static std::size_t size_of(const BundleParts& parts) {
    std::size_t size = 0;
    for (const BundlePart& part : parts) size += sizeof(PartHeader) + part.payload.size;
    return size;
  }
  void make(std::span<std::byte> room) const override {
    std::byte* next = room.data();
    for (const std::span<const std::byte> piece : pieces_) next = fabric::copy_bytes(piece, next);
  }

  boost::container::small_vector<std::pair<PartHeader, fabric::Payload>, 4> held_;
  boost::container::small_vector<std::span<const std::byte>, 8> pieces_;
};

}  // namespace

BundlePart bundle(BundleParts&& parts) {
  if (parts.size() == 1) return std::move(parts.front());
  const fabric::Label& first = parts.front().label;
  return {labelled(first, Opcode::bundle, first.tag, first.amount),
          Bundled::whole(std::make_shared<const Bundled>(parts))};
}

BundleParts unbundle(const fabric::Label& label, const fabric::Payload& payload) {
  BundleParts parts;
  std::size_t at = 0;
  for (PartHeader header; payload.size - at >= sizeof header; at += header.size) {
    std::memcpy(&header, &payload.bytes()[at], sizeof header);
    if (header.opcode >= Opcode::bundle || header.size > payload.size - at - sizeof header) break;
    at += sizeof header;
    parts.push_back({labelled(label, header.opcode, header.tag, header.amount),
                     payload.slice(at, header.size)});
  }
  if (parts.empty() || at < payload.size) return {{label, {}}};
  return parts;
}

}  // namespace gridcast::engine
