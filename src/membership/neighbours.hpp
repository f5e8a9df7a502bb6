// A node's links to its neighbours: heartbeats, suspicion, and messages over those that are up.
#pragma once

#include <boost/container/static_vector.hpp>

#include "membership/link_watch.hpp"
#include "membership/machine_watch.hpp"

namespace gridcast::membership {

class Neighbours {
 public:
  using Directions = boost::container::static_vector<Direction, 4>;

  // `map` is the node's latest, whichever that is at the time. Links that it cuts at first are
  // never tried.
  Neighbours(const Map& map, const Placement& placement, NodeId self, const Timers& timeouts,
             std::uint64_t nonce, fabric::Router& router);
  Neighbours(const Neighbours&) = delete;

  void set_time(Time now);
  // Amid long work, which is then no stall. `now` is by the real clock.
  void showed_life(Time now);
  // A clock that all but stops while this process is paused or starved, so that it never blames
  // others for what it slept through.
  Time awake() const { return awake_; }
  // Sends the heartbeats and probes that are due.
  void advance();
  // When to advance again. Ask after the node has sent all that it has to send.
  Time wake_at();
  void on_recovery();
  void on_survey();
  void on_stalled(const Stalled& stalled);
  // This node has no majority in reach, so the silence until now may be its own fault or anybody's.
  void discount_silence() { silence_counts_from_ = awake_; }
  // A member that a survey had missed has been heard by way of a new process at this link.
  void on_way_to_missing(Direction link) { watches_[index(link)].value().on_way_to_missing(); }
  void on_new_map();

  void on_change(Direction link, fabric::LinkChange change);
  void on_hello(Direction link, const fabric::Label& hello);
  void on_probe(const fabric::Packet& probe);
  // Returns the message that this packet completes, if it is to be heeded.
  std::optional<Bytes> on_message(Direction link, const fabric::Packet& piece);
  // False if there can have been no news since it was last asked.
  bool take_changed() { return std::exchange(changed_, false); }
  std::optional<LinkWatch::News> next_news();
  // Whether the port's share has been lowered since this was last asked.
  bool take_port_slowed() { return std::exchange(port_slowed_, false); }
  Share port_share() const { return port_.share(); }
  // In bytes a second: what a full share is, and what this machine carries if it was found slow.
  double full_rate() const { return port_.full_rate(); }
  double slow_machine_rate() const { return machine_.slow_rate(); }

  void send(Direction to, const Message& message);
  void flood(const Message& message, std::optional<Direction> except);
  // For news that is repeated, and would fill a link that crawls.
  void send_where_room(const Message& message);

  bool up(Direction link) const { return watches_[index(link)] && watches_[index(link)]->up(); }
  Directions up_links() const;
  LinkReport report(Direction link) const;
  // A survey gives a node up at once if all its links are silent. So here a link is only down until
  // a whole timeout has passed since silence was last discounted.
  LinkReport report_to_survey(Direction link) const;
  LinkState state(Direction link) const { return report(link).state; }
  Share share_by_both_ends(Direction link) const {
    return up(link) ? watches_[index(link)]->share_by_both_ends() : Share{};
  }
  LinkHealth health(Direction link) const;
  double slow_rate(Direction link) const;
  // Whether the link is on probation, and the map could do without it.
  bool better_left_out(Direction link);
  Duration silent_for(Direction link) const;
  void ask_for_pardon(bool asks) { stalls_.ask_for_pardon(asks); }
  void on_admitted();
  void set_retired(bool retired);
  void forgive(Direction link);
  void say_farewell();
  bool has_heard_farewell(Direction link) const {
    return watches_[index(link)] && watches_[index(link)]->has_heard_farewell();
  }
  bool awaits_farewells() const;
  void list_working_set(base::WorkingSet& set) const {
    set.add(shape_, changed_);
    port_.list_working_set(set);
    machine_.list_working_set(set);
  }

 private:
  void send_bytes(Direction to, std::span<const std::byte> message);
  void notice_jam();
  bool hears_nobody() const;

  Shape shape_;
  NodeId self_;
  Timers timeouts_;
  fabric::Router& router_;
  std::optional<Time> now_;
  Time awake_;
  std::optional<Time> showed_life_at_;
  Duration longest_silence_{};  // Since `now_`.
  OwnStalls stalls_;
  std::uint64_t bytes_in_ = 0;  // By the last heartbeat.
  Time took_in_at_;             // The last heartbeat by which any more had come.
  std::optional<Time> silence_counts_from_;
  Time next_beat_;
  Time next_tick_ = kNever;
  bool changed_ = false;
  PortWatch port_;
  bool port_slowed_ = false;
  std::array<std::optional<LinkWatch>, 4> watches_;
  MachineWatch machine_;
};

}  // namespace gridcast::membership
