#include "fabric/link_session.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::fabric {

void LinkSession::send(Packet& packet) {
  packet.session = id_;
  packet.number = sent();
  packet.acknowledged = received_;
  if (!is_numbered(packet)) return;

  Payload data = packet.kind >= Kind::data ? std::exchange(packet.payload, {}) : Payload();
  unacknowledged_.push_back({packet, data.size});
  data_bytes_ += data.size;
  if (packet.is_in_transit) bytes_in_transit_ += data.size;
  if (data.size > 0 && copies_to_keep_ > 0) {
    --copies_to_keep_;
    // The bytes may be a caller's, or lent by a transport that needs the room back.
    unacknowledged_.back().packet.payload = data.base ? Payload::copy(data.bytes()) : data;
  }
  if (packet.kind >= Kind::data) packet.payload = std::move(data);
}

void LinkSession::go_back() {
  resent_ = unacknowledged_.size();
  bool has_lost_more = false;
  for (Unacknowledged& kept : unacknowledged_) {
    if (kept.data_bytes == 0 || kept.packet.payload.size > 0) continue;
    if (std::exchange(kept.is_bare, true)) continue;
    has_lost_more = true;
    if (!lost_data_) lost_data_ = LostData{};
    lost_data_->bytes = std::max(lost_data_->bytes, kept.data_bytes);
  }
  if (has_lost_more) ++lost_data_->times;
}

void LinkSession::drop_copies() {
  for (Unacknowledged& kept : unacknowledged_) {
    if (kept.packet.kind >= Kind::data) kept.packet.payload = {};
  }
}

// The counts wrap, so they are compared by their differences.
bool LinkSession::receive(const Packet& packet) {
  longest_received_ = std::max(longest_received_, packet.payload.size);
  if (packet.session != id_) return !is_numbered(packet);
  acknowledge(packet.session, packet.acknowledged);
  const auto ahead = static_cast<std::int32_t>(packet.number - received_);
  if (ahead > 0) has_gap_ = true;
  if (!is_numbered(packet)) return true;
  if (ahead != 0) return false;
  ++received_;
  has_gap_ = false;
  return true;
}

void LinkSession::acknowledge(std::uint32_t session, std::uint32_t count) {
  if (session != id_ || count - acknowledged_ > unacknowledged_.size()) return;
  for (; acknowledged_ != count; ++acknowledged_) {
    const Unacknowledged& kept = unacknowledged_.front();
    if (!kept.is_bare) on_crossed(kept.data_bytes);
    data_bytes_ -= kept.data_bytes;
    if (kept.packet.is_in_transit) bytes_in_transit_ -= kept.data_bytes;
    unacknowledged_.pop_front();
    if (resent_ > 0) --resent_;
  }
}

}  // namespace gridcast::fabric
