// A port sends one packet and receives one at a time, each at link bandwidth. A node has one for
// all its links, or one for each. Every link is a queue with a bandwidth and a latency. A packet
// leaves for the next process as soon as its transmission is scheduled, and bears the times at
// which it counts as arriving.
#pragma once

#include <boost/container/small_vector.hpp>

#include "fabric/port.hpp"
#include "fabric/receiving_port.hpp"

namespace gridcast::fabric {

class EmulatedPort final : public Port {
 public:
  EmulatedPort(NodeId self, LinkSpeed speed, std::size_t ports, LinkEnds& links);

  Time next_turn(Direction link, Time now) override;
  void on_data_withheld() override;
  LinkSet links_beside(Direction link) const override {
    return cards_.size() == 1 ? kAllLinks : only(link);
  }
  void send_data(Direction link, Packet&& packet, std::size_t bytes, Time now) override;
  void pass_data(Direction link, Packet&& packet, Time now) override;
  void send_control(Direction link, Packet&& packet, Duration patience, Time now) override;
  bool time_resent(Direction link, Packet& packet, Time now) override;

  void time_arrival(Direction from, Packet& packet, Time /*now*/) override {
    crossed_at_[index(from)] = packet.tail;
  }
  void take_in(Direction from, Packet&& packet) override {
    card(from).receiving.push(std::move(packet));
  }
  std::optional<Packet> next_data(Time now) override;
  std::span<const Packet> expected_data() const override;

  void drain(Time now) override;
  Time wake_at(Time now) const override;
  void merge_wake_ups() override { merges_wake_ups_ = true; }
  Time quiet_at() const override;
  void drop_data(Time now) override;
  void list_working_set(base::WorkingSet& set) const override;

  bool is_emulated() const override { return true; }
  const Statistics::Link& counters(Direction link) const override {
    return queues_[index(link)].counters();
  }
  LinkQueue::Work transmitted(Direction link) const override { return queues_[index(link)].work(); }
  Time crossed_at(Direction from) const override { return crossed_at_[index(from)]; }
  Duration time_lost() const override { return time_lost_ / cards_.size(); }
  void set_link_share(Direction link, double share_of_bandwidth) override;
  LinkQueue::Work sent() const override { return sent_; }
  void set_share(double of_bandwidth) override;

 private:
  struct Card {  // One port.
    explicit Card(LinkSpeed speed) : receiving(speed) {}

    bool was_full = false;  // When it was last asked.
    Transmitter sending;
    ReceivingPort receiving;
  };

  Card& card(Direction link) { return cards_[cards_.size() == 1 ? 0 : index(link)]; }
  std::size_t next_to_receive() const;
  bool loses(Direction link, const Packet& control, Time now) const;
  void drain(Direction link, Time now);
  Time wake_for_data() const;

  LinkSpeed speed_;
  LinkSpeed own_speed_ = speed_;  // Of the port, which a fault may have slowed.
  LinkQueue::Work sent_;
  LinkEnds& links_;
  NodeId self_;
  bool merges_wake_ups_ = false;
  Duration time_lost_{};
  boost::container::small_vector<Card, 1> cards_;
  std::array<Time, kDirections.size()> crossed_at_;
  std::array<LinkQueue, kDirections.size()> queues_;
};

}  // namespace gridcast::fabric
