// What the detectors find out about a link's rate. They only measure, and RateWatch decides.
#pragma once

#include "grid/rates.hpp"
#include "membership/timers.hpp"

namespace gridcast::membership {

// A link that carries this much of its share is left alone. With the coarse steps of a Share, that
// is the hysteresis which keeps noise from making maps.
inline constexpr double kNearlyAll = 0.88;
// A port had room if padding makes it move this many times as much.
inline constexpr double kClearRise = 1.2;

// What a link or a port must carry to get its full share back. TCP's headers take some of the rest.
inline double share_to_show(Share share) {
  return std::min({2 * fraction(share), fraction(share) + 0.2, 0.95});
}

inline double seconds(std::chrono::duration<double> time) { return time.count(); }
template <class Bytes>
double rate_of(Bytes bytes, Duration time) {
  return static_cast<double>(bytes) / seconds(std::max(time, Duration(1)));
}

struct Evidence {
  enum class Cause : std::uint8_t { slowness, losses };
  Cause cause{};
  double share = 1;            // Of the full rate.
  double full_rate = 0;        // In bytes a second.
  bool is_conclusive = false;  // Otherwise it can only show that a known fault goes on.
};

// Adds up the time that a link loses, for as long as it carries clearly less than is expected.
class Shortfall {
 public:
  // The link had work for all of `time`, and delivered this share of its full rate.
  void add(double share, std::chrono::duration<double> time, Share expected) {
    // The link may have been well for a part of the first sample, which would flatter the mean.
    if (lost_ > 0) carried_ += share * seconds(time);
    if (lost_ > 0) timed_ += seconds(time);
    lost_ += seconds(time) * (1 - share / fraction(expected));
    const double mean = timed_ > 0 ? this->share() : share;
    if (mean >= kNearlyAll * fraction(expected) || lost_ <= 0) *this = {};
  }
  bool has_begun() const { return lost_ > 0; }
  bool is_worth_a_map() const { return timed_ > 0 && lost_ >= seconds(Timers::kWorthAMap); }
  double share() const { return carried_ / timed_; }

 private:
  double lost_ = 0;  // All in seconds.
  double timed_ = 0;
  double carried_ = 0;
};

}  // namespace gridcast::membership
