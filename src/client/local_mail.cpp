#include "client/local_mail.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::client {

bool LocalOutbox::put(Slot to, const engine::Envelope& envelope, std::span<const std::byte> bytes,
                      PendingMessage* send) {
  const auto line = lines_.find(to);
  const bool is_first = line == lines_.end() || line->second.envelopes.empty();
  if (is_first && rings_.put(to, envelope, bytes)) return true;
  engine::Envelope kept = envelope;
  kept.bytes.assign(bytes.begin(), bytes.end());
  auto& entry = lines_[to].envelopes.emplace_back(std::move(kept), send);
  if (send != nullptr) send->in_outbox = &entry.second;
  return false;
}

void LocalOutbox::put_body(Slot to, PendingMessage& send) {
  send.in_outbox = &lines_[to].bodies.emplace_back(&send);
}

void LocalOutbox::finish(PendingMessage& send) {
  send.in_outbox = nullptr;
  on_sent_(send);
}

void LocalOutbox::flush() {
  for (auto line = lines_.begin(); line != lines_.end();)
    line = flush(line->first, line->second) ? lines_.erase(line) : std::next(line);
}

bool LocalOutbox::flush(Slot to, Line& line) {
  for (; !line.envelopes.empty(); line.envelopes.pop_front()) {
    const auto& [envelope, send] = line.envelopes.front();
    if (!rings_.put(to, envelope, envelope.bytes)) return false;
    if (send != nullptr) finish(*send);
  }
  for (; !line.bodies.empty(); line.bodies.pop_front()) {
    if (line.bodies.front() == nullptr) continue;
    PendingMessage& send = *line.bodies.front();
    const engine::Envelope piece{.kind = engine::Envelope::Kind::piece, .number = send.offer};
    while (send.moved < send.source.size()) {
      const std::size_t size = std::min(rings_.longest_record(), send.source.size() - send.moved);
      if (!rings_.put(to, piece, send.source.subspan(send.moved, size))) return false;
      send.moved += size;
    }
    finish(send);
  }
  return true;
}

void LocalOutbox::forget(PendingMessage& send) {
  if (send.in_outbox != nullptr) *std::exchange(send.in_outbox, nullptr) = nullptr;
}

}  // namespace gridcast::client
