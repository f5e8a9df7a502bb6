// A packet as bytes: a header, then the body, which is the payload and then the route.
// Nothing here touches a socket or a clock.
#pragma once

#include <bit>
#include <optional>

#include "fabric/packet.hpp"

namespace gridcast::runtime {

// Times travel as distances from an `origin`: Time{} between nodes that share a clock, and
// otherwise each end's own present, which makes a packet late by its real journey and never early.
struct FrameHeader {
  std::uint32_t header_check = 0;  // Of the rest, so that no length is believed unchecked.
  std::uint32_t payload_size = 0;
  std::uint32_t route_size = 0;
  std::uint32_t kind = 0;
  std::uint32_t number = 0;
  Epoch epoch{};
  NodeId source{};
  NodeId port{};
  std::uint64_t head = 0;
  std::uint64_t tail = 0;
  std::uint64_t body_check = 0;
  fabric::Label label;

  static FrameHeader of(const fabric::Packet& packet, Time origin);

  // Whether the header is as it was sent, with a kind and lengths that can be.
  bool sound() const;
  std::size_t body_size() const { return std::size_t{payload_size} + route_size; }
  // For a sound header and body_size() bytes. Gives nothing if they are not the ones sent.
  std::optional<fabric::Packet> open(const fabric::Payload& body, Time origin) const;
};

static_assert(std::has_unique_object_representations_v<FrameHeader>);
static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kMaxBodyBytes = fabric::kMaxPayloadBytes + fabric::kMaxRouteBytes;

inline std::span<const std::byte> route_bytes(const fabric::Packet& packet) {
  return std::as_bytes(std::span(packet.route.bytes()));
}

// Cuts a stream of bytes into packets. Long payloads stay where they were read.
class FrameReader {
 public:
  // Where the stream's next bytes go. Never empty.
  std::span<std::byte> space();
  void filled(std::size_t count) { end_ += count; }

  // Gives nothing if it needs more bytes, or once it is broken.
  std::optional<fabric::Packet> next(Time origin);
  // How many more bytes next() needs, if it has seen a header. Otherwise 0.
  std::size_t missing() const {
    return unfinished_frame_ > 0 ? unfinished_frame_ - (end_ - begin_) : 0;
  }
  bool broken() const { return broken_; }

 private:
  fabric::Payload block_;
  std::span<std::byte> writable_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::size_t unfinished_frame_ = 0;
  std::size_t usual_frame_ = sizeof(FrameHeader);
  bool broken_ = false;
};

}  // namespace gridcast::runtime
