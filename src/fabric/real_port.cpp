#include "fabric/real_port.hpp"

namespace gridcast::fabric {
namespace {

// At the full rate. A slow link is measured by its backlog, which must then outlast a tick (see
// membership::BacklogTest).
constexpr double kMostSecondsOnLink = 0.03;
// Plans for a guessed rate have the windows of a fast link, and this one may be far slower.
constexpr double kMostSecondsAtGuessedRate = 0.005;

}  // namespace

RealPort::RealPort(LinkSpeed setting, Forwarding forwarding, LinkEnds& links)
    : setting_(setting), forwarding_(forwarding), links_(links) {
  if (forwarding == Forwarding::links) {
    for (const Direction link : kDirections) pacers_.emplace_back(setting, link);
  } else {
    pacers_.emplace_back(setting);
  }
}

Time RealPort::next_turn(Direction link, Time now) {
  if (holds_too_much(link, now)) return pacer(link).put_off(now, lead_);
  // A real machine with routers has a card for each link, and so no one queue to keep short.
  return forwarding_ == Forwarding::router ? now : pacer(link).next_turn(now, links_.wire(), lead_);
}

// Windows are sized by the `bandwidth` setting, so one that is too high makes them too long. A link
// that then turns slow would hold a whole window, and the next map would wait behind it.
bool RealPort::holds_too_much(Direction link, Time now) const {
  const double rate = pacers_.front().speed().bytes_per_second;
  const bool is_slow = rate < setting_.bytes_per_second;
  if (!is_slow && !setting_.is_guess) return false;
  const double at_guess =
      std::max(std::max(rate, links_.wire().measured_rate()) * kMostSecondsAtGuessedRate,
               rate * std::chrono::duration<double>(lead_.at(now)).count());
  const auto most = Pacer::kBytesOfStream * links_.wire().side_streams() +
                    static_cast<std::size_t>(is_slow ? rate * kMostSecondsOnLink : at_guess);
  // The session hears of acknowledgements late, but costs no system call.
  return links_.session(link).unacknowledged_data_bytes() > most &&
         links_.wire().unacknowledged_bytes_on(link) > most;
}

void RealPort::send_data(Direction link, Packet&& packet, std::size_t bytes, Time now) {
  packet.head = packet.tail = now;
  pacer(link).sent(bytes, now);
  lead_.on_packet(packet.label, true, now);
  pass_data(link, std::move(packet), now);
}

void RealPort::pass_data(Direction link, Packet&& packet, Time /*now*/) {
  Statistics::Link& counters = marks_[index(link)].counters;
  counters.data_bytes += wire_size(packet);
  counters.max_flows = 1;
  links_.transmit(link, std::move(packet));
}

void RealPort::send_control(Direction link, Packet&& packet, Duration patience, Time now) {
  if (packet.kind == Kind::control) lead_.on_packet(packet.label, false, now);
  if (packet.kind == Kind::padding)
    marks_[index(link)].last_padding_byte = links_.bytes_given(link) + wire_size(packet);
  links_.transmit(link, std::move(packet), patience);
}

std::optional<Packet> RealPort::next_data(Time /*now*/) {
  if (arrived_.empty()) return std::nullopt;
  return arrived_.pop_front();
}

bool RealPort::still_holds(Direction link, std::uint64_t byte) const {
  return links_.bytes_given(link) - byte < links_.wire().unacknowledged_bytes_on(link);
}

bool RealPort::holds_padding(Direction link) const {
  const std::uint64_t last = marks_[index(link)].last_padding_byte;
  return last > 0 && still_holds(link, last);
}

bool RealPort::is_backed_up(Direction link, Time now) {
  Marks& marks = marks_[index(link)];
  if (!still_holds(link, marks.timed_byte)) {
    marks.timed_byte = links_.bytes_given(link);
    marks.timed_since = now;
  }
  return now - marks.timed_since > std::chrono::seconds(1);
}

}  // namespace gridcast::fabric
