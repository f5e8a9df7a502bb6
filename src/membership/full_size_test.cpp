#include "membership/full_size_test.hpp"

#include <utility>

namespace gridcast::membership {
namespace {

fabric::Payload zeros(std::size_t size) {
  if (size <= fabric::Payload::kMostZeros) return fabric::Payload::zeros(size);
  return fabric::Payload::copy(base::Bytes(size));
}

}  // namespace

bool FullSizeTest::count_losses() {
  std::optional<fabric::LinkSession::LostData>& lost = prober_.session().lost_data();
  const bool is_same_session =
      std::exchange(session_, prober_.session().id()) == prober_.session().id();
  if (losses_ > 0 && (!lost || !lost->is_watched)) {
    if (is_same_session) end_failure();  // So the run was ended by data that crossed.
    losses_ = 0;
    lasted_ = {};
  }
  if (!lost || lost->times == losses_) return false;

  // A whole job that was suspended has tried nothing meanwhile.
  const Time now = prober_.router().now();
  if (std::exchange(lost->is_watched, true))
    lasted_ += std::min(now - lost_at_, timeouts_.suspicion);
  lost_at_ = now;
  losses_ = lost->times;
  if (losses_ < kManyLosses || lasted_ < 2 * timeouts_.link) return false;
  return std::exchange(owed_, lost->bytes) == 0;
}

// Only the number of losses tells a link that is dead from one that is very lossy: a hundred in a
// row befall one that loses 95% once in 170 runs. But a slow redial must not put the verdict off
// for ever. A link that has lately come out of such a run is given longer.
bool FullSizeTest::has_failed() const {
  constexpr std::uint64_t kConclusiveLosses = 100;
  const bool is_lossy = recovered_at_ && lost_at_ - *recovered_at_ < Timers::kHalfLife;
  const Duration least = (is_lossy ? 4 : 1) * timeouts_.lost_data();
  return !is_proven() && lasted_ >= (losses_ >= kConclusiveLosses ? least : 2 * least);
}

void FullSizeTest::end_failure() {
  if (std::exchange(owed_, 0) > 0 && losses_ > 0) recovered_at_ = lost_at_;
}

// After a single loss, the data itself is tried again.
std::size_t FullSizeTest::bytes_to_try() const {
  const std::optional<fabric::LinkSession::LostData>& lost = prober_.session().lost_data();
  return std::max(owed_, lost && lost->times > 1 ? lost->bytes : 0);
}

void FullSizeTest::on_heartbeat(Time now) {
  if (bytes_to_try() == 0) return tried_at_.reset();
  if (prober_.session().unacknowledged_data_bytes() > 0) return;
  tried_at_ ? prober_.ping_over_if_due(now, {}) : send_trial(now);
}

void FullSizeTest::on_new_session(Time now) {
  if (!is_proven()) send_trial(now);
}

void FullSizeTest::on_pong(const Pong& pong, Time now) {
  if (tried_at_ && pong.ping.at > *tried_at_) try_again(now);
}

// The neighbour's own long packets may break each connection before a ping is answered.
void FullSizeTest::on_connected(Time now) {
  if (tried_at_ && now - *tried_at_ >= timeouts_.heartbeat) try_again(now);
}

// TCP hides each loss, and tries the same bytes again until its connection is replaced, which takes
// a second. So that counts as many losses, and a hundred take about as long as on any other link.
void FullSizeTest::on_stalled() {
  constexpr std::uint64_t kLossesOfAStall = 12;
  std::optional<fabric::LinkSession::LostData>& lost = prober_.session().lost_data();
  if (!lost) lost = fabric::LinkSession::LostData{};
  // Short packets may have shared the segment that was too long.
  lost->bytes = std::max(lost->bytes, kJumboFrame);
  lost->times += kLossesOfAStall;
}

void FullSizeTest::try_again(Time now) {
  if (bytes_to_try() == 0) return;
  if (auto& lost = prober_.session().lost_data()) ++lost->times;
  send_trial(now);
}

void FullSizeTest::on_crossed(std::size_t bytes) {
  tried_at_.reset();
  if (bytes >= owed_) end_failure();
  prober_.session().on_crossed(bytes);
}

void FullSizeTest::send_trial(Time now) {
  tried_at_ = now;
  prober_.router().send_control({.kind = fabric::Kind::probe,
                                 .label = {.tag = kIsATrial},
                                 .route = Route(prober_.link()),
                                 .payload = zeros(bytes_to_try())});
}

}  // namespace gridcast::membership
