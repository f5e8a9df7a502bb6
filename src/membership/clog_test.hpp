// Tells whether a real link that has been found slow needs the suspicion timeout for its backlog.
//
// The rate that was found may be minutes old, since it only ever falls until a retest passes. So
// unless it has just been found, it only raises the suspicion. The answers to pings that leave from
// then on say what the link delivers now, and the backlog must be too long at that rate as well.
#pragma once

#include "membership/evidence.hpp"
#include "membership/prober.hpp"

namespace gridcast::membership {

class ClogTest {
 public:
  explicit ClogTest(const Timers& timeouts) : timeouts_(timeouts) {}

  // A measured rate may be a little under the true one.
  bool is_too_long(std::size_t backlog, double bytes_per_second) const {
    return kNearlyAll * rate_of(backlog, timeouts_.suspicion) > bytes_per_second;
  }

  // For answers that come while the backlog is too long at the rate that was found. Returns whether
  // it is so at the present rate too. Times are on the node's awake clock.
  bool on_pong(const Pong& pong, std::size_t backlog, Time now) {
    if (suspected_at_ == kNever) suspected_at_ = now;
    if (pong.ping.at < suspected_at_) return false;
    if (!first_) first_ = pong;
    const Duration time = pong.at - first_->at;
    if (time < Timers::kWorthAMap) return false;
    const double most_rate =
        rate_of(pong.bytes_over_link - first_->bytes_over_link + kSegment, time);
    if (time >= timeouts_.suspicion) first_ = pong;
    return is_too_long(backlog, most_rate);
  }

  // The backlog has shrunk, so the link may run out of work.
  void cancel() {
    suspected_at_ = kNever;
    first_.reset();
  }

 private:
  // So much may have all but arrived, and not be counted yet.
  static constexpr std::size_t kSegment = 1500;

  const Timers& timeouts_;
  Time suspected_at_ = kNever;
  std::optional<Pong> first_;  // The answer that the rate is measured from.
};

}  // namespace gridcast::membership
