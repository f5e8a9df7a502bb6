// The queues that a packet waits in with emulation off, none of which the nodes can see.
//
//     sockets --> sender's port --> link --> receiver's port
//
// The sender's port serves its four sockets in turn, as Linux does, so a packet to one neighbour
// may overtake a backlog to another. The other two queues are first in, first out, and drop
// nothing. A packet cuts through all three, so it takes as long as the slowest. Nodes with routers
// or with four ports have a card for each link, so their packets wait only for the link.
#pragma once

#include <deque>

#include "fabric/packet.hpp"
#include "grid/forwarding.hpp"
#include "sim/clock.hpp"

namespace gridcast::sim {

class RealLinks {
 public:
  // Takes each packet once it has crossed, and says when the far machine will have it.
  using Receiver = std::function<Time(NodeId from, Direction, fabric::Packet&&)>;

  RealLinks(const Shape& shape, LinkSpeed speed, Forwarding forwarding, Clock& clock,
            Receiver receiver);

  void set_link_share(NodeId from, Direction link, double share);
  void set_port_shares(NodeId node, double inward, double outward);

  void send(NodeId from, Direction link, fabric::Packet&& packet);
  // Empties one direction of a link, whose connection is ending, and returns what it held.
  std::deque<fabric::Packet> take_all(NodeId from, Direction link);
  std::size_t unacknowledged_bytes(NodeId from, Direction link);
  // Of the oldest packet, which is handed over only when it is whole.
  std::size_t bytes_crossed(NodeId from, Direction link);

 private:
  // When a packet's first and last bytes leave a queue.
  struct Passage {
    Time head;
    Time tail;
  };
  struct Way {
    double share = 1;
    std::deque<fabric::Packet> packets;  // Oldest first, in whichever queue each is.
    std::size_t in_socket = 0;           // So many of the newest.
    std::size_t before_link = 0;         // So many of those before them.
    std::deque<Passage> passages;        // Of the rest, through the last queue that each has met.
    std::size_t in_far_port = 0;         // So many of the oldest.
    bool link_is_busy = false;
    std::uint64_t plans = 0;       // For when the link is next free. Only the latest holds.
    std::uint32_t connection = 0;  // Events of an earlier one find nothing to move.
    std::size_t unacknowledged_bytes = 0;
    std::deque<std::pair<Time, std::size_t>> acknowledgements;  // On their way back.
  };
  struct Port {
    double inward_share = 1;
    double outward_share = 1;
    bool is_sending = false;
    std::size_t turn = 0;
    Time has_received_at;
    std::array<Way, 4> ways;
  };

  Way& way(NodeId from, Direction link) { return ports_[index(from)].ways[index(link)]; }
  Duration time_in_port(double share, std::size_t bytes) const;
  void serve_sockets(NodeId node);
  void serve_link(NodeId from, Direction link);
  void finish_at(Time tail, NodeId from, Direction link);
  void take_in(NodeId from, Direction link, std::size_t bytes, Time tail);
  void hand_over(NodeId from, Direction link);
  // Does nothing if the connection has ended by then.
  void on_way_at(Time time, NodeId from, Direction link, std::function<void()> action);

  Shape shape_;
  LinkSpeed speed_;
  Forwarding forwarding_;
  Clock& clock_;
  Receiver receiver_;
  std::vector<Port> ports_;
};

}  // namespace gridcast::sim
