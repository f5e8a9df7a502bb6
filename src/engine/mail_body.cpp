#include "engine/mail_body.hpp"

#include <algorithm>
#include <bit>

namespace gridcast::engine {
namespace {

// It must be the same at both ends. A real link's rate is not known to be.
std::size_t window_bytes(const NodeConfig& config) { return config.emulated ? 256 << 10 : 2 << 20; }

// Each relay waits for a whole packet, and so does an envelope behind it. The ends may differ.
std::size_t packet_bytes_for(const NodeContext& context, std::size_t size, std::size_t hops) {
  constexpr double kPacketsPerSecond = 2000;
  constexpr std::size_t kLeast = 16 << 10;
  constexpr std::size_t kMost = 128 << 10;
  const double rate = std::max(context.config.speed.bytes_per_second, context.host.measured_rate());
  std::size_t bytes = static_cast<std::size_t>(rate / kPacketsPerSecond);
  if (hops > 1) bytes = std::min(bytes, size / hops);
  return std::bit_floor(std::clamp(bytes, kLeast, kMost));
}

}  // namespace

MailBody::MailBody(NodeContext& context, Slot slot, CollectiveArgs&& call,
                   std::function<void(MailBody&)> on_filled)
    : context_(context), slot_(slot), call_(std::move(call)), on_filled_(std::move(on_filled)) {}

Buffers MailBody::buffers() const {
  return {LocalCall{.slot = slot_, .issue = &call_}, context_.host.memory()};
}

std::shared_ptr<const plan::Program> MailBody::program(Route route,
                                                       std::size_t packet_bytes) const {
  auto program = std::make_shared<plan::Program>(plan::Program{.packet_bytes = packet_bytes});
  (is_send() ? program->send_channels : program->recv_channels)
      .push_back({.peer = channel_.value().peer,
                  .tag = channel_.value().tag,
                  .route = std::move(route),
                  .relayed = true,
                  .window = window_bytes(context_.config)});
  plan::Step step{
      .range = {0, size_}, .sources = {is_send() ? plan::kInput : 0}, .keep = !is_send()};
  if (is_send()) step.sinks = {0};
  program->lanes.push_back({{std::move(step)}});
  return program;
}

void MailBody::open_channel(Channel channel, Route route, std::size_t size) {
  is_matched_ = true;
  channel_ = channel;
  size_ = std::min(size, size_);
  const std::size_t packet_bytes = packet_bytes_for(context_, size_, route.hops());
  execution_ = std::make_unique<Execution>(program(std::move(route), packet_bytes), buffers(),
                                           kLabel, context_);
}

void MailBody::copy_from(std::shared_ptr<MailBody> send) {
  is_matched_ = send->is_matched_ = true;
  size_ = std::min(size_, send->size_);
  copy_ = std::make_unique<Copy>(Copy{send->buffers(), buffers()});
  copy_->from.open_staging();
  copy_->to.open_staging();
  local_send_ = std::move(send);
}

void MailBody::on_packet(fabric::Packet&& packet) {
  if (execution_) execution_->on_packet(std::move(packet));
}

void MailBody::move_to(Route route) {
  if (execution_) execution_->resume(program(std::move(route), execution_->program().packet_bytes));
}

void MailBody::close() {
  execution_.reset();
  copy_.reset();
}

Direction MailBody::first_hop() const {
  return execution_->program().send_channels.front().route.front();
}

MailTask::Awaits MailBody::run() {
  context_.host.keep_in_touch();
  if (copy_) return run_copy(*copy_);
  if (!execution_) return Awaits::packet;
  if (execution_->run()) return Awaits::nothing;
  if (execution_->awaits_port()) return Awaits::port;
  if (!execution_->done()) return execution_->is_staged() ? Awaits::ranks : Awaits::packet;
  if (!is_send()) on_filled_(*this);
  return Awaits::packet;
}

MailTask::Awaits MailBody::run_copy(Copy& copy) {
  constexpr std::size_t kPieceBytes = 128 << 10;
  constexpr std::size_t kMostPieces = 8;
  Staging* const sender = copy.from.staging();
  Staging* const receiver = copy.to.staging();
  while (copy.fetched < size_ && copy.pieces.size() < kMostPieces) {
    const plan::Range range{copy.fetched, std::min(kPieceBytes, size_ - copy.fetched)};
    copy.pieces.push_back(
        sender != nullptr ? copy.from.fetch_input(range).front()
                          : std::make_shared<std::optional<Payload>>(copy.from.read_input(range)));
    copy.fetched = range.end();
  }
  bool has_moved = sender != nullptr && sender->advance(false);
  while (!copy.pieces.empty() && copy.pieces.front()->has_value() &&
         (receiver == nullptr || receiver->has_room())) {
    const Payload piece = std::move(*copy.pieces.pop_front()).value();
    copy.to.write_output(std::exchange(copy.written, copy.written + piece.size), piece);
    has_moved = true;
  }
  has_moved = (receiver != nullptr && receiver->advance(copy.written == size_)) || has_moved;
  if (copy.written < size_ || (receiver != nullptr && !receiver->has_delivered_all()))
    return has_moved ? Awaits::nothing : Awaits::ranks;
  on_filled_(*this);
  return Awaits::packet;
}

}  // namespace gridcast::engine
