#include "fabric/lead.hpp"

#include <algorithm>

namespace gridcast::fabric {
namespace {

// A wake-up falls anywhere within a stall, and so shows half of it on average.
constexpr int kTimesLateness = 2;

}  // namespace

void Lead::on_wake_up(Time asked_for, Time now) {
  if (now <= asked_for) return;
  const Duration late = std::min(now - asked_for, kLongest / kTimesLateness);
  if (late < lateness_ && now < lateness_lapses_) return;
  lateness_ = late;
  lateness_lapses_ = now + kMemory;
}

// Calls overlap if one still sends data after another owner's packet. Control packets prove nothing
// by coming late, since the last of a call's may follow the first of the next.
void Lead::on_packet(const Label& call, bool is_data, Time now) {
  auto* const last = std::find_if(calls_.begin(), calls_.end() - 1, [&](const auto& other) {
    return other && other->owner == call.owner;
  });
  const bool goes_on = *last && (*last)->owner == call.owner && (*last)->sequence == call.sequence;
  if (goes_on && !is_data) return;
  if (goes_on && last != calls_.begin()) overlap_lapses_ = now + kMemory;
  std::shift_right(calls_.begin(), last + 1, 1);
  calls_.front() = {call.owner, call.sequence};
}

Duration Lead::for_lateness(Time now) const {
  return now < overlap_lapses_ || now >= lateness_lapses_ ? Duration{} : kTimesLateness * lateness_;
}

}  // namespace gridcast::fabric
