// Tells whether a network card is full, or only waits for links or neighbours that are slow.
//
//                  pressed, and far under its rate
//                  for as long as a map costs               three heartbeats
//     watching ------------------------------------> loaded ----------------> resting
//         ^                                                                      |
//         +----------------------------------------------------------------------+
//
// While it is loaded, the test's owner sends padding out and back. If only links or neighbours are
// slow, the card then takes in more than before. The test goes by intake because that is counted on
// the spot, where acknowledgements come in lumps, and late if the card is slow. A host that is
// short of CPU for a moment looks like a slow card, so the card must fail twice.
//
// The intake also rises and falls with the job's own data. So an owner that can time its padding
// (see PortLoad) says itself when the test is over, and whether the card was full.
#pragma once

#include <optional>

#include "membership/evidence.hpp"

namespace gridcast::membership {

class IntakeTest {
 public:
  // A busy host also holds a card back, so only one that is well under its rate is suspected.
  static constexpr double kSlow = 0.6;

  // What the card did since the last heartbeat. All rates are in bytes a second.
  struct Beat {
    double rate = 0;
    double expected_rate = 0;
    bool is_pressed = false;  // Bytes are waiting, and the card is not stalled.
    Duration time{};
  };
  struct Load {
    enum class State : std::uint8_t { growing, had_room, full };
    State state{};
    double rate = 0;
  };
  struct Result {
    double rate = 0;  // That the card was brought to.
    bool is_slow = false;
  };

  // There is a result at the end of each test.
  std::optional<Result> on_heartbeat(const Beat& beat, Time now, std::optional<Load> load = {});
  void forget_failure() { failed_with_.reset(); }
  bool wants_padding() const { return state_ == State::loaded; }
  double usual_rate() const { return usual_rate_; }  // Before any padding.

 private:
  enum class State : std::uint8_t { watching, loaded, resting };

  bool suspects(const Beat& beat);
  Load judge_by_intake(const Beat& beat);

  State state_ = State::watching;
  Shortfall shortfall_;
  double usual_rate_ = 0;
  int loaded_beats_ = 0;
  double loaded_rates_ = 0;  // Their sum.
  Time rests_until_;
  std::optional<double> failed_with_;  // The rate in a failed test that awaits its second.
};

}  // namespace gridcast::membership
