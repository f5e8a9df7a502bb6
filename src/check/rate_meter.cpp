#include "check/rate_meter.hpp"

#include <utility>

#include "check/capacities.hpp"

namespace gridcast::check {

constexpr Duration kSlice = std::chrono::milliseconds(20);

RateMeter::RateMeter(Time start, Duration warm_up)
    : warm_at_(start + warm_up), latest_(start), whole_{start}, slice_{start} {}

void RateMeter::note(std::size_t bytes, Time now) {
  latest_ = now;
  whole_.bytes += bytes;
  slice_.bytes += bytes;
  if (now < warm_at_) whole_ = slice_ = {now};
  if (now - slice_.from >= kSlice) slice_rates_.push_back(std::exchange(slice_, {now}).rate(now));
}

double RateMeter::steady() const { return slice_rates_.empty() ? mean() : median(slice_rates_); }

double RateMeter::rate() const { return mean() >= 0.8 * steady() ? steady() : mean(); }

double RateMeter::Stretch::rate(Time to) const {
  return bytes == 0 ? 0
                    : static_cast<double>(bytes) / std::chrono::duration<double>(to - from).count();
}

}  // namespace gridcast::check
