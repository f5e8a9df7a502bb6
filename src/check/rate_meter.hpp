// Finds a stream's rate from its arrivals, in a fraction of a second.
//
// The mean of so short a time is mostly luck. A sender that floods a link overflows its queue, and
// while TCP mends that, the reader gets nothing and then a lump. So the meter also cuts the time
// into slices, whose median is swayed by neither.
#pragma once

#include <vector>

#include "grid/shape.hpp"

namespace gridcast::check {

class RateMeter {
 public:
  RateMeter(Time start, Duration warm_up);

  void note(std::size_t bytes, Time now);
  Time latest() const { return latest_; }

  // Bytes a second, after the warm-up. Both run from one arrival to another.
  double mean() const { return whole_.rate(latest_); }
  double steady() const;
  // The steady rate, unless stalls took so much of the time that the mean is well below it.
  double rate() const;

 private:
  struct Stretch {
    Time from;
    std::size_t bytes = 0;
    double rate(Time to) const;
  };

  Time warm_at_;
  Time latest_;
  Stretch whole_;
  Stretch slice_;
  std::vector<double> slice_rates_;
};

}  // namespace gridcast::check
