#include "engine/parcel.hpp"

namespace gridcast::engine {
namespace {

// A parcel may be passed down a deep tree, and each level waits for one packet.
constexpr std::size_t kPacketBytes = 4096;
constexpr std::size_t kWindowBytes = 32 * kPacketBytes;

}  // namespace

Parcel::Parcel(NodeContext& context, const fabric::Label& label, Ends ends, base::Bytes bytes)
    : context_(context),
      label_(label),
      ends_(std::move(ends)),
      bytes_(std::move(bytes)),
      length_(bytes_.size()),
      head_(carry(std::as_writable_bytes(std::span(&length_, 1)), ends_.first_tag)) {}

NodeId Parcel::end_of(const Route& route) const {
  return route.end(context_.config.first_map.shape(), context_.config.node);
}

std::unique_ptr<Execution> Parcel::carry(std::span<std::byte> bytes, std::uint32_t tag) {
  const auto channel = [&](const Route& route) {
    return plan::ChannelEnd{end_of(route), tag, route, route.hops() > 1, kWindowBytes};
  };
  auto program = std::make_shared<plan::Program>(plan::Program{.packet_bytes = kPacketBytes});
  plan::Step step{.range = {0, bytes.size()},
                  .sources = {ends_.from ? 0 : plan::kInput},
                  .keep = ends_.from.has_value()};
  if (ends_.from) program->recv_channels.push_back(channel(*ends_.from));
  for (const Route& route : ends_.to) {
    step.sinks.push_back(program->send_channels.size());
    program->send_channels.push_back(channel(route));
  }
  program->lanes.push_back({{std::move(step)}});
  return std::make_unique<Execution>(std::move(program), Buffers(bytes, memory_), label_, context_);
}

void Parcel::on_packet(fabric::Packet&& packet) {
  if (packet.label.tag == ends_.first_tag) return head_->on_packet(std::move(packet));
  if (body_) return body_->on_packet(std::move(packet));
  before_length_.push_back(std::move(packet));
}

bool Parcel::run() {
  head_->run();
  if (!body_ && head_->done()) {
    bytes_.resize(length_);
    body_ = carry(bytes_, ends_.first_tag + 1);
    for (fabric::Packet& packet : std::exchange(before_length_, {}))
      body_->on_packet(std::move(packet));
  }
  return body_ && body_->run();
}

}  // namespace gridcast::engine
