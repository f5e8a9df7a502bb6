// A node's four links, as its progress thread sees them: what the lines carry goes to the node,
// less what a silent cut loses.
#pragma once

#include "engine/node.hpp"
#include "runtime/switchboard.hpp"

namespace gridcast::runtime {

class Links {
 public:
  Links(const Settings& settings, Poller& poller, Switchboard& switchboard);

  void open(engine::Node& node, Direction direction, LineNumber number, Line line);
  void neighbour_gone(Direction direction) { sides_[index(direction)].gone = true; }
  void send(Direction direction, const fabric::Packet& packet, Time needed_by);
  // Passes on all that has come, and the news of lines that broke.
  void deliver(engine::Node& node);
  // Before the thread sleeps `until`. Returns when it must wake, which may be sooner.
  Time settle(Time until);
  // Sends what is held back, and waits a moment for the neighbours to have it.
  void hang_up();

  // False if it is none of this node's links.
  bool apply(const SilentCut& cut);
  void corrupt_next(Direction direction) { sides_[index(direction)].corrupt_next = true; }

 private:
  struct Side {
    std::unique_ptr<Connection> connection;
    LineNumber number = LineNumber::none;
    bool gone = false;  // News that the node has not had yet.
    bool loses_outgoing = false;
    bool loses_incoming = false;
    bool corrupt_next = false;
  };

  bool drain(engine::Node& node, Direction direction);

  const Settings& settings_;
  Poller& poller_;
  Switchboard& switchboard_;
  std::array<Side, 4> sides_;
  std::vector<fabric::Packet> arrivals_;
  Time last_arrival_;  // Of anything sent.
};

}  // namespace gridcast::runtime
