// Tells from one link's acknowledgements when the network held its bytes up.
//
// It compares samples of how much was handed over and how much was acknowledged, and so serves any
// transport. A link is *backed up* while its oldest unacknowledged byte is older than any delayed
// acknowledgement could make it. It is *stalled* while nothing at all is acknowledged. A link that
// only waits for others has nothing outstanding, and is neither.
#pragma once

#include <deque>

#include "engine/commands.hpp"
#include "transport/connection.hpp"

namespace gridcast::transport {

class DeliveryWatch {
 public:
  static constexpr Duration kPeriod = std::chrono::milliseconds(20);
  // Linux delays an acknowledgement by up to 40 ms.
  static constexpr Duration kOld = std::chrono::milliseconds(50);
  static constexpr Duration kShortestStall = std::chrono::milliseconds(100);

  void sample(Time now, const Delivery& delivery, std::size_t unacknowledged_bytes);
  // The next sample is of a new connection, whose counts start again.
  void reconnect();

  // Fills in the network's counters, and leaves the others.
  void read(Statistics::Link& link) const;
  // The latest few. The last may still be going on.
  const std::vector<engine::NodeCounters::Span>& stalls() const { return stalls_; }

 private:
  struct Mark {
    Time at;
    std::uint64_t handed_over = 0;
  };

  Statistics::Link totals_;
  std::vector<engine::NodeCounters::Span> stalls_;
  Delivery last_;
  std::deque<Mark> outstanding_;  // Samples whose bytes are not all acknowledged, oldest first.
  Time backed_up_until_;
  Time progress_at_;
};

}  // namespace gridcast::transport
