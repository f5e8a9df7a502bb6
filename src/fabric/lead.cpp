#include "fabric/lead.hpp"

#include <algorithm>

namespace gridcast::fabric {
namespace {

// Time that the usual lead would not have hidden is remembered for so many times as long. So a node
// that loses over 1% of its time never forgets.
constexpr int kTimesRemembered = 100;
// A lone stall, or a pause, counts for no more than this, and that is not yet enough.
constexpr Duration kLongestCounted = std::chrono::milliseconds(10);

}  // namespace

void Lead::on_turn(Duration late, Time now) {
  if (late <= kUsual) return;
  const Duration remembered = kTimesRemembered * std::min(late - kUsual, kLongestCounted);
  lateness_lapses_ = std::min(std::max(lateness_lapses_, now) + remembered, now + kMemory);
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

Duration Lead::at(Time now) const {
  const bool keeps_waking_late = lateness_lapses_ > now + kTimesRemembered * kLongestCounted;
  return keeps_waking_late && rate_is_sure_ && now >= overlap_lapses_ ? kLong : kUsual;
}

}  // namespace gridcast::fabric
