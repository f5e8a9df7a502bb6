// The half of a port that takes data in: one packet at a time, at link bandwidth.
#pragma once

#include <optional>

#include "base/fifo.hpp"
#include "fabric/packet.hpp"

namespace gridcast::fabric {

class ReceivingPort {
 public:
  explicit ReceivingPort(LinkSpeed speed) : speed_(speed) {}

  void set_speed(LinkSpeed speed) { speed_ = speed; }
  void push(Packet&& packet);
  // The next packet that has wholly arrived.
  std::optional<Packet> pop(Time now);
  Time wake_at() const;
  void drop_all() { waiting_.clear(); }
  const base::Fifo<Packet>& waiting() const { return waiting_; }
  void list_working_set(base::WorkingSet& set) const;

 private:
  std::size_t next_in_turn() const;

  LinkSpeed speed_;
  base::Fifo<Packet> waiting_;  // By the arrival of their heads.
  Time free_at_;
  NodeId served_{};  // The sender of the last packet.
};

}  // namespace gridcast::fabric
