// Whether one link works, in both directions and without loss.
#pragma once

#include "fabric/router.hpp"
#include "membership/messages.hpp"
#include "membership/timeouts.hpp"

namespace gridcast::membership {

// Each end names its session, and takes a new one whenever it may have missed a packet. The link is
// up while the other end echoes the current name. So whatever one end loses, both ends see the link
// go down, unless the other hears nothing at all and times out.
class LinkWatch {
 public:
  LinkWatch(Direction direction, const Timeouts& timeouts, std::uint64_t nonce,
            fabric::Router& router);

  // Times here are on the node's awake clock.
  void on_change(fabric::LinkChange change, Time now);
  void on_hello(const fabric::Label& hello, Time now);
  void on_heartbeat(Time now);

  // A node whose incarnation has ended keeps its links down, and says that it is gone.
  void set_retired(bool retired, Time now);
  // A new incarnation of the neighbour does not answer for the old one.
  void forgive();

  bool up() const { return up_; }
  LinkState state(Time now) const;
  // By both ends, so that a decision asked for now will take the link back.
  bool trusted(Time now) const { return state(now) == LinkState::up && !they_distrust_; }
  Duration silent_for(Time now) const { return now - last_heard_; }
  // Counts the times that the link went down or up, or its neighbour was found gone.
  std::uint64_t changes() const { return changes_; }
  std::uint64_t falls() const { return falls_; }

 private:
  void new_session(Time now);
  void set_up(bool up, Time now);
  void set_gone();
  void say_hello(Time now, Duration patience);

  Direction direction_;
  Timeouts timeouts_;
  fabric::Router& router_;

  std::uint64_t session_;
  std::uint64_t their_session_ = 0;
  bool up_ = false;
  bool gone_ = false;
  bool retired_ = false;
  std::uint64_t changes_ = 0;
  std::uint64_t falls_ = 0;

  std::uint64_t packets_heard_ = 0;
  Time last_heard_;

  Duration back_off_{};
  Time up_since_;
  bool they_distrust_ = false;
};

}  // namespace gridcast::membership
