#include "membership/intake_test.hpp"

#include <utility>

namespace gridcast::membership {

std::optional<IntakeTest::Result> IntakeTest::on_heartbeat(const Beat& beat, Time now) {
  constexpr int kLoadedBeats = 3;
  if (state_ != State::loaded) {
    if (now >= rests_until_) state_ = suspects(beat) ? State::loaded : State::watching;
    return std::nullopt;
  }
  loaded_rates_ += beat.rate;
  if (++loaded_beats_ < kLoadedBeats) return std::nullopt;

  const double loaded = std::exchange(loaded_rates_, 0) / std::exchange(loaded_beats_, 0);
  const bool had_room = loaded >= kClearRise * usual_rate_;
  const bool fails = !had_room && beat.is_pressed && loaded < kSlow * beat.expected_rate;
  const bool failed_lately =
      std::exchange(failed_last_time_, fails) && now < rests_until_ + Timeouts::kMemory;
  state_ = State::resting;
  rests_until_ = now + (fails ? Timeouts::kMemory / 2 : Timeouts::kMemory);
  return Result{had_room ? beat.rate : loaded, fails && failed_lately};
}

bool IntakeTest::suspects(const Beat& beat) {
  shortfall_.add(beat.rate / beat.expected_rate, beat.time, Share::full);
  if (!beat.is_pressed) shortfall_ = {};
  if (!shortfall_.is_worth_a_map()) return false;
  usual_rate_ = std::exchange(shortfall_, {}).share() * beat.expected_rate;
  return usual_rate_ < kSlow * beat.expected_rate;
}

}  // namespace gridcast::membership
