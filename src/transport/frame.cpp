#include "transport/frame.hpp"

namespace gridcast::transport {
namespace {

using fabric::Packet;
using fabric::Payload;

// Unsigned, so that no time from the wire can overflow.
std::uint64_t ticks(Time time) { return time.time_since_epoch().count(); }

}  // namespace

FrameHeader FrameHeader::of(const Packet& packet, Time origin) {
  return {.payload_size = static_cast<std::uint32_t>(packet.payload.size),
          .route_size = static_cast<std::uint32_t>(packet.route.bytes().size()),
          .kind = static_cast<std::uint32_t>(packet.kind),
          .session = packet.session,
          .number = packet.number,
          .acknowledged = packet.acknowledged,
          .epoch = packet.epoch,
          .source = packet.source,
          .port = packet.port,
          .head = ticks(packet.head) - ticks(origin),
          .tail = ticks(packet.tail) - ticks(origin),
          .label = packet.label};
}

bool FrameHeader::possible() const {
  return payload_size <= fabric::kMaxPayloadBytes && route_size <= fabric::kMaxRouteBytes &&
         kind <= static_cast<std::uint32_t>(fabric::Kind::relayed);
}

Packet FrameHeader::packet(std::span<const std::byte> route, const Payload& payload,
                           Time origin) const {
  return Packet{
      .kind = static_cast<fabric::Kind>(kind),
      .session = session,
      .number = number,
      .acknowledged = acknowledged,
      .epoch = epoch,
      .source = source,
      .port = port,
      .head = Time(Duration(head + ticks(origin))),
      .tail = Time(Duration(tail + ticks(origin))),
      .label = label,
      .route = Route::from_bytes({reinterpret_cast<const char*>(route.data()), route.size()}),
      .payload = payload_size == 0 ? Payload() : payload.owned()};
}

}  // namespace gridcast::transport
