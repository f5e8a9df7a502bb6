#include "engine/mail_stream.hpp"

#include "engine/node_context.hpp"

namespace gridcast::engine {
namespace {

constexpr std::size_t kWindowBytes = 256 << 10;
constexpr std::size_t kLongestHeader = 128;  // Of an envelope, beside its bytes.
// A packet takes no further envelope once it has this much.
constexpr std::size_t kFullPacket = 16 << 10;
constexpr std::size_t kLongestPacket = kFullPacket + kLongestHeader + Envelope::kLongestWhole;
// Short packets would take thousands to earn a batch of credit, and their writer keeps them all.
constexpr std::uint64_t kPacketsPerCredit = 64;

}  // namespace

// Real links without routers are never borrowed, and nobody waits for them to empty.
bool may_send_mail(NodeContext& context) {
  const NodeConfig& config = context.config;
  context.wants_shared_grid =
      !context.grid_is_shared && (config.emulated || config.forwarding == Forwarding::router);
  return !context.wants_shared_grid;
}

MailStream::MailStream(NodeContext& context, NodeId peer, Route route)
    : context_(context), end_{.peer = peer, .route = std::move(route), .window = kWindowBytes} {}

void MailStream::on_packet(fabric::Packet&& packet) {
  const Opcode opcode = opcode_of(packet);
  if (opcode == Opcode::credit) return void(writer_.on_credit(packet.label));
  if (opcode == Opcode::resend) return on_resend(packet.label);
  reader_.on_data(channel(), packet.label, std::move(packet.payload));
}

void MailStream::on_resend(const fabric::Label& label) {
  writer_.on_resend(label, [this](const KeptPacket& kept, bool is_alone) {
    lost_.insert(is_alone ? 0 : lost_.size(), kept);
  });
}

std::vector<Envelope> MailStream::take() {
  if (reader_.readable() == 0) return {};
  const Payload packet = reader_.read();
  reader_.return_credit(channel(), kFullPacket);
  return base::decode<std::vector<Envelope>>(packet.bytes()).value_or(std::vector<Envelope>());
}

// A reader that has given no credit may not know of the stream, and would then never say `resend`.
// A second copy of a packet does no harm here, since mail borrows no link.
void MailStream::move_to(Route route) {
  end_.route = std::move(route);
  lost_.clear();
  reader_.on_new_map(channel());
  writer_.on_new_map();
  if (writer_.credited() == 0) on_resend({.amount = 0});
}

MailTask::Awaits MailStream::run() {
  const auto may_write = [this] {
    return !unsent_.empty() && !writer_.awaits_resend() &&
           writer_.has_room(end_, writer_.sent() + kLongestPacket) && may_send_mail(context_);
  };
  while (!lost_.empty() || may_write()) {
    if (!context_.router.port_takes(kMailOwner, first_hop())) return Awaits::port;
    KeptPacket packet = lost_.empty() ? pack() : lost_.pop_front();
    writer_.count(context_, packet);
    context_.coder.count(packet.payload.size, packet.payload.size);
    context_.router.send_data({.kind = fabric::Kind::relayed,
                               .label = packet.label(channel()),
                               .route = end_.route,
                               .payload = std::move(packet.payload)});
  }
  return Awaits::packet;
}

KeptPacket MailStream::pack() {
  std::size_t count = 0;
  std::size_t bytes = 0;
  while (count < unsent_.size() && bytes < kFullPacket)
    bytes += kLongestHeader + unsent_[count++].bytes.size();
  base::Bytes room;
  room.reserve(bytes);
  base::Encoder encoder(std::move(room));
  encoder.put(count);
  for (; count > 0; --count, unsent_.pop_front()) encoder.put(unsent_.front());
  writer_.kept().push_back(
      writer_.next_packet(Payload::copy(encoder.take()), ++packets_ % kPacketsPerCredit == 0));
  return writer_.kept().back();
}

}  // namespace gridcast::engine
