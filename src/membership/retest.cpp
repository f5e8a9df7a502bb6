#include "membership/retest.hpp"

#include <utility>

namespace gridcast::membership {
namespace {

// Enough packets that a link which damages one in 100 is all but sure to damage one of them, and
// enough bytes to outlast a token bucket's burst.
constexpr double kLeastPackets = 512;
constexpr double kLeastBytes = 256 << 10;
constexpr double kMostShareIfLossy = 0.2;

}  // namespace

// A lossy link has only to lose nothing.
double Retest::share_asked(const Evidence& fault) {
  if (fault.cause == Evidence::Cause::slowness) return share_to_show(step_below(fault.share));
  return std::min(kMostShareIfLossy, kLeastBytes / seconds(Timers::kRetest) / fault.full_rate);
}

Retest::Retest(Prober& prober, const Timers& timeouts, const Evidence& fault, Time now)
    : prober_(prober),
      timeouts_(timeouts),
      cause_(fault.cause),
      rate_(share_asked(fault) * fault.full_rate),
      ends_at_(now + std::max(Timers::kRetest, LinkSpeed{rate_}.transmission(
                                                   static_cast<std::size_t>(kLeastBytes)))),
      ticked_at_(now),
      answered_(now),
      data_bytes_(data_bytes()) {}

// The job's data counts toward a rate, but a lossy link must be given enough packets.
std::uint64_t Retest::data_bytes() const {
  return cause_ == Evidence::Cause::losses ? 0
                                           : prober_.router().counters(prober_.link()).data_bytes;
}

Retest::Outcome Retest::on_tick(Time now) {
  if (answered_ >= ends_at_) return Outcome::passed;
  const Duration patience = timeouts_.late_answer() + 2 * prober_.router().speed().latency;
  if (ticked_at_ - answered_ > patience) return Outcome::failed;
  prober_.ping_over(now, {});
  const Duration time = std::min(now - std::exchange(ticked_at_, now), 2 * timeouts_.tick());
  const std::uint64_t data = data_bytes();
  bytes_due_ +=
      rate_ * seconds(time) - static_cast<double>(data - std::exchange(data_bytes_, data));
  const double each = std::max(kLeastBytes, rate_ * seconds(Timers::kRetest)) / kLeastPackets;
  bytes_due_ -= send_padding(prober_.router(), Route(prober_.link()), bytes_due_, each);
  return Outcome::running;
}

}  // namespace gridcast::membership
