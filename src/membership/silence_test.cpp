#include "membership/silence_test.hpp"

#include <utility>

namespace gridcast::membership {
namespace {

// On a real link, a long packet is not acknowledged until all of it has crossed.
constexpr std::size_t kLongestPacket = 256 << 10;
// The first packet of a new connection may be lost too.
constexpr int kRedialsToBlame = 5;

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
  prober_.ping_over_if_due(now, timeouts_.tick() / 4);
  if (!std::exchange(wait_->pinged, true)) return;
  if (!wait_->first_asked_around) wait_->first_asked_around = now;
  prober_.ping_around_if_due(now);
}

bool SilenceTest::on_pong_around(const Pong& pong, Time now) {
  fabric::LinkSession& session = prober_.session();
  session.acknowledge(pong.session, pong.packets);
  if (!is_still_stuck()) return false;
  count(pong, now);
  if (!wait_->first_asked_around || pong.ping.at < *wait_->first_asked_around) return false;
  if (pong.ping.at > wait_->last_answered && now - pong.ping.at < Timers::kPromptAnswer) {
    wait_->last_answered = pong.ping.at;
    if (++wait_->prompt_answers >= timeouts_.suspicion / timeouts_.tick()) return true;
  }
  redial(now);
  if (wait_->blame_from) {
    return pong.ping.at >= std::max(*wait_->blame_from, wait_->unreachable_from);
  }

  // If the way around was silent too, both may have been in one stall. TCP doubles its wait after
  // each try, so this link may need twice that long again to come out of it.
  const Duration both_silent = now - *wait_->first_asked_around;
  const std::size_t bytes = std::min(session.unacknowledged_data_bytes(), kLongestPacket);
  const Duration crossing = prober_.router().time_until_received(bytes);
  wait_->blame_from = now + timeouts_.link - timeouts_.tick() / 2 + 2 * both_silent + crossing;
  return false;
}

void SilenceTest::count(const Pong& pong, Time now) {
  std::optional<Count>& count = wait_->count;
  if (!count || pong.bytes_over_link > count->bytes_over_link) {
    // A long packet that was ahead has crossed, such as another link's padding.
    if (count && count->is_amid_packet && !pong.is_amid_packet && !wait_->replaces_connection)
      wait_->prompt_answers = 0;
    count = {pong.bytes_over_link, now, pong.is_amid_packet};
    wait_->is_still = false;
  } else if (pong.ping.at >= count->heard_at) {
    wait_->is_still = true;
  }
}

void SilenceTest::on_reachable(Time now) {
  reached_at_ = now;
  if (!wait_) return;
  wait_->unanswered_redials = 0;
  wait_->unreachable_from = kNever;
}

bool SilenceTest::note_stall() {
  if (!is_still_stuck() || !wait_->first_asked_around || !wait_->is_still) return false;
  return !std::exchange(wait_->is_stall, true);
}

// The other end's replacement counts too, or the two could take turns.
void SilenceTest::on_connected(Time now) {
  if (stalled_lately(now)) next_replacement_ = now + timeouts_.between_replacements();
}

void SilenceTest::redial(Time now) {
  if (now < wait_->next_redial) return;
  wait_->next_redial = now + timeouts_.tick() / 2;
  if (++wait_->unanswered_redials == kRedialsToBlame) {
    wait_->unreachable_from = now + 3 * timeouts_.tick() / 2;
  }
  if (wait_->is_still && stuck_for(now) >= timeouts_.link && now >= next_replacement_) {
    wait_->replaces_connection = true;
    next_replacement_ = now + timeouts_.between_replacements();
  }
  prober_.router().wire().redial(prober_.link(), {wait_->acknowledged, wait_->replaces_connection});
}

}  // namespace gridcast::membership
