// A node's links to its neighbours: heartbeats, suspicion, and messages over those that are up.
#pragma once

#include <boost/container/static_vector.hpp>

#include "membership/link_watch.hpp"

namespace gridcast::membership {

class Neighbours {
 public:
  struct News {
    Direction link{};
    bool fell = false;  // Since the last news. It may be up again already.
    bool up = false;
  };
  using Directions = boost::container::static_vector<Direction, 4>;

  // Links that `first_map` cuts are never tried.
  Neighbours(const Map& first_map, NodeId self, const Timeouts& timeouts, std::uint64_t nonce,
             fabric::Router& router);

  void set_time(Time now);
  // A clock that all but stops while this process is paused or starved, so that it never blames
  // others for what it slept through.
  Time awake() const { return awake_; }
  // Returns when the next heartbeat is due.
  Time beat();

  void on_change(Direction link, fabric::LinkChange change);
  void on_hello(Direction link, const fabric::Label& hello);
  std::optional<News> next_news();

  void send(Direction to, const Message& message);
  void flood(const Message& message, std::optional<Direction> except);

  bool up(Direction link) const { return watches_[index(link)] && watches_[index(link)]->up(); }
  bool trusted(Direction link) const { return up(link) && watches_[index(link)]->trusted(awake_); }
  Directions up_links() const;
  LinkState state(Direction link) const;
  Duration silent_for(Direction link) const;
  void set_retired(bool retired);
  void forgive(Direction link);

 private:
  struct Told {
    std::uint64_t changes = 0;
    std::uint64_t falls = 0;
  };

  void send_bytes(Direction to, fabric::Payload payload);

  Duration heartbeat_;
  fabric::Router& router_;
  std::array<std::optional<LinkWatch>, 4> watches_;
  std::array<Told, 4> told_;
  std::optional<Time> now_;
  Time awake_;
  Time next_beat_;
};

}  // namespace gridcast::membership
