#include "membership/loss_gauge.hpp"

#include <utility>

namespace gridcast::membership {
namespace {

constexpr int kTooManyLosses = 3;
// Each costs a retransmission timeout of 200 ms or more, so these take a quarter of the link's
// time.
constexpr int kTooManyStalls = 6;
constexpr double kShareOfLossyLink = 0.9;
constexpr double kWeightOfHistory = 0.95;  // At each loss, so it spans about twenty.

}  // namespace

double LossGauge::Sample::share() const {
  return seconds > 0 ? (1 - lost_bytes / (sent_bytes + 1)) * working_seconds / seconds : 0;
}

void LossGauge::Sample::add(const Sample& newer) {
  for (double Sample::*field :
       {&Sample::sent_bytes, &Sample::lost_bytes, &Sample::working_seconds, &Sample::seconds})
    this->*field = kWeightOfHistory * this->*field + newer.*field;
}

std::optional<Evidence> LossGauge::on_loss(Loss loss, Share expected, Time now) {
  // Where links compete for a network or a slow port, any of them may stall, and so might a detour.
  const bool competes =
      prober_.shares_network() || prober_.ports() != std::pair(Share::full, Share::full);
  if (loss == Loss::replacement || (loss == Loss::stall && competes)) return std::nullopt;
  const fabric::Router& router = prober_.router();
  const std::uint64_t sent = router.counters(prober_.link()).data_bytes;
  std::erase_if(recent_, [&](const auto& old) { return now - old.first > Timeouts::kMemory; });
  // One reset may show as a closed connection and then as a gap, and its data is lost only once.
  if (loss == Loss::packets) {
    lost_bytes_ += std::min<std::uint64_t>(prober_.session().unacknowledged_data_bytes(),
                                           sent - sent_before_ - lost_bytes_);
  }
  if (!recent_.empty() && now - recent_.back().first < timeouts_.tick()) return std::nullopt;

  const Duration time = working_ + out_;
  const Sample sample{.sent_bytes = static_cast<double>(sent - std::exchange(sent_before_, sent)),
                      .lost_bytes = static_cast<double>(std::exchange(lost_bytes_, 0)),
                      .working_seconds = seconds(working_),
                      .seconds = seconds(time)};
  if (recent_.empty()) {
    shortfall_ = {};
  } else if (time > Duration()) {
    shortfall_.add(sample.share(), time, expected);
    history_.add(sample);
  }
  working_ = out_ = {};
  recent_.emplace_back(now, loss);
  const auto alike = std::ranges::count(recent_, loss, &std::pair<Time, Loss>::second);
  if (alike < (loss == Loss::stall ? kTooManyStalls : kTooManyLosses)) return std::nullopt;
  // Shares only go down, so the unluckiest few losses would set them, each with a map of its own.
  const double share = shortfall_.is_worth_a_map()
                           ? std::max(std::exchange(shortfall_, {}).share(), history_.share())
                           : kShareOfLossyLink;
  return Evidence{Evidence::Cause::losses, share, router.speed().bytes_per_second, true};
}

}  // namespace gridcast::membership
