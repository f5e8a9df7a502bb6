#include "engine/straggler_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace gridcast::engine {
namespace {

using membership::Waiting;
using namespace std::chrono_literals;

constexpr double kMemory = 8;  // In seconds. So one pause within the suspicion timeout is forgiven.
constexpr double kLeastObserved = 4;
constexpr Duration kBetweenWords = 1s;
constexpr Duration kBetweenWarnings = 10min;
constexpr std::uint8_t kSlowPercent = 50;

double seconds(std::chrono::duration<double> time) { return time.count(); }

// What half of the peers reach.
template <class Order>
Waiting middle(std::vector<Waiting> peers, Order order) {
  std::ranges::sort(peers, order);
  return peers[(peers.size() - 1) / 2];
}

}  // namespace

std::optional<Waiting> StragglerWatch::sample(const Sample& sample, Time now) {
  const Duration passed = now - std::exchange(sampled_at_, now);
  const Duration stalled = std::min(std::exchange(stalled_, {}), passed);
  if (!sample.map.holders().home_held_by(config_.node)) return std::nullopt;
  if (habits_.empty()) {
    habits_.resize(config_.ranks_per_node);
    return std::nullopt;
  }
  const bool has_failed = std::exchange(failures_, sample.failures) != sample.failures;
  // A program may take any time to set itself up before its first call.
  const double weight = sample.successes == 0 ? 0 : seconds(std::min<Duration>(passed, 1s));
  // Members may have changed, and a newcomer is not to blame for the waits before it came.
  const double kept = has_failed ? 0 : 1 - weight / kMemory;
  observed_ = kept * observed_ + weight;
  const double stalls = weight * seconds(stalled) / seconds(passed);
  stalls_ = kept * stalls_ + stalls;
  stalled_since_save_ = std::min(stalled_since_save_ + stalled, sample.since_save);
  for (Slot slot = 0; slot < habits_.size(); ++slot) {
    Habit& habit = habits_[slot];
    const Doing doing = sample.doing(slot);
    const bool is_away = doing == Doing::computing;
    const double away = is_away ? weight : stalls;
    habit.away = kept * habit.away + away;
    habit.away_since_judged += away;
    habit.is_leaving = doing == Doing::leaving;
  }
  if (now - judged_at_ < kBetweenWords) return std::nullopt;
  judged_at_ = now;
  judge(sample, now);
  for (Habit& habit : habits_) habit.away_since_judged = 0;
  return own_word(std::nullopt);
}

std::optional<Waiting> StragglerWatch::own_word(std::optional<Slot> but) const {
  Waiting word{.percent_away = 100};
  for (Slot slot = 0; slot < habits_.size(); ++slot) {
    const Habit& habit = habits_[slot];
    if (slot == but || habit.is_leaving) continue;
    if (observed_ >= kLeastObserved) {
      word.percent_away = std::min(
          word.percent_away, static_cast<std::uint8_t>(std::lround(100 * habit.away / observed_)));
    }
  }
  const Timeouts& timeouts = config_.timeouts;
  const double least_lost = std::min(kSlowPercent / 100.0, 1 - timeouts.retire_below);
  const bool may_blame = word.percent_away <= 100 * (1 - least_lost);
  return may_blame ? std::optional(word) : std::nullopt;
}

void StragglerWatch::judge(const Sample& sample, Time now) {
  constexpr Waiting kBusy{.percent_away = 100};
  std::vector<Waiting> neighbours;
  for (const Direction side : kDirections) {
    const std::optional<NodeId> node = sample.map.across(config_.node, side);
    if (!node || !sample.map.holders().home_held_by(*node)) continue;
    const std::optional<Heard>& heard = heard_[index(side)];
    neighbours.push_back(heard && now - heard->at < 3 * kBetweenWords ? heard->word : kBusy);
  }
  const RankTable ranks = config_.ranks_on(sample.map);
  slowest_.reset();
  for (Slot slot = 0; slot < habits_.size(); ++slot) {
    std::vector<Waiting> peers = neighbours;
    if (habits_.size() > 1) peers.push_back(own_word(slot).value_or(kBusy));
    if (peers.empty() || habits_[slot].is_leaving) continue;
    const Rank rank = ranks.rank_of({config_.node, slot}).value();
    if (observed_ < kLeastObserved) continue;
    const auto by_away = [](auto& one, auto& other) {
      return one.percent_away < other.percent_away;
    };
    const long lost =
        std::lround(100 * habits_[slot].away / observed_) - middle(peers, by_away).percent_away;
    if (lost <= (slowest_ ? slowest_->percent_lost : 0)) continue;
    slowest_ = {rank, static_cast<std::uint8_t>(lost)};
    is_still_slow_ = 100 * habits_[slot].away_since_judged >= kSlowPercent * seconds(kBetweenWords);
  }
  const std::optional<SlowRank> slow = slow_rank();
  if (!slow || (warned_at_ && now - *warned_at_ < kBetweenWarnings)) return;
  warned_at_ = now;
  host_.observe({EventKind::slow_rank, sample.epoch, static_cast<std::uint64_t>(slow->rank),
                 slow->percent_lost});
  host_.warn(
      fmt::format("rank {} is slow or hung: the others have lately waited for it {}% of the time",
                  slow->rank, slow->percent_lost));
}

double StragglerWatch::speed_by_stalls() const {
  return std::max(speed(), 1 - stalls_ / std::max(observed_, kLeastObserved));
}

std::optional<SlowRank> StragglerWatch::slow_rank() const {
  return slowest_ && is_still_slow_ && slowest_->percent_lost >= kSlowPercent ? slowest_
                                                                              : std::nullopt;
}

}  // namespace gridcast::engine
