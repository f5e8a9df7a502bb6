#include "fabric/pacer.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::fabric {
namespace {

// Of the lead, what runs out before the next wake-up, so that short packets share one.
constexpr Duration kBatch = Lead::kUsual / 4;
// So many may have left the port and still count: TCP acknowledges only every second packet of a
// connection, and a node has four.
constexpr std::size_t kPacketsAwaitingAck = 6;
constexpr std::size_t kPacketsAwaitingAckOnOneLink = 2;

}  // namespace

Time Pacer::next_turn(Time now, const Wire& wire, Lead& lead) {
  note_return(now, lead);
  const Time turn = turn_with(lead.at(now), now, wire);
  if (turn > now) due_back_at_ = turn;
  return turn;
}

Time Pacer::put_off(Time now, Lead& lead) {
  note_return(now, lead);
  return due_back_at_ = now + Lead::kUsual;
}

void Pacer::note_return(Time now, Lead& lead) {
  if (const Time due = std::exchange(due_back_at_, kNever); due < now) lead.on_turn(now - due, now);
}

Time Pacer::turn_with(Duration lead, Time now, const Wire& wire) {
  if (free_at_ < now + lead) return now;
  const std::size_t held =
      link_ ? wire.unacknowledged_bytes_on(*link_) : wire.unacknowledged_bytes();
  const std::size_t awaiting = link_ ? kPacketsAwaitingAckOnOneLink : kPacketsAwaitingAck;
  const std::size_t under_way = awaiting * packet_bytes_ + kBytesOfStream * wire.side_streams();
  const std::size_t queued = held - std::min(held, under_way);
  const Time by_transport = now + speed_.transmission(queued);
  if (by_transport < free_at_) gained_ += std::exchange(free_at_, by_transport) - by_transport;
  if (free_at_ < now + lead) return now;
  if (now >= ask_again_at_) {
    // No event tells of an acknowledgement, so a port that keeps running dry is asked more often.
    const bool ran_dry = std::exchange(gained_, {}) > Lead::kUsual / 2;
    speed_factor_ =
        std::clamp(ran_dry ? speed_factor_ * 2 : speed_factor_ / 2, 1, kHighestSpeedFactor);
    ask_again_at_ = now + (free_at_ - now - lead + kBatch) / speed_factor_;
  }
  return ask_again_at_;
}

void Pacer::sent(std::size_t bytes, Time now) {
  packet_bytes_ = std::max(bytes, packet_bytes_ - packet_bytes_ / 8);
  free_at_ = std::max(free_at_, now) + speed_.transmission(bytes);
}

}  // namespace gridcast::fabric
