#include "membership/loss_gauge.hpp"

#include <cmath>
#include <utility>

namespace gridcast::membership {
namespace {

constexpr int kTooManyLosses = 3;
// Each costs a retransmission timeout of 200 ms or more, so these take a quarter of the link's
// time.
constexpr int kTooManyStalls = 6;
constexpr double kShareOfLossyLink = 0.9;
// A loss takes the packets in flight with it, so a packet counts if so many get through in a row.
constexpr double kPacketsInFlight = 8;
// Shares only go down, so they must not be set by the unluckiest few losses.
constexpr double kWeightOfHistory = 0.95;  // At each loss, so it spans about twenty.
constexpr double kLeastLosses = 6;

}  // namespace

std::optional<Evidence> LossGauge::on_loss(Loss loss, Share expected, Time now) {
  // Where links compete for a network or a slow port, any of them may stall, and so might a detour.
  const bool competes =
      prober_.shares_network() || prober_.ports() != std::pair(Share::full, Share::full);
  if (loss == Loss::replacement || (loss == Loss::stall && competes)) return std::nullopt;
  std::erase_if(recent_, [&](const auto& old) { return now - old.first > Timers::kMemory; });
  count_loss();
  if (recent_.empty()) history_ = {};
  // One reset may show as a closed connection and then as a gap.
  if (!recent_.empty() && now - recent_.back().first < timeouts_.tick()) return std::nullopt;
  recent_.emplace_back(now, loss);

  const auto alike = std::ranges::count(recent_, loss, &std::pair<Time, Loss>::second);
  if (alike < (loss == Loss::stall ? kTooManyStalls : kTooManyLosses)) return std::nullopt;
  const double full_rate = prober_.router().speed().bytes_per_second;
  const bool is_worse = history_.losses >= kLeastLosses && history_.cost >= Timers::kWorthAMap &&
                        share() < kNearlyAll * fraction(expected);
  if (is_worse) history_.cost = {};
  return Evidence{Evidence::Cause::losses, is_worse ? share() : kShareOfLossyLink, full_rate, true};
}

void LossGauge::on_tick(bool is_stalled) {
  ++(is_stalled ? history_.stalled_ticks : history_.other_ticks);
  if (is_stalled) history_.cost += timeouts_.tick();
}

void LossGauge::count_loss() {
  const fabric::LinkSession& session = prober_.session();
  const std::uint32_t delivered = session.acknowledged() + session.received();
  if (delivered == delivered_) return;
  // A new session counts from 0.
  history_.delivered += std::min(delivered, delivered - std::exchange(delivered_, delivered));
  if (session.unacknowledged_data_bytes() == 0) return;
  history_ = {kWeightOfHistory * history_.losses + 1, kWeightOfHistory * history_.delivered,
              kWeightOfHistory * history_.stalled_ticks, kWeightOfHistory * history_.other_ticks,
              history_.cost + prober_.router().transmission(session.unacknowledged_data_bytes())};
}

double LossGauge::share() const {
  const auto [losses, delivered, stalled_ticks, other_ticks, cost] = history_;
  return std::pow(delivered / (delivered + losses), kPacketsInFlight) *
         (1 - stalled_ticks / (stalled_ticks + other_ticks + 1));
}

}  // namespace gridcast::membership
