// One direction of one link: its queue, its clock and its conflict counters.
#pragma once

#include <optional>
#include <vector>

#include "base/fifo.hpp"
#include "fabric/packet.hpp"
#include "fabric/transmitter.hpp"

namespace gridcast::fabric {

// A packet comes in with the times at which its head and tail reach the link, and goes out with the
// times at which they reach the far end. The queue holds at most its senders' credit: when it backs
// up, no credit returns, and that stops them.
class LinkQueue {
 public:
  // What the transmitter has sent in both lanes, and how long that kept it busy.
  struct Work {
    std::uint64_t bytes = 0;
    Duration busy{};
  };

  explicit LinkQueue(LinkSpeed speed = {}) : speed_(speed) {}

  void set_speed(LinkSpeed speed) { speed_ = speed; }
  // Times a packet that need not wait, as pushing and popping it would. Otherwise false.
  bool pass_if_free(Packet& packet, Time now);
  void push_data(Packet&& packet, Time now);
  // The next packet whose turn has come. Senders take turns, packet by packet.
  std::optional<Packet> pop_data(Time now);
  // Control packets have their own lane, and wait only for each other.
  void time_control(Packet& packet, Time now);
  // It must keep its place among the link's numbered packets, so it cannot queue.
  void time_resent_data(Packet& packet) { data_.occupy_until(transmit(packet, data_.free_at())); }
  // Of a link that is too slow even for heartbeats and pings, whose lane would grow without end.
  // It holds a second's worth, and the link loses what does not fit.
  bool is_control_lane_full(const Packet& packet, Time now) const;
  bool is_slower_than(const LinkSpeed& speed) const {
    return speed_.bytes_per_second < speed.bytes_per_second;
  }
  // What is already on the link may go on for a second. A link that crawls would otherwise hold up
  // the recovery that is to leave it out, for the sake of packets that nobody will take.
  void drop_data(Time now);

  bool holds_data() const { return waiting_ > 0; }
  bool holds_data_from(NodeId port) const;
  Time wake_at() const { return waiting_ == 0 ? kNever : data_.needs_more_at(); }
  // A call that fails gives its buffers back, whatever still waits here.
  void own_payloads();
  Time quiet_at() const { return waiting_ == 0 ? data_.free_at() : kNever; }
  const Statistics::Link& counters() const { return counters_; }
  const Work& work() const { return work_; }
  void list_working_set(base::WorkingSet& set) const;

 private:
  struct Waiting {
    Packet packet;
    Time since;
  };
  struct Flow {
    NodeId port{};
    base::Fifo<Waiting> waiting;
    Time leaves_at;  // When its last transmitted packet is off the link.
  };

  std::size_t admit(const Packet& packet);  // Returns its flow.
  void time_data(Flow& flow, Packet& packet, bool has_waited, Time now);
  void count_conflict(const Packet& packet);
  void break_off_dropped_data();
  Time transmit(Packet& packet, Time earliest);

  LinkSpeed speed_;
  std::vector<Flow> flows_;  // Every port that has ever used this link.
  std::size_t turn_ = 0;
  std::size_t waiting_ = 0;
  Transmitter data_;
  Time dropped_data_ends_ = kNever;  // At the latest. Until there is new data.
  Time control_free_at_;
  Statistics::Link counters_;
  Work work_;
};

}  // namespace gridcast::fabric
