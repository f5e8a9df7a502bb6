#include "membership/silence_test.hpp"

#include <utility>

namespace gridcast::membership {
namespace {

// On a real link, a long packet is not acknowledged until all of it has crossed.
constexpr std::size_t kLongestPacket = 256 << 10;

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
  if (wait_->blame_from) return time_in(pong) >= *wait_->blame_from;

  // If the way around was silent too, both may have been in one stall. TCP doubles its wait after
  // each try, so this link may need twice that long again to come out of it.
  const Duration both_silent = now - *wait_->first_asked_around;
  const std::size_t bytes = std::min(session.unacknowledged_data_bytes(), kLongestPacket);
  const Duration crossing =
      prober_.router().emulated() ? Duration() : prober_.router().transmission(bytes);
  wait_->blame_from = now + timeouts_.link - timeouts_.tick() / 2 + 2 * both_silent + crossing;
  return false;
}

}  // namespace gridcast::membership
