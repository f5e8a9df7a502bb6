// The clock of something that sends one packet at a time: a port, or a link.
#pragma once

#include <algorithm>
#include <array>

#include "grid/shape.hpp"

namespace gridcast::fabric {

// How many packets' worth of a late wake-up a queue may hide.
inline constexpr int kSlackPackets = 2;

// It takes on kSlackPackets beyond the packet that it is sending, so a process that wakes late by
// less than that leaves no gap.
class Transmitter {
 public:
  bool has_room(Time now) const { return ends_.front() <= now; }
  // When it begins its last packet: the latest moment at which to bring more.
  Time needs_more_at() const { return ends_[kSlackPackets - 1]; }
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
};

}  // namespace gridcast::fabric
