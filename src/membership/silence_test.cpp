#include "membership/silence_test.hpp"

#include <utility>

namespace gridcast::membership {
namespace {

// On a real link, a long packet is not acknowledged until all of it has crossed.
constexpr std::size_t kLongestPacket = 256 << 10;
// The first packet of a new connection may be lost too.
constexpr int kRedialsToBlame = 5;
// Each costs a retransmission timeout of 200 ms or more, so these take a quarter of the link's
// time.
constexpr std::size_t kTooManyStalls = 6;
constexpr Duration kStallWindow = std::chrono::seconds(5);

// A new connection loses what the old one held. Were that repeated, a link so slow that it seems
// stalled would never deliver a long packet, and one that stalls often would count as lossy. And a
// path that drops long packets stalls every connection: the suspicion timeout must get to end that.
Duration between_replacements(const Timeouts& timeouts) {
  using namespace std::chrono_literals;
  return std::max<Duration>(5s, timeouts.suspicion + 10 * timeouts.heartbeat);
}

}  // namespace

bool SilenceTest::is_still_stuck() const {
  const fabric::LinkSession& session = prober_.session();
  return wait_ && wait_->session == session.id() && wait_->acknowledged == session.acknowledged();
}

void SilenceTest::on_tick(Time now) {
  const fabric::LinkSession& session = prober_.session();
  if (session.unacknowledged().empty()) return wait_.reset();
  if (!is_still_stuck()) {
    wait_ = Wait{session.id(), session.acknowledged(), now};
    return;
  }
  prober_.send_unhurried(Probe::ping, {.owner = to_word(now)}, timeouts_.tick() / 4);
  if (!std::exchange(wait_->pinged, true)) return;
  if (!wait_->first_asked_around) wait_->first_asked_around = now;
  prober_.send_around(Probe::ping_around, {.owner = to_word(now)});
}

bool SilenceTest::on_pong_around(const fabric::Label& pong, Time now) {
  fabric::LinkSession& session = prober_.session();
  session.acknowledge(pong.tag, pong.amount);
  if (!is_still_stuck() || !wait_->first_asked_around) return false;
  if (time_in(pong) < *wait_->first_asked_around) return false;
  redial(now);
  if (wait_->blame_from) {
    return time_in(pong) >= std::max(*wait_->blame_from, wait_->unreachable_from);
  }

  // If the way around was silent too, both may have been in one stall. TCP doubles its wait after
  // each try, so this link may need twice that long again to come out of it.
  const Duration both_silent = now - *wait_->first_asked_around;
  const std::size_t bytes = std::min(session.unacknowledged_data_bytes(), kLongestPacket);
  const Duration crossing =
      prober_.router().emulated() ? Duration() : prober_.router().transmission(bytes);
  wait_->blame_from = now + timeouts_.link - timeouts_.tick() / 2 + 2 * both_silent + crossing;
  return false;
}

void SilenceTest::on_reachable(Time now) {
  reached_at_ = now;
  if (!wait_) return;
  wait_->unanswered_redials = 0;
  wait_->unreachable_from = kNever;
}

bool SilenceTest::count_stall(Time now) {
  if (!is_still_stuck() || !wait_->first_asked_around) return false;
  if (std::exchange(wait_->counted_as_stall, true)) return false;
  std::erase_if(recent_stalls_, [&](Time began) { return now - began > kStallWindow; });
  recent_stalls_.push_back(wait_->since);
  if (recent_stalls_.size() < kTooManyStalls) return false;
  recent_stalls_.clear();
  return true;
}

// The other end's replacement counts too, or the two could take turns.
void SilenceTest::on_connected(Time now) {
  if (stalled_lately(now)) next_replacement_ = now + between_replacements(timeouts_);
}

void SilenceTest::redial(Time now) {
  if (now < wait_->next_redial) return;
  wait_->next_redial = now + timeouts_.tick() / 2;
  if (++wait_->unanswered_redials == kRedialsToBlame) {
    wait_->unreachable_from = now + 3 * timeouts_.tick() / 2;
  }
  if (stuck_for(now) >= timeouts_.link && now >= next_replacement_) {
    wait_->replaces_connection = true;
    next_replacement_ = now + between_replacements(timeouts_);
  }
  prober_.router().wire().redial(prober_.link(), {wait_->acknowledged, wait_->replaces_connection});
}

}  // namespace gridcast::membership
