// For how long a connection's streams have stood still, as their writer and their reader see it.
// runtime/links.hpp says what is done about it.
//
// Neither clock runs for a process that is only paused, at either end.
#pragma once

#include <algorithm>
#include <utility>

#include "transport/connection.hpp"

namespace gridcast::transport {

// One stream has bytes for which its reader has room, and none is acknowledged.
class WritersStallClock {
 public:
  Duration sample(Time now, const Delivery& delivery) {
    const std::uint64_t before = std::exchange(acknowledged_bytes_, delivery.acknowledged_bytes);
    if (before != acknowledged_bytes_ || !delivery.awaits_network) since_ = kNever;
    if (!delivery.awaits_network) return {};
    since_ = std::min(since_, now);
    return now - since_;
  }

 private:
  std::uint64_t acknowledged_bytes_ = 0;
  Time since_ = kNever;
};

// Frames keep coming by the first stream, and wait for an earlier one of which no side stream
// brings a byte. The writer may know nothing of that, since a relay acknowledges what it drops.
class ReadersStallClock {
 public:
  // `progress` is any number that changes whenever a side stream brings something.
  Duration sample(Time now, std::size_t frames_waiting, std::uint64_t progress) {
    constexpr Duration kLongestStep = std::chrono::milliseconds(300);
    const bool more_wait = std::exchange(frames_waiting_, frames_waiting) < frames_waiting;
    if (std::exchange(progress_, progress) != progress || frames_waiting == 0) {
      lasted_ = {};
      counted_until_ = now;
    } else if (more_wait) {
      lasted_ += std::min(now - std::exchange(counted_until_, now), kLongestStep);
    }
    return lasted_;
  }

 private:
  std::size_t frames_waiting_ = 0;
  std::uint64_t progress_ = 0;
  Time counted_until_;
  Duration lasted_{};
};

}  // namespace gridcast::transport
