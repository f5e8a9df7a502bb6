// The health of one link: whether it works, which is decided here, and how much it carries, which
// RateWatch decides. All their timers are in timeouts.hpp, and all their probes in prober.hpp.
//
//     on_probation ------ the back-off passes without a loss ------> up
//         ^     |                                                  |    ^
//  echoed |     | the session ends                the session ends |    | echoed, and no back-off
//         |     v                                                  v    |
//       +-----------------------------------------------------------------+
//       |     down, or silent once nothing has come for the timeout       |
//       +-----------------------------------------------------------------+
//          the neighbour's process has ended |    ^ a new one is heard
//                                            v    |
//                                             gone
//
// Each end has a session name, which it sends in every hello with an echo of the other's. The link
// is up while the other end echoes the current name. The pair of names identifies a
// fabric::LinkSession, within which no message is lost. An end takes a new name when it gives up on
// the session: the neighbour is gone, the link is silent (see SilenceTest) or keeps going so, or
// nothing has been heard or acknowledged for the suspicion timeout. So whenever a message is lost
// for good, both ends see the link go down.
//
// A link on probation carries agreement, but maps leave it out unless it is the only way. One
// that keeps falling is not echoed for a while (see HoldDown). Nor is any until a full-size packet
// has crossed it (see FullSizeTest), unless one end must hear that a map has left it out.
#pragma once

#include "membership/clog_test.hpp"
#include "membership/full_size_test.hpp"
#include "membership/hold_down.hpp"
#include "membership/messages.hpp"
#include "membership/own_pauses.hpp"
#include "membership/own_stalls.hpp"
#include "membership/rate_watch.hpp"
#include "membership/silence_test.hpp"

namespace gridcast::membership {

// It travels as a packet's label, so that an idle node allocates nothing.
struct Hello {
  // What the sender has lately had over this link.
  enum class Hears : std::uint8_t { all_in_order, nothing, a_gap, part_of_a_packet };
  // A farewell says that every member has left. It needs no session, so it reaches a neighbour
  // whose link is down, and waits for one that is paused.
  // A link that has fallen for losing data counts as silent at both ends.
  enum class Stance : std::uint8_t { usual, needs_link, retired, farewell, loses_data };

  std::uint64_t session = 0;
  std::uint64_t echo = 0;
  std::uint32_t number = 0;
  PortWatch::Peaks peaks;
  Share share{};
  Stance stance{};
  std::uint8_t is_on_probation : 1 = 0;
  std::uint8_t relapses : 7 = 0;  // See OwnStalls.
  Hears hears : 6 = {};
  bool map_lacks_you : 1 = false;
  bool is_member : 1 = false;  // For the driver. See bootstrap/link_claims.hpp.
};

// The tag of each piece of a message but the last. A session loses no piece, and keeps their order.
inline constexpr std::uint32_t kMorePiecesFollow = 1;

class LinkWatch {
 public:
  // What has happened since the last news.
  struct News {
    Direction link{};
    bool changed = false;  // It went down or up, or its neighbour was found gone.
    bool fell = false;     // It may be up again already.
    bool up = false;
    bool slowed = false;  // Its share was lowered.
    bool is_bad = false;  // It is still up, but the map had better do without it.
  };

  // `map` is the node's latest, whichever that is at the time.
  LinkWatch(const Map& map, NodeId self, Direction direction, const Timers& timeouts,
            std::uint64_t nonce, fabric::Router& router, PortWatch& port, const OwnStalls& stalls);
  LinkWatch(const LinkWatch&) = delete;

  // Times here are on the node's awake clock.
  void on_change(fabric::LinkChange change, Time now);
  void on_hello(const Hello& hello, Time now);
  // A probe from this neighbour, by whichever way it came.
  void on_probe(const Probe& probe, Time now);
  void confirm_crossing(std::size_t bytes);  // Of a trial, or of data.
  // Returns the message of the current session that this packet completes. A keepalive is none.
  std::optional<Bytes> on_message(const fabric::Packet& piece, Time now);
  // `is_last_link`: no other link of this node is up.
  void on_heartbeat(bool is_last_link, Time now);
  // For so long, what the neighbour sent may only have been waiting in this node's own port.
  void on_jam(Duration time, Time now);
  bool has_late_hellos(Time now) const { return now - last_hello_ >= timeouts_.late_hello(); }
  void on_tick(Time now);
  bool needs_ticks() const;
  void on_recovery(Time now);
  // This node is about to answer a survey.
  void on_survey(Time now) {
    if (up()) rate_.on_survey(now);
  }
  // A survey has stalled, and did not reach the neighbour.
  void on_unreached(HoldDown::Lack lack, Time now);
  void on_way_to_missing() { hold_.on_way_to_missing(); }
  void on_new_map(Time now);
  std::optional<News> take_news();

  // A node whose incarnation has ended keeps its links down, and says that it is gone.
  void set_retired(bool retired, Time now);
  void on_admitted() { is_member_ = true; }
  // A new incarnation of the neighbour does not answer for the old one.
  void forgive(Time now);

