#include "transport/delivery_watch.hpp"

#include <algorithm>

namespace gridcast::transport {
namespace {

constexpr std::size_t kMostMarks = 256;

// A transport's counter may be narrow, and wrap.
std::uint64_t growth(std::uint64_t before, std::uint64_t now) {
  return now >= before ? now - before : now;
}

}  // namespace

void DeliveryWatch::sample(Time now, const Delivery& delivery, std::size_t unacknowledged_bytes) {
  totals_.retransmissions += growth(last_.retransmissions, delivery.retransmissions);
  totals_.timeouts += growth(last_.timeouts, delivery.timeouts);
  while (!outstanding_.empty() && outstanding_.front().handed_over <= delivery.acknowledged_bytes) {
    outstanding_.pop_front();
  }
  if (delivery.receiver_is_full) outstanding_.clear();

  if (!outstanding_.empty() && now - outstanding_.front().at >= kOld) {
    totals_.backed_up += now - std::max(backed_up_until_, outstanding_.front().at);
    backed_up_until_ = now;
  }
  if (outstanding_.empty() || delivery.acknowledged_bytes != last_.acknowledged_bytes) {
    progress_at_ = now;
  } else if (now - progress_at_ >= kShortestStall) {
    if (stalls_.empty() || stalls_.back().from != progress_at_) {
      engine::NodeCounters::remember(stalls_, {{progress_at_, progress_at_}});
    }
    totals_.stalled += now - std::exchange(stalls_.back().to, now);
  }

  if (unacknowledged_bytes > 0 && outstanding_.size() < kMostMarks) {
    outstanding_.push_back({now, delivery.acknowledged_bytes + unacknowledged_bytes});
  }
  last_ = delivery;
}

void DeliveryWatch::reconnect() {
  last_ = {};
  outstanding_.clear();
}

void DeliveryWatch::read(Statistics::Link& link) const {
  link.retransmissions = totals_.retransmissions;
  link.timeouts = totals_.timeouts;
  link.backed_up = totals_.backed_up;
  link.stalled = totals_.stalled;
}

}  // namespace gridcast::transport
