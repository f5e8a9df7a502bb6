// Finds a link that passes short packets, and loses every long one.
//
// Such a link never seems silent. A lost data packet is sent again as its header, and that is
// acknowledged. Its writer then sends the bytes again, and they are lost again, for ever.
//
// So the link is at fault once the very same packet has been lost on it many times and for long,
// while none as long has crossed. A link that is merely lossy, or that flaps, lets some through.
#pragma once

#include <utility>

#include "fabric/link_session.hpp"
#include "membership/timeouts.hpp"

namespace gridcast::membership {

class LostDataTest {
 public:
  // Returns whether the link is now known to be at fault. Times are on the node's awake clock.
  bool on_heartbeat(fabric::LinkSession& session, const Timeouts& timeouts, Time now) {
    std::optional<fabric::LinkSession::LostData>& lost = session.lost_data();
    if (!lost) {
      if (now - last_lost_ >= 2 * kMostPatience * timeouts.suspicion) patience_ = 1;
      return false;
    }
    if (!std::exchange(lost->is_watched, true)) since_ = last_lost_ = now;
    if (std::exchange(times_, lost->times) != lost->times) last_lost_ = now;
    if (now - last_lost_ < patience_ * timeouts.suspicion)
      return times_ >= kTooManyLosses && last_lost_ - since_ >= timeouts.lost_data();

    // It has arrived after all, or its call is over. Or else each try takes longer than this.
    patience_ = std::min(2 * patience_, kMostPatience);
    lost.reset();
    return false;
  }

 private:
  static constexpr std::uint64_t kTooManyLosses = 16;
  static constexpr int kMostPatience = 16;

  Time since_;
  Time last_lost_;
  std::uint64_t times_ = 0;
  int patience_ = 1;  // In suspicion timeouts, for the packet to be lost once more.
};

}  // namespace gridcast::membership