  // From now on every hello is a farewell, and only the neighbour's own, or its end, is heeded.
  void say_farewell(Time now);
  bool has_heard_farewell() const { return has_heard_farewell_; }
  // Whether the neighbour was there, and may still have missed it.
  bool awaits_farewell(Time now) const { return !has_heard_farewell_ && now < farewell_ends_; }

  bool up() const { return state_ <= LinkState::on_probation; }
  LinkState state(Time now) const;
  // While it is down, and whatever is heard over it.
  bool counts_as_silent() const {
    return hold_.counts_as_silent() || loses_data_ || they_lose_data_;
  }
  LinkHealth health() const;
  const RateWatch& rate() const { return rate_; }
  // What a decision that is asked for now would give the link. 0 if it might leave it out.
  Share share_by_both_ends() const {
    return state_ == LinkState::up ? std::min(rate_.share(), their_share_) : Share{};
  }
  bool is_known_to_be_slow() const {
    return rate_.share() < Share::full || prober_.share_in_map() < Share::full;
  }
  // Whether the link is on probation, and the map could do without it.
  bool is_better_left_out(Time now);
  bool has_way_around() { return !prober_.ways_around().empty(); }
  Duration silent_for(Time now) const { return now - last_heard_; }

 private:
  enum class Fault : std::uint8_t { unknown, of_link };

  void greet(Time now);
  std::uint64_t echo() const;
  void say_hello(Time now, Duration patience);
  void watch_neighbour(const Hello& hello, Time now);
  void unsettle(Time now);
  void watch_steadiness(const Hello& hello, Time now);
  void note_outage();
  void note_cut();
  bool is_steady(Time now) const;
  bool is_waited_for(Time now) const;
  bool is_only_way();
  bool stays_down() const;
  void watch_long_packets(Time now);
  bool has_patience();
  Duration timeout(bool is_last_link, Time now);
  bool misses_hellos(Time now) const;
  Hello::Hears hears(Time now) const;
  Hello::Stance stance() const;
  void send_keepalive();
  void on_pong(const Pong& pong, Time now);
  std::size_t backlog();  // In bytes, out of sight.
  bool seems_clogged();
  void give_up(Time now);
  void note_loss(Time now);

  void new_session(Time now, Fault fault = Fault::unknown);
  void begin_link_session();
  void keep_pair_of_names_fresh(std::uint64_t their_name);
  void come_up(Time now);
  void go_down(Time now, Fault fault = Fault::unknown);
  void set_gone(Time now);

  const Timers& timeouts_;
  PortWatch& port_;
  const OwnStalls& own_stalls_;
  Prober prober_;
  Penalty penalty_;
  HoldDown hold_;
  OwnPauses own_pauses_;
  SilenceTest silence_;
  FullSizeTest full_size_;
  ClogTest clog_;
  RateWatch rate_;

  LinkState state_ = LinkState::down;  // Never `held` or `silent`: see state().
  Time trusted_at_;                    // When probation ends.
  News news_;
  bool retired_ = false;
  bool is_member_ = false;
  bool has_ended_ = false;
  bool has_heard_farewell_ = false;
  Time farewell_ends_;

  std::uint64_t session_;
  std::uint64_t their_session_ = 0;
  std::uint64_t their_echo_ = 0;
  std::uint64_t their_last_name_ = 0;          // It outlasts the session.
  std::vector<std::uint64_t> replaced_names_;  // Of other processes that this end's name has met.
  Share their_share_ =
      Share::full;  // 0 if they distrust the link, or have said nothing since the last map.
  Bytes pieces_;    // Of the message that is coming.
  std::uint32_t hellos_said_ = 0;
  std::uint32_t hellos_heard_ = 0;  // The number of the last one.
  std::uint64_t bytes_heard_ = 0;
  Time last_bytes_;
  Time last_heard_;
  Time last_hello_;
  int disconnections_ = 0;  // Since then.
  Time in_reach_until_;     // By the neighbour's word over other links.
  Time said_hello_at_;
  Time last_excused_;  // When a missing acknowledgement was last known to be only in a queue.
  Time came_up_at_;
  Time recovery_began_;
  Time calm_until_;
  Time steady_since_;
  std::int64_t steady_hellos_ = 0;
  bool has_had_outage_ = false;      // Since it was last steady.
  bool flaps_ = false;               // It has had more than one.
  bool has_been_cut_ = false;        // One of them broke one connection at most.
  std::optional<Time> replaced_at_;  // When the neighbour's process last gave way to another.
  std::uint8_t their_relapses_ = 0;
  bool they_distrust_ = false;
  bool loses_data_ = false;  // It fell for that, and is not yet proven again.
  bool they_lose_data_ = false;
  bool owes_word_of_map_ = false;  // Either end does, since the other takes itself for a member.
  Time jammed_at_ = kNever;
  Time greeting_since_;
  int greetings_ = 0;  // Hellos that new connections have called for since then.
};

}  // namespace gridcast::membership
