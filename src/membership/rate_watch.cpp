#include "membership/rate_watch.hpp"

namespace gridcast::membership {

void RateWatch::on_heartbeat(Time now) {
  weigh(read_transmitter(), now);
  if (fault_ && !retest_ && now >= retest_at_) retest_.emplace(prober_, timeouts_, *fault_, now);
}

void RateWatch::on_tick(bool is_stalled, Time now) {
  weigh(read_transmitter(), now);
  losses_.on_tick(is_stalled);
  if (!retest_) return backlog_.on_tick(now);
  const Retest::Outcome outcome = retest_->on_tick(now);
  if (outcome == Retest::Outcome::failed) put_off_retest(now);
  if (outcome != Retest::Outcome::passed) return;
  share_ = Share::full;
  fault_.reset();
  retest_.reset();
}

// A link that plans hardly use has lost little time yet. But routes that leave other slow links
// would find it next, and so a fault of many links would take a map for every few of them.
void RateWatch::on_survey(Time now) {
  weigh(read_transmitter(), now);
  if (!latest_shortfall_) return;
  of_transmitter_ = {};
  weigh(std::exchange(latest_shortfall_, std::nullopt), now);
}

void RateWatch::on_pong(const Pong& pong, Time now) {
  if (pong.ping.way != Ping::Way::over) return weigh(backlog_.on_pong(pong, share_, now), now);
  if (retest_) retest_->on_pong(pong);
}

void RateWatch::on_loss(Loss loss, Time now) {
  cancel_tests();
  weigh(losses_.on_loss(loss, share_, now), now);
  if (fault_) put_off_retest(now);
}

void RateWatch::cancel_tests() {
  backlog_.cancel();
  retest_.reset();
}

std::optional<Evidence> RateWatch::read_transmitter() {
  const fabric::LinkQueue::Work& work = prober_.router().transmitted(prober_.link());
  const Duration busy = work.busy - transmitted_.busy;
  // Times are whole nanoseconds, so a few short packets on a fast link say too little.
  if (busy < std::chrono::microseconds(1)) return std::nullopt;
  const double full = prober_.router().speed().bytes_per_second;
  const double share = rate_of(work.bytes - std::exchange(transmitted_, work).bytes, busy) / full;
  latest_shortfall_.reset();
  if (of_transmitter_.has_begun() && share < kNearlyAll * fraction(share_))
    latest_shortfall_ = {Evidence::Cause::slowness, share, full, true};
  of_transmitter_.add(share, busy, share_);
  if (!of_transmitter_.is_worth_a_map()) return Evidence{Evidence::Cause::slowness, share, full};
  return Evidence{Evidence::Cause::slowness, std::exchange(of_transmitter_, {}).share(), full,
                  true};
}

void RateWatch::weigh(const std::optional<Evidence>& evidence, Time now) {
  if (!evidence) return;
  if (evidence->is_conclusive && step_below(evidence->share) < share_) {
    if (!fault_) penalty_.relapse(Timers::kMemory, now);
    fault_ = evidence;
    share_ = step_below(evidence->share);
    slowed_ = true;
    put_off_retest(now);
  } else if (fault_ && evidence->share < Retest::share_asked(*fault_)) {
    put_off_retest(now);
  }
}

// A neighbour's restart clears the back-off, but retests at every heartbeat would swamp a slow
// link.
void RateWatch::put_off_retest(Time now) {
  retest_.reset();
  retest_at_ = now + std::max(penalty_.wait(), Timers::kMemory);
}

LinkHealth RateWatch::health() const {
  if (!fault_) return LinkHealth::good;
  return fault_->cause == Evidence::Cause::losses ? LinkHealth::lossy : LinkHealth::slow;
}

}  // namespace gridcast::membership
