// How an Execution codes and bundles what its port takes, and where it decodes what arrives.
#include <algorithm>

#include "engine/execution.hpp"

namespace gridcast::engine {

void Execution::add_to(Departure& departure, Index send_channel, KeptPacket& packet) {
  send_channels_[send_channel].writer.count(context_, packet);
  std::optional<Payload> coded =
      packet.goes_raw ? std::nullopt
                      : context_.coder.encode(packet.payload, started_, router_.now());
  Payload& payload = coded ? *coded : packet.payload;
  plain_bytes_ += packet.payload.size;
  sent_bytes_ += payload.size;
  context_.coder.count(packet.payload.size, payload.size);
  time_port(packet.payload.size, payload.size);

  const fabric::Label label = packet.label(outlet(send_channel), coded.has_value());
  if (!departure.parts.empty()) {
    send_channels_[departure.last_channel].writer.kept_at(departure.last_position).follower = {
        send_channel, label.amount};
  }
  departure.last_channel = send_channel;
  departure.last_position = packet.position;
  departure.bytes += payload.size;
  departure.parts.push_back({label, std::move(payload)});
}

// A bundle is about as long as a raw packet, so a pipeline fills as fast as it would without
// coding. With longer ones, a ring would have too few in flight. A node that has a core to itself
// gains nothing by them, and short packets fill a pipeline sooner.
bool Execution::waits_for_more(const Departure& departure) {
  const std::size_t most = program_->packet_bytes + program_->packet_bytes / 5;
  const auto& [label, last] = departure.parts.back();
  return is_coded(opcode_of(label)) && last.base != nullptr && router_.ports() == 1 &&
         departure.bytes + last.size <= most &&
         departure.bytes + program_->packet_bytes <= plan::kMaxPacketBytes &&
         context_.host.waits_for_cores();
}

void Execution::depart(std::optional<Departure>& open) {
  if (!open) return;
  auto [label, payload] = bundle(std::move(open->parts));
  open->packet.label = label;
  open->packet.payload = std::move(payload);
  router_.send_data(std::move(open->packet));
  open.reset();
}

// A buffer between a coded packet and the output would push other nodes out of the cache. So where
// a packet is a whole fragment that its lane only keeps and passes on, and could do so at once, it
// is decoded in its place. Otherwise this gives nothing. What fails its checksum there is never
// read, and is written over when the packet has come again.
Payload Execution::decode_to_output(Index from, const fabric::Label& label, const Payload& coded) {
  if (!is_coded(opcode_of(label)) || coded.base == nullptr || started_ == kNever) return {};
  const auto& [lane, reader] = recv_channels_[from];
  const Cursor& cursor = cursors_[lane];
  if (!reader.is_next(label) || reader.readable() != cursor.in_output ||
      cursor.rest.size <= cursor.in_output || cursor.awaiting)
    return {};
  const plan::Range range{cursor.rest.offset + cursor.in_output,
                          std::min(cursor.rest.size - cursor.in_output, program_->packet_bytes)};
  const auto passes_it_on = [&](Index sink) {
    return program_->send_channels[sink].peer != self_ &&
           has_room(sink, cursor.in_output + range.size);
  };
  const plan::Step& step = step_of(lane);
  if (!step.keep || step.sources.size() != 1 || step.sources.front() != plan::Source(from) ||
      !std::ranges::all_of(step.sinks, passes_it_on))
    return {};
  context_.host.keep_in_touch();
  release_output(lane, range);
  return buffers_.decode_to_output(coded, range);
}

}  // namespace gridcast::engine
