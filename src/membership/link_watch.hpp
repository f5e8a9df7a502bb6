// Whether one link works, and whether it deserves to carry data.
//
// Up or down. Each end has a session name, which it sends in every hello with an echo of the
// other's. The link is up while the other end echoes the current name. The pair of names identifies
// a fabric::LinkSession, within which no message is lost. An end takes a new name when it gives up
// on the session: the neighbour is gone, the link is silent (see SilenceTest), or nothing has been
// heard or acknowledged for the suspicion timeout. So whenever a message is lost for good, both
// ends see the link go down.
//
// Trusted or on probation. A link that went down, lost packets too often or is slow (see SpeedTest)
// is on probation: it carries agreement, but maps leave it out unless it is the only way. It must
// then be up and lose nothing for a back-off that grows with each relapse. A lossy or slow link
// must pass a packet train as well, since an idle link hides both faults.
#pragma once

#include "membership/backlog_timer.hpp"
#include "membership/messages.hpp"
#include "membership/silence_test.hpp"
#include "membership/speed_test.hpp"

namespace gridcast::membership {

class LinkWatch {
 public:
  // `map` is the node's latest, whichever that is at the time.
  LinkWatch(const Map& map, NodeId self, Direction direction, const Timeouts& timeouts,
            std::uint64_t nonce, fabric::Router& router);
  LinkWatch(const LinkWatch&) = delete;

  // Times here are on the node's awake clock.
  void on_change(fabric::LinkChange change, Time now);
  void on_hello(const fabric::Label& hello, Time now);
  // A probe from this neighbour, by whichever way it came.
  void on_probe(const fabric::Packet& probe, Time now);
  // Returns whether the message belongs to the current session, and is more than a keepalive.
  bool on_message(const fabric::Packet& message, Time now);
  void on_heartbeat(Time now);
  void on_tick(bool may_test_speed, Time now);
  bool occupies_port() const { return speed_.occupies_port(); }
  bool needs_ticks() const;
  void on_new_map();

  // A node whose incarnation has ended keeps its links down, and says that it is gone.
  void set_retired(bool retired, Time now);
  // A new incarnation of the neighbour does not answer for the old one.
  void forgive();

  bool up() const { return up_; }
  LinkState state(Time now) const;
  LinkHealth health(Time now) const;
  double tested_rate() const { return speed_.rate_over(); }
  // By both ends, so that a decision asked for now will take the link back.
  bool trusted(Time now) const { return state(now) == LinkState::up && !they_distrust_; }
  bool has_way_around() { return !prober_.ways_around().empty(); }
  Duration silent_for(Time now) const { return now - last_heard_; }
  // Counts the times that the link went down or up, or its neighbour was found gone.
  std::uint64_t changes() const { return changes_; }
  std::uint64_t falls() const { return falls_; }
  // Counts the times that it was found lossy or slow.
  std::uint64_t convictions() const { return convictions_; }

 private:
  static constexpr std::size_t kLossesToDistrust = 3;

  void greet(Time now);
  void new_session(Time now);
  void begin_link_session();
  void set_up(bool up, Time now);
  void set_gone();
  void say_hello(Time now, Duration patience);
  bool misses_hellos(Time now) const;
  void send_keepalive();

  bool on_probation(Time now) const;
  void note_loss(Time now);
  void note_stall(Time now);
  void on_speed_verdict(SpeedTest::Verdict verdict, Time now);
  void distrust(LinkHealth fault, Time now);
  void lengthen_back_off(Duration least, Time now);

  Timeouts timeouts_;
  Prober prober_;
  SilenceTest silence_;
  SpeedTest speed_;
  BacklogTimer backlog_;  // For the neighbour's SpeedTest.

  std::uint64_t session_;
  std::uint64_t their_session_ = 0;
  bool up_ = false;
  bool gone_ = false;
  bool retired_ = false;
  std::uint64_t changes_ = 0;
  std::uint64_t falls_ = 0;
  std::uint64_t convictions_ = 0;

  std::uint32_t hellos_said_ = 0;
  std::uint32_t hellos_heard_ = 0;  // The number of the last one.
  std::uint64_t packets_heard_ = 0;
  Time last_heard_;
  Time greeting_since_;
  int greetings_ = 0;  // Hellos that new connections have called for since then.
  std::vector<Time> recent_losses_;

  Duration back_off_{};
  Time fell_at_;
  Time well_since_;
  std::optional<LinkHealth> awaits_retest_;  // For this fault.
  bool they_distrust_ = false;  // Or may do: they have said nothing since the last map.
};

}  // namespace gridcast::membership
