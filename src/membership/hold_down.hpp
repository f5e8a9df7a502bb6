// Keeps a link or a neighbour that fails again and again from holding the job up for ever.
//
// A wave waits on every link that is up, and begins again when one changes. So links or nodes that
// fail in turn would leave no wave the time to end, however healthy the rest were.
//
//   free     It comes up whenever it can. If it falls again before it has been steady, it is held.
//   held     It stays down until it has been steady between recoveries, or is needed.
//   needed   A survey has stalled without the neighbour, or the map has no way round. It comes up
//            whenever it can, and only a timeout drops it. Each fall doubles that timeout for as
//            long as the neighbour is heard by some link, so outages of one length only delay.
//   barred   It was needed, and kept falling without ever working for long. It stays down until
//            the next map, and counts as silent.
//   shunned  The neighbour itself keeps stalling or dying. The link stays down until the neighbour
//            has run for Timers::kMemory, and counts as silent.
//
// A link is steady once one session's hellos have come for Timers::kMemory with no outage.
// A survey that finds no majority makes any link needed. One that misses nodes behind others does
// that for a shunned link, since they may be healthy. To the agreement a link that is kept down is
// one that is down, so no vote changes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace gridcast::membership {

class HoldDown {
 public:
  struct Fall {
    bool is_links_fault = false;   // The neighbour answered by another way, or it flaps.
    bool is_only_way = false;      // In the map.
    bool worked_for_long = false;  // Since it last came up.
    bool may_leave_out = false;    // If no node may be left out, a link is only ever held.
  };

  // The worst that a stalled survey was without.
  enum class Lack : std::uint8_t { some_nodes, nodes_behind_others, majority };

  void on_recovery() { in_recovery_ = true; }

  void on_new_map(bool holds_neighbour) {
    owes_map_ = holds_neighbour || owes_map_;
    holds_neighbour_ = holds_neighbour;
    in_recovery_ = neighbour_needs_ = was_held_ = has_had_a_try_ = false;
    futile_falls_ = pardons_ = relapses_to_ignore_ = 0;
    if (state_ == State::needed || (is_held() && falls_ < 2)) state_ = State::free;
    if (state_ == State::barred) state_ = State::held;
  }

  void on_fall(Fall fall) {
    if (counts_as_silent() && !holds_neighbour_) owes_map_ = false;
    if (is_held() || counts_as_silent()) return;
    falls_ = std::min(falls_ + 1, kMostFalls);
    if (!fall.is_only_way && !is_needed_by_either_end()) {
      if (falls_ > 1 || fall.is_links_fault) hold();
      return;
    }
    futile_falls_ = fall.worked_for_long ? 0 : futile_falls_ + 1;
    if (futile_falls_ < kTooManyFalls) return;
    fall.may_leave_out ? void(state_ = State::barred) : hold();
  }

  // An outage of a link that is still down counts like another fall.
  void on_flapping_while_down() {
    falls_ = std::max(falls_, 2);
    if (state_ == State::free && !neighbour_needs_) hold();
  }

  // Returns whether the link is shunned from now on.
  bool on_neighbour_relapsed() {
    if (relapses_to_ignore_ > 0) return --relapses_to_ignore_, false;
    return std::exchange(state_, State::shunned) != State::shunned;
  }

  // Returns whether the link may come up again from now on.
  bool on_steady() {
    if (in_recovery_ && state_ != State::shunned) return false;
    falls_ = 0;
    return std::exchange(state_, State::free) != State::free;
  }

  // Returns whether the survey may have missed the neighbour only because the link was kept down.
  bool on_neighbour_unreached(Lack lack) {
    const bool may_lead_to_others = lack == Lack::nodes_behind_others && pardons_ < kMostPardons;
    if (counts_as_silent() && lack != Lack::majority &&
        !(may_lead_to_others && state_ == State::shunned)) {
      return false;
    }
    // This node may only have been cut off for a moment. But if the majority does need the
    // neighbour, some wave must be left the time to end.
    if (state_ == State::shunned) relapses_to_ignore_ = pardons_++;
    // Only a process that is let in can show that there are members behind it.
    if (may_lead_to_others && !std::exchange(has_had_a_try_, true)) give_next_process_a_try();
    const bool was_kept_down = std::exchange(was_held_, false) || keeps_down();
    state_ = State::needed;
    return was_kept_down;
  }

  // A new process of the neighbour has brought word from a member that was missing.
  void on_way_to_missing() {
    futile_falls_ = pardons_ = 0;
    give_next_process_a_try();
  }

  // The two ends are in different surveys, and either may be the first to find the link needed.
  void hear(bool neighbour_needs) {
    neighbour_needs_ = neighbour_needs;
    if (!neighbour_needs || !is_held()) return;
    state_ = State::free;
    was_held_ = in_recovery_;
  }

  // Returns whether the link was shunned until now.
  bool pardon() {
    if (state_ != State::shunned) return false;
    state_ = State::free;
    return true;
  }

  void on_neighbour_ended() { owes_map_ = false; }

  // A map holds the neighbour's new incarnation, which needs all its links as any member does.
  void on_admitted() {
    if (state_ != State::needed) state_ = State::free;
    falls_ = 0;
  }

  // The falls were the end of the neighbour's process.
  void forgive() {
    if (state_ == State::held) state_ = State::free;
    falls_ = 0;
  }

  bool in_recovery() const { return in_recovery_; }
  // A neighbour that was left out must hear so, whatever it has done.
  bool keeps_down() const {
    return is_held() || (counts_as_silent() && (in_recovery_ || holds_neighbour_ || !owes_map_));
  }
  bool is_held() const { return state_ == State::held; }
  bool is_needed() const { return state_ == State::needed; }
  bool is_needed_by_either_end() const { return in_recovery_ && (is_needed() || neighbour_needs_); }
  bool counts_as_silent() const { return state_ == State::barred || state_ == State::shunned; }
  // How many suspicion timeouts the link is waited for, while nothing can take its place.
  int patience() const { return 1 << falls_; }

 private:
  enum class State : std::uint8_t { free, held, needed, barred, shunned };
  static constexpr int kTooManyFalls = 3;
  static constexpr int kMostFalls = 4;
  static constexpr int kMostPardons = 2;  // For the sake of nodes behind, or no wave might end.

  void hold() { state_ = State::held; }
  void give_next_process_a_try() { relapses_to_ignore_ = std::max(relapses_to_ignore_, 1); }

  State state_ = State::free;
  bool in_recovery_ = false;
  bool was_held_ = false;       // In this recovery, until the neighbour needed it.
  bool has_had_a_try_ = false;  // In this recovery, for the sake of nodes behind.
  bool neighbour_needs_ = false;
  bool holds_neighbour_ = false;  // The last map does.
  bool owes_map_ = false;  // Some map has held the neighbour, which may not know that it is out.
  int falls_ = 0;          // Since it was last steady.
  int futile_falls_ = 0;
  int pardons_ = 0;
  int relapses_to_ignore_ = 0;
};

}  // namespace gridcast::membership
