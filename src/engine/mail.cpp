#include "engine/mail.hpp"

#include <algorithm>
#include <ranges>

#include "base/invariant.hpp"

namespace gridcast::engine {
namespace {

using Kind = Envelope::Kind;

Finished failure_by(const NewLife& life) {
  return {.error = life.error, .left = life.left, .came = life.came};
}

}  // namespace

std::optional<NodeId> Mail::holder_of(Rank rank) const {
  if (!map_ || rank < 0 || rank >= context_.ranks.size()) return std::nullopt;
  const NodeId node = context_.ranks.holder(rank);
  return map_->live(node) ? std::optional(node) : std::nullopt;
}

Route Mail::route_to(NodeId peer) {
  if (!paths_) paths_.emplace(map_.value(), context_.config.node);
  return paths_->route(peer);
}

MailStream& Mail::stream_to(NodeId peer) {
  std::shared_ptr<MailStream>& stream = streams_[peer];
  if (!stream) stream = std::make_shared<MailStream>(context_, peer, route_to(peer));
  return *stream;
}

const NewLife* Mail::end_of(const Envelope& envelope) const {
  const auto found = lives_.find(envelope.communicator);
  return found != lives_.end() && envelope.life < found->second.life ? &found->second : nullptr;
}

void Mail::post(Envelope&& envelope) {
  GRIDCAST_ASSERT(envelope.bytes.size() <= Envelope::kLongestWhole);
  const std::optional<NodeId> peer = holder_of(envelope.to);
  if (!peer) return;
  if (peer == context_.config.node) return arrive(std::move(envelope));
  MailStream& stream = stream_to(*peer);
  stream.post(std::move(envelope));
  turns_.wake(stream);
}

// One whose other end has no process stays open. Its life is about to end, or will once a replay
// has been given up.
void Mail::open_body(Slot slot, CollectiveArgs&& call) {
  const auto body = std::make_shared<MailBody>(context_, slot, std::move(call),
                                               std::bind_front(&Mail::on_filled, this));
  Envelope envelope = body->envelope();
  if (!map_) return finish(*body, {.error = why_out_});
  if (const NewLife* const end = end_of(envelope)) return finish(*body, failure_by(*end));
  const bool is_new = bodies_.try_emplace({slot, body->number()}, body).second;
  GRIDCAST_ASSERT(is_new);
  const std::optional<NodeId> peer = holder_of(envelope.to);
  if (body->is_send()) {
    envelope.number = body->number();
  } else if (peer == context_.config.node) {
    if (std::shared_ptr<MailBody> send = send_for(envelope)) body->copy_from(std::move(send));
    return turns_.wake(*body);
  } else if (peer) {
    envelope.tag = ++last_tag_;
    open_channel(*body, {.peer = *peer, .tag = last_tag_}, envelope.size);
  }
  post(std::move(envelope));
}

void Mail::open_channel(MailBody& body, const MailBody::Channel& channel, std::size_t size) {
  body.open_channel(channel, route_to(channel.peer), size);
  channels_[channel] = &body;
  turns_.wake(body);
}

void Mail::on_packet(fabric::Packet&& packet) {
  const Opcode opcode = opcode_of(packet);
  const NodeId peer = packet.source;
  if (!map_ || !is_on_channel(opcode) || index(peer) >= map_->shape().size() || !map_->live(peer) ||
      peer == context_.config.node) {
    return;
  }
  if (packet.label.check == MailStream::kLabel.check) return on_stream_packet(std::move(packet));
  const bool is_for_writer = opcode == Opcode::credit || opcode == Opcode::resend;
  const auto found = channels_.find({peer, packet.label.tag, is_for_writer});
  if (found == channels_.end()) return;
  found->second->on_packet(std::move(packet));
  turns_.wake(*found->second);
}

void Mail::on_stream_packet(fabric::Packet&& packet) {
  const NodeId peer = packet.source;
  MailStream& stream = stream_to(peer);
  stream.on_packet(std::move(packet));
  for (std::vector<Envelope> envelopes; !(envelopes = stream.take()).empty();) {
    for (Envelope& envelope : envelopes) {
      if (holder_of(envelope.from) == peer && holder_of(envelope.to) == context_.config.node)
        arrive(std::move(envelope));
    }
  }
  if (stream.has_unsent()) turns_.wake(stream);
}

// It is for a rank of this node.
void Mail::arrive(Envelope&& envelope) {
  const Slot slot = context_.ranks.slot(envelope.to);
  if (envelope.kind == Kind::matched || envelope.kind == Kind::unwanted) {
    const std::shared_ptr<MailBody> send = send_for(envelope);
    if (!send) return;
    if (envelope.kind == Kind::unwanted) return finish(*send, {});
    const MailBody::Channel channel{context_.ranks.holder(envelope.from),
                                    static_cast<std::uint32_t>(envelope.tag), true};
    if (!send->is_matched()) open_channel(*send, channel, envelope.size);
    return;
  }
  if (envelope.kind == Kind::watch || envelope.kind == Kind::offer) {
    if (end_of(envelope) != nullptr) return;
    if (std::optional<Envelope> last = watches_.add(slot, envelope)) return post(std::move(*last));
    if (envelope.kind == Kind::watch) return;
  }
  if (envelope.kind == Kind::last) {
    // A later offer has asked again, and a restore may have brought its receiver back meanwhile.
    const auto is_declined = [&last = envelope](const MailBody& body) {
      const Envelope& offer = body.envelope();
      return body.is_send() && !body.is_matched() && offer.saves <= last.saves &&
             std::tie(offer.communicator, offer.life, offer.from, offer.to) ==
                 std::tie(last.communicator, last.life, last.to, last.from);
    };
    finish_all(is_declined, {.error = Error::mismatch});
  }
  context_.host.notify(slot, Delivered{std::move(envelope)});
}

std::shared_ptr<MailBody> Mail::send_for(const Envelope& answer) const {
  const auto found = bodies_.find({context_.ranks.slot(answer.to), answer.number});
  if (found == bodies_.end() || !found->second->is_send()) return nullptr;
  const Envelope& offer = found->second->envelope();
  const bool fits = std::tie(offer.communicator, offer.life, offer.to) ==
                    std::tie(answer.communicator, answer.life, answer.from);
  return fits ? found->second : nullptr;
}

void Mail::on_filled(MailBody& receive) {
  Envelope answer = receive.envelope();
  answer.kind = Kind::unwanted;
  finish(receive, {});
  post(std::move(answer));
}

void Mail::finish(const MailBody& body, Finished outcome) {
  if (body.channel()) channels_.erase(*body.channel());
  const auto open = bodies_.extract({body.slot(), body.number()});
  if (open) open.mapped()->close();
  outcome.communicator = kBodies;
  outcome.sequence = body.number();
  context_.host.notify(body.slot(), std::move(outcome));
}

// A receive may be copying from a send's buffer, so all are closed before any rank hears.
void Mail::finish_all(const std::function<bool(const MailBody&)>& is_over,
                      const Finished& outcome) {
  std::vector<std::shared_ptr<MailBody>> over;
  for (const auto& body : bodies_ | std::views::values) {
    if (is_over(*body)) over.emplace_back(body)->close();
  }
  for (const auto& body : over) finish(*body, outcome);
}

void Mail::begin_life(const NewLife& life, std::span<const Slot> members) {
  for (const Slot slot : members) context_.host.notify(slot, life);
  lives_[life.communicator] = life;
  watches_.on_new_life(life.communicator);
  finish_all([this](const MailBody& body) { return end_of(body.envelope()) != nullptr; },
             failure_by(life));
}

void Mail::give_up(CommunicatorId id, Slot slot, bool until_restore) {
  for (Envelope& last : watches_.give_up(id, slot, until_restore)) post(std::move(last));
}

void Mail::forget(CommunicatorId id) {
  lives_.erase(id);
  watches_.forget(id);
}

void Mail::move_to(const membership::Decision& decision, const Map& map) {
  map_ = map;
  paths_.reset();
  context_.wants_shared_grid = false;
  const auto is_lost = [&](NodeId peer) {
    return !map.live(peer) || std::ranges::binary_search(decision.admitted, peer);
  };
  turns_.on_new_map();
  std::erase_if(streams_, [&](const auto& stream) { return is_lost(stream.first); });
  for (const auto& [peer, stream] : streams_) {
    stream->move_to(route_to(peer));
    turns_.wake(*stream);
  }
  for (const auto& [channel, body] : channels_) {
    context_.host.keep_in_touch();
    is_lost(channel.peer) ? body->close() : body->move_to(route_to(channel.peer));
  }
}

void Mail::evict(Error why) {
  why_out_ = why;
  finish_all([](const MailBody& /*body*/) { return true; }, {.error = why});
  map_.reset();
  streams_.clear();
  lives_.clear();
  watches_ = {};
  context_.wants_shared_grid = false;
}

}  // namespace gridcast::engine
