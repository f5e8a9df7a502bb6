// Times the data that comes over a real link for as long as the neighbour has a backlog on it. That
// data is as good as a packet train, and a train would first have to wait behind it.
//
// Only the sender knows what is waiting. So it sends a mark around the link at every tick, with the
// count of packets that it has given the link. If some of those have still not come when the next
// mark does, then the link had work all the time between the two.
#pragma once

#include "membership/prober.hpp"

namespace gridcast::membership {

class BacklogTimer {
 public:
  explicit BacklogTimer(Prober& prober) : prober_(prober) {}

  // Answers once, with Probe::backlog_rate or Probe::no_backlog.
  void on_mark(const fabric::Label& mark);

 private:
  void answer(Probe probe, const fabric::Label& label);

  Prober& prober_;
  std::optional<std::uint32_t> test_;  // The sender's number for it.
  bool answered_ = false;
  std::uint32_t sent_before_mark_ = 0;
  Time began_;
  std::uint64_t heard_before_ = 0;  // Bytes of data, over all four links.
};

}  // namespace gridcast::membership
