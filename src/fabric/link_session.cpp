#include "fabric/link_session.hpp"

#include <tuple>
#include <utility>

namespace gridcast::fabric {
namespace {

bool is_same_data(const LinkSession::LostData& lost, const Packet& packet) {
  const auto name = [](const Label& label) {
    return std::tie(label.owner, label.sequence, label.tag, label.amount);
  };
  return lost.source == packet.source && name(lost.label) == name(packet.label);
}

}  // namespace

void LinkSession::send(Packet& packet) {
  packet.session = id_;
  packet.number = sent();
  packet.acknowledged = received_;
  if (!is_numbered(packet)) return;

  Payload data = packet.kind >= Kind::data ? std::exchange(packet.payload, {}) : Payload();
  unacknowledged_.push_back({packet, data.size});
  data_bytes_ += data.size;
  if (data.size > 0 && copies_to_keep_ > 0) {
    --copies_to_keep_;
    // The bytes may be a caller's, or lent by a transport that needs the room back.
    unacknowledged_.back().packet.payload = data.base ? Payload::copy(data.bytes()) : data;
  }
  if (packet.kind >= Kind::data) packet.payload = std::move(data);
}

// The longest is followed, since a short packet may only have been behind it.
void LinkSession::go_back() {
  resent_ = unacknowledged_.size();
  const bool follows_one = lost_data_.has_value();
  for (Unacknowledged& kept : unacknowledged_) {
    if (kept.data_bytes == 0 || kept.packet.payload.size > 0) continue;
    if (std::exchange(kept.is_bare, true)) continue;
    if (!lost_data_ || (!follows_one && kept.data_bytes > lost_data_->bytes))
      lost_data_ = {kept.packet.source, kept.packet.label, kept.data_bytes};
    if (is_same_data(*lost_data_, kept.packet)) ++lost_data_->times;
  }
}

void LinkSession::drop_copies() {
  for (Unacknowledged& kept : unacknowledged_) {
    if (kept.packet.kind >= Kind::data) kept.packet.payload = {};
  }
}

// The counts wrap, so they are compared by their differences.
bool LinkSession::receive(const Packet& packet) {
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
    if (lost_data_ && !kept.is_bare && kept.data_bytes >= lost_data_->bytes) lost_data_.reset();
    data_bytes_ -= kept.data_bytes;
    unacknowledged_.pop_front();
    if (resent_ > 0) --resent_;
  }
}

}  // namespace gridcast::fabric
