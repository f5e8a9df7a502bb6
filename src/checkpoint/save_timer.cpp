#include "checkpoint/save_timer.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::checkpoint {
namespace {

using Seconds = std::chrono::duration<double>;

// A job counts as on time if it is behind by no more than this share of its window.
constexpr int kWindowsToATolerance = 12;

// A young job is taken to lose a node every 15 minutes. No job is trusted for over an hour, since
// its ranks cannot count the losses of all of it, and a disk confirms a save only in later ones.
Seconds time_between_deaths(const SaveTimer::Reading& all) {
  using namespace std::chrono_literals;
  return std::min<Duration>((all.age + 15min) / (all.deaths + 1), 1h);
}

}  // namespace

SaveTimer::Reading SaveTimer::read(Time now, std::int64_t deaths, bool must_save,
                                   Duration spared) const {
  const bool has_made_most =
      timing_.most_timesteps != 0 && std::cmp_greater_equal(timesteps_, timing_.most_timesteps);
  return {.must_save = must_save || has_made_most ? 1 : 0,
          .timesteps = timesteps_,
          .deaths = deaths,
          .window = timing_.window.value_or(Duration()),
          .lag = due_ ? now - *due_ : Duration::min(),
          .greatest_lag = greatest_lag_,
          .since_save = since_save(now),
          .at_risk = std::max(since_save(now) - spared, Duration()),
          .age = now - born_at_.value_or(now),
          .cost = cost_};
}

bool SaveTimer::agree(const Reading& all, Time now) {
  window_ = all.window;
  is_starting_ = all.lag == Duration::min();
  lag_ = std::max(all.lag, Duration());
  greatest_lag_ = std::max(all.greatest_lag, lag_);
  has_new_deaths_ = all.deaths > std::exchange(deaths_, all.deaths);
  // Slack that was not used is gone.
  due_ = due_ ? *due_ + std::min(all.lag, Duration()) : now - lag_;
  if (!saved_at_) saved_at_ = now - all.since_save;
  if (!born_at_) born_at_ = now - all.age;
  return is_due(all);
}

bool SaveTimer::is_due(const Reading& all) {
  if (all.must_save != 0) return true;
  if (all.timesteps == 0) return false;
  const bool is_worth_slack = all.at_risk >= std::min(2 * all.cost, all.since_save);
  const bool has_slack = all.lag <= all.window / kWindowsToATolerance ||
                         (is_worth_slack && all.lag <= all.greatest_lag - all.cost * 3 / 2);
  return (all.window > Duration() && has_slack) ||
         Seconds(all.since_save).count() * Seconds(all.at_risk).count() >=
             2 * Seconds(all.cost).count() * time_between_deaths(all).count();
}

bool SaveTimer::is_catching_up() const {
  return has_clock() && lag_ > window_ / kWindowsToATolerance &&
         (has_new_deaths_ || lag_ < greatest_lag_);
}

void SaveTimer::note_timestep_begun() {
  ++timesteps_;
  is_starting_ = false;
  if (due_) *due_ += window_;
}

void SaveTimer::note_save(Duration cost, Time now) {
  cost_ = std::min(cost, std::exchange(last_cost_, cost));
  if (std::exchange(is_starting_, false)) due_ = now;
  greatest_lag_ = lag_ + cost_;
  saved_at_ = now;
  timesteps_ = 0;
}

// The time since the last save runs on. So a job whose deaths come sooner than its saves would,
// still gets to one.
void SaveTimer::note_going_back() {
  if (due_) *due_ -= window_ * timesteps_;
  timesteps_ = 0;
}

void SaveTimer::discount(Duration time) {
  if (due_) *due_ += time;
  if (saved_at_) *saved_at_ += time;
}

}  // namespace gridcast::checkpoint
