// The clock of something that sends one packet at a time: a port, or a link.
#pragma once

#include <algorithm>
#include <array>

#include "grid/shape.hpp"

namespace gridcast::fabric {

// How many packets' worth of a late wake-up a queue may hide.
inline constexpr int kSlackPackets = 2;

// How far back a queue may date a packet of this length, if it hides `depth` of lateness.
inline Duration slack(Duration length, Duration depth) {
  return std::max(kSlackPackets * length, depth);
}

// It takes on kSlackPackets beyond the packet that it is sending, or work for its depth if that is
// more. So a process that wakes late by less than that leaves no gap.
class Transmitter {
 public:
  Duration depth() const { return depth_; }
  void set_depth(Duration depth) { depth_ = depth; }

  bool has_room(Time now) const { return ends_.front() <= now || ends_.back() < now + depth_; }
  // The latest moment at which to bring more: when it begins its last packet, or has used a quarter
  // of its depth.
  Time needs_more_at() const {
    return std::min(ends_[kSlackPackets - 1], ends_.back() - depth_ * 3 / 4);
  }
  Time free_at() const { return ends_.back(); }

  void occupy_until(Time end) {
    std::shift_left(ends_.begin(), ends_.end(), 1);
    ends_.back() = end;
  }
  void delay(Duration by) { ends_.back() += by; }
  void end_by(Time latest) {
    for (Time& end : ends_) end = std::min(end, latest);
  }

 private:
  std::array<Time, kSlackPackets + 1> ends_{};
  Duration depth_{};
};

}  // namespace gridcast::fabric
