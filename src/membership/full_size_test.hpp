// Shows that long packets cross a link, in the direction away from this node.
//
// Hellos cannot show that. They pass a path whose MTU is too small, and a cable that damages every
// long packet. Nor does such a link seem silent, since a lost data packet is sent again as its
// header, and that is acknowledged. So, like IS-IS with its padded hellos, an end sends a *trial*:
// a probe that is padded to full size, which the neighbour answers with FullSizeCrossed.
//
//   untried  As a process begins. The link does not come up until a trial has crossed.
//   proven   Data that keeps being lost brings trials as long as it, since its call may be over.
//   failing  kManyLosses losses, and nothing as long has crossed between them. The link is on
//            probation while that lasts, and once it has fallen it stays down.
//
// Invariants:
//
// 1. Only a long packet that has crossed makes a link proven. No timer, map or new connection does.
// 2. Only losses count against it. A neighbour that sleeps, or a link that is cut, loses nothing.
// 3. At most one trial is on its way, so they cannot fill a link that crawls. A link keeps its
//    order, so a trial is known to be lost once a later ping has been answered.
#pragma once

#include "membership/prober.hpp"
#include "membership/timers.hpp"

namespace gridcast::membership {

// The tag of a trial. Any other probe has none.
inline constexpr std::uint32_t kIsATrial = 1;

class FullSizeTest {
 public:
  FullSizeTest(Prober& prober, const Timers& timeouts) : prober_(prober), timeouts_(timeouts) {}

  // Returns whether the link has just begun to fail.
  bool count_losses();
  // While the neighbour is heard. Times are on the node's awake clock.
  void on_heartbeat(Time now);
  void on_connected(Time now);
  void on_stalled();
  void on_new_session(Time now);
  void on_pong(const Pong& pong, Time now);
  void on_crossed(std::size_t bytes);

  bool is_proven() const { return owed_ == 0; }
  // Whether it has been failing for so long that it should fall.
  bool has_failed() const;

 private:
  static constexpr std::size_t kJumboFrame = 9216;
  static constexpr std::uint64_t kManyLosses = 8;

  std::size_t bytes_to_try() const;
  void send_trial(Time now);
  void try_again(Time now);
  void end_failure();

  Prober& prober_;
  const Timers& timeouts_;
  std::size_t owed_ = kJumboFrame;  // The length of the packet that has yet to cross.
  std::optional<Time> tried_at_;
  std::optional<Time> recovered_at_;  // When it last stopped failing, by the real clock.

  // Of the session's present run of losses.
  std::uint32_t session_ = 0;
  std::uint64_t losses_ = 0;
  Time lost_at_;       // By the real clock.
  Duration lasted_{};  // From the first to the last, with this node's shorter pauses.
};

}  // namespace gridcast::membership
