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
//        its process ends, or the link keeps falling v    |
//                                                    barred    It stays down, and counts as silent.
//
// So a link is held only while the survey gets round it. One that it cannot get round is waited for
// through any outage that is shorter than the timeout, so it no longer falls for those. A node is
// lost only if all its links are barred. The next map frees every link. To the agreement a held
// link is one that is down, so no vote changes.
#pragma once

#include <cstdint>

namespace gridcast::membership {

class HoldDown {
 public:
  // What a fall says of the neighbour: nothing, or that it is silent or has ended.
  enum class Fault : std::uint8_t { of_link, of_neighbour };

  void on_recovery() { in_recovery_ = true; }

  // A link that had to be kept down is held at its first fall in the next recovery.
  void on_new_map() {
    const bool was_kept_down = keeps_down();
    *this = {};
    has_fallen_ = was_kept_down;
  }

  // Where no node may be left out, a link is only ever held, until a survey stalls again.
  void on_fall(Fault fault, bool may_leave_out) {
    const bool fell_before = has_fallen_;
    has_fallen_ = true;
    if (!in_recovery_) return;
    if (is_needed_by_either_end()) {
      if (fault == Fault::of_link && ++falls_while_needed_ < kTooManyFalls) return;
      state_ = may_leave_out ? State::barred : State::held;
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
  bool is_needed_by_either_end() const { return in_recovery_ && (is_needed() || neighbour_needs_); }
  bool is_barred() const { return state_ == State::barred; }

 private:
  enum class State : std::uint8_t { free, held, needed, barred };
  static constexpr int kTooManyFalls = 3;

  State state_ = State::free;
  bool in_recovery_ = false;
  bool has_fallen_ = false;
  bool neighbour_needs_ = false;
  int falls_while_needed_ = 0;
};

}  // namespace gridcast::membership
