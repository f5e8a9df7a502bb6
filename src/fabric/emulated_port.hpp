// The main job's machine: one send and one receive at a time, each at link bandwidth, and a queue
// with a bandwidth and a latency for each link. A packet leaves for the next process as soon as its
// transmission is scheduled, and bears the times at which it counts as arriving.
#pragma once

#include "fabric/port.hpp"
#include "fabric/receiving_port.hpp"

namespace gridcast::fabric {

class EmulatedPort final : public Port {
 public:
  EmulatedPort(NodeId self, LinkSpeed speed, LinkEnds& links);

  Time next_turn(Direction link, Time now) override;
  void on_data_withheld() override { was_full_ = false; }
  void send_data(Direction link, Packet&& packet, std::size_t bytes, Time now) override;
  void pass_data(Direction link, Packet&& packet, Time now) override;
  void send_control(Direction link, Packet&& packet, Duration patience, Time now) override;
  bool time_resent(Direction link, Packet& packet, Time now) override;

  void time_arrival(Direction from, Packet& packet, Time /*now*/) override {
    crossed_at_[index(from)] = packet.tail;
  }
  void take_in(Packet&& packet) override { receiving_.push(std::move(packet)); }
  std::optional<Packet> next_data(Time now) override { return receiving_.pop(now); }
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
  Duration time_lost() const override { return time_lost_; }
  void set_link_share(Direction link, double share_of_bandwidth) override;

 private:
  bool loses(Direction link, const Packet& control, Time now) const;
  void drain(Direction link, Time now);
  Time wake_for_data() const;

  LinkSpeed speed_;
  LinkEnds& links_;
  NodeId self_;
  bool merges_wake_ups_ = false;
  bool was_full_ = false;  // When it was last asked.
  Duration time_lost_{};
  Transmitter sending_;
  ReceivingPort receiving_;
  std::array<Time, kDirections.size()> crossed_at_;
  std::array<LinkQueue, kDirections.size()> queues_;
};

}  // namespace gridcast::fabric
