// With emulation off, a packet goes to the wire at once, and has arrived when it is read. All that
// is left to do is to keep the queues that cannot be seen short, and to watch what they hold.
#pragma once

#include "fabric/pacer.hpp"
#include "fabric/port.hpp"
#include "grid/forwarding.hpp"

namespace gridcast::fabric {

class RealPort final : public Port {
 public:
  RealPort(LinkSpeed setting, Forwarding forwarding, LinkEnds& links);

  Time next_turn(Direction link, Time now) override;
  LinkSet links_beside(Direction link) const override {
    return pacers_.size() == 1 ? kAllLinks : only(link);
  }
  void send_data(Direction link, Packet&& packet, std::size_t bytes, Time now) override;
  void pass_data(Direction link, Packet&& packet, Time now) override;
  void send_control(Direction link, Packet&& packet, Duration patience, Time now) override;
  // If data did not make room for it, the port's queue would grow, and the link would be blamed.
  void on_own_padding(Direction link, std::size_t bytes, Time now) override {
    pacer(link).sent(bytes, now);
  }

  void time_arrival(Direction /*from*/, Packet& packet, Time now) override {
    packet.head = packet.tail = now;
  }
  void take_in(Direction /*from*/, Packet&& packet) override {
    arrived_.push_back(std::move(packet));
  }
  std::optional<Packet> next_data(Time now) override;

  Time wake_at(Time now) const override { return arrived_.empty() ? kNever : now; }
  void drop_data(Time /*now*/) override { arrived_.clear(); }
  void list_working_set(base::WorkingSet& set) const override { set.add(*this); }

  bool is_emulated() const override { return false; }
  const Statistics::Link& counters(Direction link) const override {
    return marks_[index(link)].counters;
  }
  std::size_t bytes_out_of_sight() const override { return links_.wire().unacknowledged_bytes(); }
  bool holds_padding(Direction link) const override;
  bool is_backed_up(Direction link, Time now) override;
  Duration time_until_received(std::size_t bytes) const override {
    return pacers_.front().speed().transmission(bytes);
  }
  void set_real_rate(double bytes_per_second, bool is_borne_out) override {
    lead_.set_rate_is_sure(is_borne_out);
    for (Pacer& pacer : pacers_) pacer.set_rate(bytes_per_second);
  }

 private:
  // Bytes are counted as LinkEnds::bytes_given() does.
  struct Marks {
    Statistics::Link counters;
    std::uint64_t last_padding_byte = 0;  // Or 0.
    std::uint64_t timed_byte = 0;         // Its wait is being timed.
    Time timed_since;
  };

  Pacer& pacer(Direction link) { return pacers_[pacers_.size() == 1 ? 0 : index(link)]; }
  bool holds_too_much(Direction link, Time now) const;
  bool still_holds(Direction link, std::uint64_t byte) const;

  LinkSpeed setting_;
  Forwarding forwarding_;
  LinkEnds& links_;
  std::vector<Pacer> pacers_;  // One for each port.
  Lead lead_;
  base::Fifo<Packet> arrived_;
  std::array<Marks, kDirections.size()> marks_;
};

}  // namespace gridcast::fabric
