#include "engine/announcement.hpp"

namespace gridcast::engine {
namespace {

// Above those of any plan, and below those of a round trip.
constexpr std::uint32_t kFirstTag = (1U << 31U) - Parcel::kTags;

}  // namespace

Announcement::Announcement(const Waves& waves, const AnnouncedCall& call)
    : parcel_(waves.context, waves.label, {kFirstTag, std::nullopt, waves.view.listeners},
              base::encode(call)) {}

Announcement::Announcement(NodeContext& context, const fabric::Label& label, const Route& parent)
    : parcel_(context, label, {kFirstTag, parent}) {}

bool Announcement::wants(const fabric::Packet& packet) {
  return packet.label.tag - kFirstTag < Parcel::kTags && is_on_channel(opcode_of(packet));
}

std::optional<AnnouncedCall> Announcement::call() const {
  if (!parcel_.done()) return std::nullopt;
  return base::decode<AnnouncedCall>(parcel_.bytes()).value();
}

}  // namespace gridcast::engine
