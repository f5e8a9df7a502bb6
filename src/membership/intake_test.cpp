#include "membership/intake_test.hpp"

#include <utility>

namespace gridcast::membership {

std::optional<IntakeTest::Result> IntakeTest::on_heartbeat(const Beat& beat, Time now,
                                                           std::optional<Load> load) {
  // A slow card may be pressed in only one phase of a timestep, so the second test does not wait
  // for that. One that goes by the intake alone must, since it needs the usual rate.
  const bool confirms = failed_with_ && load.has_value();
  if (state_ != State::loaded) {
    if (now >= rests_until_) state_ = confirms || suspects(beat) ? State::loaded : State::watching;
    return std::nullopt;
  }
  const auto [state, loaded] = load ? *load : judge_by_intake(beat);
  if (state == Load::State::growing) return std::nullopt;

  const bool fails = state == Load::State::full && (load || beat.is_pressed) &&
                     loaded < kSlow * beat.expected_rate;
  const std::optional<double> before = std::exchange(failed_with_, std::nullopt);
  const bool is_slow = fails && before && (confirms || now < rests_until_ + Timers::kMemory);
  // A timed load takes seconds by itself.
  const Duration between_tests = Timers::kMemory / (load ? 5 : 2);
  state_ = State::resting;
  rests_until_ = now + (fails ? between_tests : Timers::kMemory);
  if (is_slow) return Result{(loaded + *before) / 2, true};
  if (fails) failed_with_ = loaded;
  return Result{loaded, false};
}

IntakeTest::Load IntakeTest::judge_by_intake(const Beat& beat) {
  constexpr int kLoadedBeats = 3;
  loaded_rates_ += beat.rate;
  if (++loaded_beats_ < kLoadedBeats) return {};
  const double loaded = std::exchange(loaded_rates_, 0) / std::exchange(loaded_beats_, 0);
  if (loaded >= kClearRise * usual_rate_) return {Load::State::had_room, beat.rate};
  return {Load::State::full, loaded};
}

bool IntakeTest::suspects(const Beat& beat) {
  shortfall_.add(beat.rate / beat.expected_rate, beat.time, Share::full);
  if (!beat.is_pressed) shortfall_ = {};
  if (!shortfall_.is_worth_a_map()) return false;
  usual_rate_ = std::exchange(shortfall_, {}).share() * beat.expected_rate;
  return usual_rate_ < kSlow * beat.expected_rate;
}

}  // namespace gridcast::membership
