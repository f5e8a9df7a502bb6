// Keeps a link that fails again and again from holding a recovery up for ever.
//
// A wave waits on every link that is up, and begins again when one changes. So links or nodes that
// fail in turn would leave no wave the time to end, however healthy the rest were.
//
//   free ---- it falls again ----> held      It stays down.
//     |                             |
//     +-- a survey stalls without the neighbour --> needed    It comes up whenever it can.
//                                                    |    ^
//        the neighbour falls silent for the timeout, |    | a survey finds no majority
//        or its process ends                         v    |
//                                                    barred    It stays down, and counts as silent.
//
// So a link is held only while the survey gets round it. And one that it cannot get round is given
// up only for what would have had the neighbour left out anyway, had any wave ended meanwhile. The
// next map frees every link. To the agreement a held link is one that is down, so no vote changes.
#pragma once

#include <cstdint>

namespace gridcast::membership {

class HoldDown {
 public:
  void on_recovery() { in_recovery_ = true; }

  // `may_leave_out` says that this fall is reason enough for a map without the neighbour.
  void on_fall(bool may_leave_out) {
    const bool fell_before = has_fallen_;
    has_fallen_ = true;
    if (!in_recovery_) return;
    if (state_ == State::needed || neighbour_needs_) {
      if (may_leave_out) state_ = State::barred;
    } else if (fell_before) {
      state_ = State::held;
    }
  }

  void on_neighbour_unreached(bool has_quorum) {
    if (state_ != State::barred || !has_quorum) state_ = State::needed;
  }

  // The two ends are in different surveys, and either may be the first to find the link needed.
  void hear(bool neighbour_needs) {
    neighbour_needs_ = neighbour_needs;
    if (neighbour_needs && state_ == State::held) state_ = State::free;
  }

  bool keeps_down() const { return state_ == State::held || is_barred(); }
  bool is_needed() const { return state_ == State::needed; }
  bool is_barred() const { return state_ == State::barred; }

 private:
  enum class State : std::uint8_t { free, held, needed, barred };

  State state_ = State::free;
  bool in_recovery_ = false;
  bool has_fallen_ = false;  // Since the last map.
  bool neighbour_needs_ = false;
};

}  // namespace gridcast::membership
