#include "engine/channel.hpp"

#include "base/invariant.hpp"
#include "engine/node_context.hpp"

namespace gridcast::engine {
namespace {

void tell_writer(const ChannelSetting& channel, Opcode opcode, std::size_t position,
                 Duration patience = {}) {
  const fabric::Label label = labelled(channel.label, opcode, channel.end.tag, position);
  channel.context.router.send_control(
      {.kind = fabric::Kind::control, .label = label, .route = channel.end.route}, patience);
}

}  // namespace

void ChannelWriter::count(NodeContext& context, const KeptPacket& packet) {
  if (packet.position < left_port_) context.resent_bytes += packet.payload.size;
  left_port_ = std::max(left_port_, packet.position + packet.payload.size);
}

KeptPacket& ChannelWriter::kept_at(std::size_t position) {
  const auto found = std::ranges::lower_bound(kept_, position, {}, &KeptPacket::position);
  GRIDCAST_ASSERT(found != kept_.end() && found->position == position);
  return *found;
}

bool ChannelWriter::on_credit(const fabric::Label& credit) {
  const std::uint32_t more = credit.amount - static_cast<std::uint32_t>(credited_);
  if (more > sent_ - credited_) return false;
  credited_ += more;
  while (!kept_.empty() && kept_.front().position + kept_.front().payload.size <= credited_)
    kept_.pop_front();
  return true;
}

void ChannelWriter::rewind() {
  kept_.clear();
  sent_ = credited_ = left_port_ = 0;
  awaits_resend_ = false;
}

ChannelReader::Arrival ChannelReader::on_data(const ChannelSetting& channel,
                                              const fabric::Label& label, Payload payload) {
  const std::uint32_t lead = label.amount - static_cast<std::uint32_t>(received_);
  const std::size_t position = received_ + lead;
  const std::size_t limit = std::min(total_, read_ + allowance(channel.end));
  if (position + std::max<std::size_t>(payload.size, 1) > limit) return Arrival::changes_nothing;
  if (payload.size > 0 && is_coded(opcode_of(label)))
    payload = channel.context.coder.decode(std::move(payload), limit - position);
  if (payload.size == 0) {
    tell_writer(channel, Opcode::resend, position);
    return Arrival::is_lost;
  }
  Arrived packet{std::move(payload), is_awaited(opcode_of(label))};
  if (lead > 0) {
    if (!ahead_) ahead_ = std::make_unique<std::map<std::size_t, Arrived>>();
    ahead_->try_emplace(position, std::move(packet));
    return Arrival::changes_nothing;
  }
  append(std::move(packet));
  while (ahead_ && ahead_->contains(received_))
    append(std::move(ahead_->extract(received_).mapped()));
  return Arrival::can_be_read;
}

void ChannelReader::append(Arrived&& packet) {
  received_ += packet.payload.size;
  waiting_.push_back(std::move(packet.payload));
  if (packet.awaited) awaited_ = received_;
}

Payload ChannelReader::read(std::size_t most) {
  Payload& front = waiting_.front();
  read_ += std::min(front.size, most);
  if (front.size <= most) return waiting_.pop_front();
  return std::exchange(front, front.slice(most, front.size - most)).slice(0, most);
}

std::optional<fabric::Label> ChannelReader::return_credit(const ChannelSetting& channel,
                                                          std::size_t packet_bytes) {
  const auto& [context, label, end] = channel;
  const bool is_awaited = credited_ < awaited_ && awaited_ <= read_;
  if (!is_awaited && read_ - credited_ < credit_batch(end)) return std::nullopt;

  // Near the end of a stream the writer needs no more room, but credit lets it drop what it keeps.
  const bool needs_room = credited_ + allowance(end) < total_;
  // On a real link, that is not worth a write for a short one.
  if (!is_awaited && !needs_room && total_ <= plan::kMaxPacketBytes && !context.config.emulated)
    return std::nullopt;
  if (end.peer == context.config.node)
    return labelled(label, Opcode::credit, end.tag, credited_ = read_);
  const bool is_urgent = is_awaited || (needs_room && received_ - credited_ >= end.window);
  send_credit(channel, is_urgent ? Duration{} : context.router.transmission(packet_bytes));
  return std::nullopt;
}

void ChannelReader::send_credit(const ChannelSetting& channel, Duration patience) {
  credited_ = read_;
  tell_writer(channel, Opcode::credit, read_, patience);
}

void ChannelReader::on_new_map(const ChannelSetting& channel) {
  ahead_.reset();
  if (channel.end.peer == channel.context.config.node) return;
  if (read_ > 0) send_credit(channel, {});
  if (received_ < total_) tell_writer(channel, Opcode::resend, received_);
}

void ChannelReader::rewind() {
  waiting_.clear();
  received_ = read_ = credited_ = awaited_ = 0;
  ahead_.reset();
}

}  // namespace gridcast::engine
