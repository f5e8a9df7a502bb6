// Decides what share of its rate a link has, in the direction away from this node.
//
//            conclusive evidence                      the back-off passes with no evidence of
//     full ------------------------> reduced --------------------------------------> retest
//       ^                            ^  |  ^                the fault                 |  |
//       |        worse evidence      +--+  +------------------ failed ----------------+  |
//       +------------------------------------------------------ passed -----------------+
//
// Three detectors give evidence, and each has something to go by only on some links:
//
//   the transmitter   Its bytes and its busy time, where the link's queue is in this node.
//   BacklogTest       The job's own backlog, where that waits out of sight.
//   LossGauge         Resets, damaged packets and stalls.
//
// A share goes down only when the link has lost as much time as a map costs, or when its
// transmitter is short of it and a map is being made anyway. It goes up only to full, and after a
// growing back-off. So noise, and a rate that flutters, make few maps.
#pragma once

#include "membership/backlog_test.hpp"
#include "membership/loss_gauge.hpp"
#include "membership/penalty.hpp"
#include "membership/retest.hpp"

namespace gridcast::membership {

class RateWatch {
 public:
  RateWatch(Prober& prober, const Timers& timeouts, PortWatch& port, Penalty& penalty)
      : prober_(prober),
        timeouts_(timeouts),
        penalty_(penalty),
        backlog_(prober, port),
        losses_(prober, timeouts) {}

  // While the link is up. Times are on the node's awake clock.
  void on_heartbeat(Time now);
  void on_tick(bool is_stalled, Time now);
  // A map is being made anyway.
  void on_survey(Time now);
  void on_pong(const Pong& pong, Time now);
  void on_loss(Loss loss, Time now);
  bool needs_ticks() const { return retest_.has_value(); }

  void cancel_tests();
  void forget_losses() { losses_.forget(); }
  // Whether the share has been lowered since this was last asked.
  bool take_slowed() { return std::exchange(slowed_, false); }

  Share share() const { return share_; }
  LinkHealth health() const;
  double bytes_per_second() const { return fault_ ? fault_->share * fault_->full_rate : 0; }

 private:
  std::optional<Evidence> read_transmitter();
  void weigh(const std::optional<Evidence>& evidence, Time now);
  void put_off_retest(Time now);

  Prober& prober_;
  const Timers& timeouts_;
  Penalty& penalty_;

  Share share_ = Share::full;
  std::optional<Evidence> fault_;  // What reduced it.
  Time retest_at_;
  std::optional<Retest> retest_;
  bool slowed_ = false;

  fabric::LinkQueue::Work transmitted_;
  Shortfall of_transmitter_;
  std::optional<Evidence> latest_shortfall_;  // If its last reading was short, and not the first.
  BacklogTest backlog_;
  LossGauge losses_;
};

}  // namespace gridcast::membership
