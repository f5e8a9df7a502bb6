#include "membership/intake_test.hpp"

#include <utility>

namespace gridcast::membership {

std::optional<IntakeTest::Result> IntakeTest::on_heartbeat(const Beat& beat, Time now) {
  constexpr int kLoadedBeats = 3;
  if (state_ != State::loaded) {
    // A slow card may be pressed in only one phase of a timestep, so the second test does not wait
    // for that. One that goes by the intake alone must, since it needs the usual rate.
    const bool confirms = failed_with_ && beat.keeps_up_with_padding.has_value();
    if (now >= rests_until_) state_ = confirms || suspects(beat) ? State::loaded : State::watching;
    return std::nullopt;
  }
  loaded_rates_ += beat.rate;
  const bool is_near_rate = beat.rate >= kSlow * beat.expected_rate;
  const bool takes_more = beat.keeps_up_with_padding.value_or(false) && !is_near_rate;
  if (++loaded_beats_ < (takes_more ? 2 * kLoadedBeats : kLoadedBeats)) return std::nullopt;

  const double loaded = std::exchange(loaded_rates_, 0) / std::exchange(loaded_beats_, 0);
  const bool had_room = beat.keeps_up_with_padding ? *beat.keeps_up_with_padding || is_near_rate
                                                   : loaded >= kClearRise * usual_rate_;
  const bool fails = !had_room && beat.is_pressed && loaded < kSlow * beat.expected_rate;
  const std::optional<double> before = std::exchange(failed_with_, std::nullopt);
  const bool is_slow = fails && before && now < rests_until_ + Timeouts::kMemory;
  state_ = State::resting;
  rests_until_ = now + (fails ? Timeouts::kMemory / 2 : Timeouts::kMemory);
  if (is_slow) return Result{(loaded + *before) / 2, true};
  if (fails) failed_with_ = loaded;
  return Result{had_room ? beat.rate : loaded, false};
}

bool IntakeTest::suspects(const Beat& beat) {
  shortfall_.add(beat.rate / beat.expected_rate, beat.time, Share::full);
  if (!beat.is_pressed) shortfall_ = {};
  if (!shortfall_.is_worth_a_map()) return false;
  usual_rate_ = std::exchange(shortfall_, {}).share() * beat.expected_rate;
  return usual_rate_ < kSlow * beat.expected_rate;
}

}  // namespace gridcast::membership
