// Finds out whether a link that has lost some of its share can carry more again.
//
// Padding tops the link's data up to a little more than its share, with a ping at every tick. If
// the pings begin to wait, the test fails at once. So it never queues more than a few ticks' worth,
// however slow the link is.
#pragma once

#include "membership/evidence.hpp"
#include "membership/prober.hpp"

namespace gridcast::membership {

class Retest {
 public:
  enum class Outcome : std::uint8_t { running, passed, failed };

  // The share that a link with this fault is asked to carry.
  static double share_asked(const Evidence& fault);

  // Times are on the node's awake clock.
  Retest(Prober& prober, const Timers& timeouts, const Evidence& fault, Time now);
  Outcome on_tick(Time now);
  void on_pong(const Pong& pong) { answered_ = std::max(answered_, pong.ping.at); }

 private:
  std::uint64_t data_bytes() const;

  Prober& prober_;
  const Timers& timeouts_;
  Evidence::Cause cause_;
  double rate_;
  Time ends_at_;
  Time ticked_at_;
  Time answered_;  // When the latest ping to be answered was sent.
  std::uint64_t data_bytes_;
  double bytes_due_ = 0;
};

}  // namespace gridcast::membership
