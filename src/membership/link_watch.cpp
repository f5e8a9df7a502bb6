#include "membership/link_watch.hpp"

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstBackOff = 500ms;
constexpr Duration kLongestBackOff = 64s;
constexpr Duration kRecordCleanAfter = 300s;

// A hello is all label: `owner` is the sender's session, `check` its echo, and `verb` these flags.
constexpr std::uint32_t kRetired = 1;
constexpr std::uint32_t kOnProbation = 2;

}  // namespace

LinkWatch::LinkWatch(Direction direction, const Timeouts& timeouts, std::uint64_t nonce,
                     fabric::Router& router)
    : direction_(direction), timeouts_(timeouts), router_(router), session_(nonce >> 1U | 1U) {}

void LinkWatch::on_change(fabric::LinkChange change, Time now) {
  if (change == fabric::LinkChange::gone) return set_gone();
  if (change == fabric::LinkChange::connected) {
    gone_ = false;
    last_heard_ = now;
  }
  new_session(now);
}

void LinkWatch::new_session(Time now) {
  ++session_;
  their_session_ = 0;
  set_up(false, now);
  say_hello(now, {});
}

void LinkWatch::on_hello(const fabric::Label& hello, Time now) {
  last_heard_ = now;
  they_distrust_ = (hello.verb & kOnProbation) != 0;
  const bool they_retired = (hello.verb & kRetired) != 0;
  if (hello.owner != their_session_) {
    set_up(false, now);
    their_session_ = hello.owner;
    say_hello(now, {});
  }
  if (they_retired) {
    set_gone();
  } else {
    gone_ = false;
  }
  set_up(hello.check == session_ && !they_retired && !retired_, now);
}

void LinkWatch::on_heartbeat(Time now) {
  if (router_.packets_heard(direction_) != packets_heard_) {
    packets_heard_ = router_.packets_heard(direction_);
    last_heard_ = now;
  }
  // The other end counts the link as up for as long as this one echoes it, even if this one does
  // not.
  if (their_session_ != 0 && silent_for(now) >= timeouts_.suspicion) return new_session(now);
  say_hello(now, timeouts_.heartbeat);
}

void LinkWatch::set_retired(bool retired, Time now) {
  retired_ = retired;
  new_session(now);
  back_off_ = {};
}

void LinkWatch::forgive() {
  gone_ = false;
  back_off_ = {};
}

void LinkWatch::set_up(bool up, Time now) {
  if (up == up_) return;
  up_ = up;
  ++changes_;
  if (up) {
    up_since_ = now;
    return;
  }
  ++falls_;
  if (now - up_since_ >= kRecordCleanAfter) back_off_ = {};
  back_off_ = std::clamp(2 * back_off_, kFirstBackOff, kLongestBackOff);
}

void LinkWatch::set_gone() {
  back_off_ = {};
  if (!gone_) ++changes_;
  gone_ = true;
}

LinkState LinkWatch::state(Time now) const {
  if (up_) return now < up_since_ + back_off_ ? LinkState::on_probation : LinkState::up;
  if (gone_) return LinkState::gone;
  return silent_for(now) >= timeouts_.suspicion ? LinkState::silent : LinkState::down;
}

void LinkWatch::say_hello(Time now, Duration patience) {
  const bool on_probation = up_ ? now < up_since_ + back_off_ : back_off_ > Duration::zero();
  fabric::Packet hello{.kind = fabric::Kind::hello, .route = Route(direction_)};
  hello.label.owner = session_;
  hello.label.check = their_session_;
  hello.label.verb = (retired_ ? kRetired : 0) | (on_probation ? kOnProbation : 0);
  router_.send_control(std::move(hello), patience);
}

}  // namespace gridcast::membership
