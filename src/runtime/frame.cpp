#include "runtime/frame.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "runtime/checksum.hpp"

namespace gridcast::runtime {
namespace {

using fabric::Packet;
using fabric::Payload;

std::uint32_t check_header(const FrameHeader& header) {
  return checksum(std::as_bytes(std::span(&header, 1)).subspan(sizeof(header.header_check)));
}

std::uint64_t check_body(std::span<const std::byte> payload, std::span<const std::byte> route) {
  return checksum(payload) ^ std::rotl(checksum(route), 1);
}

// Unsigned, so that no time from the wire can overflow.
std::uint64_t ticks(Time time) { return time.time_since_epoch().count(); }

}  // namespace

FrameHeader FrameHeader::of(const Packet& packet, Time origin) {
  FrameHeader header{.payload_size = static_cast<std::uint32_t>(packet.payload.size),
                     .route_size = static_cast<std::uint32_t>(packet.route.bytes().size()),
                     .kind = static_cast<std::uint32_t>(packet.kind),
                     .number = packet.number,
                     .epoch = packet.epoch,
                     .source = packet.source,
                     .port = packet.port,
                     .head = ticks(packet.head) - ticks(origin),
                     .tail = ticks(packet.tail) - ticks(origin),
                     .body_check = check_body(packet.payload.bytes(), route_bytes(packet)),
                     .label = packet.label};
  header.header_check = check_header(header);
  return header;
}

bool FrameHeader::sound() const {
  return header_check == check_header(*this) && payload_size <= fabric::kMaxPayloadBytes &&
         route_size <= fabric::kMaxRouteBytes &&
         kind <= static_cast<std::uint32_t>(fabric::Kind::relayed);
}

std::optional<Packet> FrameHeader::open(const Payload& body, Time origin) const {
  const std::span<const std::byte> route = body.bytes().subspan(payload_size);
  if (body_check != check_body(body.bytes().first(payload_size), route)) return std::nullopt;
  return Packet{
      .kind = static_cast<fabric::Kind>(kind),
      .number = number,
      .epoch = epoch,
      .source = source,
      .port = port,
      .head = Time(Duration(head + ticks(origin))),
      .tail = Time(Duration(tail + ticks(origin))),
      .label = label,
      .route = Route::from_bytes({reinterpret_cast<const char*>(route.data()), route.size()}),
      .payload = payload_size == 0 ? Payload() : body.slice(0, payload_size).owned()};
}

// Leaves room for one whole frame and the short ones around it, so that a packet takes one read.
std::span<std::byte> FrameReader::space() {
  constexpr std::size_t kSpare = 4096;
  const std::size_t wanted = unfinished_frame_ > 0 ? unfinished_frame_ : usual_frame_;
  const bool lent = block_.block.use_count() > 1;
  if (begin_ + wanted >= writable_.size() || (begin_ == end_ && !lent)) {
    const Payload unread = block_.slice(begin_, end_ - begin_);
    if (const std::size_t size = std::max(wanted, unread.size); lent || size >= writable_.size()) {
      block_ = Payload::allocate(size + kSpare, writable_);
    }
    if (unread.size > 0) std::memmove(writable_.data(), unread.bytes().data(), unread.size);
    begin_ = 0;
    end_ = unread.size;
  }
  return writable_.subspan(end_);
}

std::optional<Packet> FrameReader::next(Time origin) {
  constexpr std::size_t kLongestUsualFrame = 1 << 20;
  FrameHeader header;
  if (broken_ || end_ - begin_ < sizeof(header)) return std::nullopt;
  std::memcpy(&header, &writable_[begin_], sizeof(header));
  broken_ = !header.sound();
  if (broken_) return std::nullopt;

  unfinished_frame_ = sizeof(header) + header.body_size();
  if (end_ - begin_ < unfinished_frame_) return std::nullopt;
  Payload body = block_.slice(begin_ + sizeof(header), header.body_size());
  // A short payload is copied, lest it keep a long block alive.
  if (body.size < writable_.size() / 4) body.block = nullptr;
  usual_frame_ = std::clamp(unfinished_frame_, usual_frame_, kLongestUsualFrame);
  begin_ += std::exchange(unfinished_frame_, 0);

  std::optional<Packet> packet = header.open(body, origin);
  broken_ = !packet;
  return packet;
}

}  // namespace gridcast::runtime
