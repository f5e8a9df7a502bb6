// The connections between neighbours, behaving as TCP does when processes and cables fail.
#pragma once

#include "engine/node.hpp"
#include "sim/real_links.hpp"
#include "sim/simulation.hpp"

namespace gridcast::sim {

enum class Presence : std::uint8_t {
  silent,     // Not started yet, or without power.
  refusing,   // The machine is on and the process is gone.
  listening,  // Perhaps paused.
};

// Of one direction of a link. It outlasts the nodes at its ends.
struct Condition {
  double damaged_share = 0;
  double bandwidth_share = 1;
  Time stalled_until;
};

class Network {
 public:
  Network(const Setup& setup, Clock& clock, std::uint64_t seed);
  Network(const Network&) = delete;

  // Ends the node's connections, and forgets whatever it has not been given yet.
  void set_presence(NodeId node, Presence presence);
  void set_cut(Link one_way, bool cut);
  void reset(Link link);
  void abort(Link link);
  void stall_connection(Link one_way, Time until);
  void redial(NodeId from, Direction direction, fabric::Redial request);
  void set_damaged_share(Link one_way, double share);
  Condition& condition(Link one_way) { return end(one_way.first, direction_of(one_way)).sent; }
  double bandwidth_share(NodeId from, Direction direction) {
    return end(from, direction).sent.bandwidth_share;
  }

  void set_bandwidth_share(Link one_way, double share);
  void set_port_shares(NodeId node, double inward, double outward);

  void send(NodeId from, Direction direction, fabric::Packet&& packet, Time needed_by);
  std::size_t unacknowledged_bytes(NodeId from, Direction direction);
  // All that the neighbour has yet to read, as if there were no ring or socket to hold any.
  std::size_t backlog_bytes(NodeId from, Direction direction);
  std::size_t bytes_arriving(NodeId to, Direction from);
  // Whether some of the node's neighbours are on its machine, and some on others.
  bool shares_network(NodeId node) const;
  // Gives the node all that has come, and returns when it needs the next thing that has not.
  Time deliver(NodeId to, engine::Node& node);
  void list_working_set(NodeId node, base::WorkingSet& set) const;
  std::uint64_t packets_carried() const;
  // Whether nodes that are no neighbours share nothing, not even random draws.
  bool is_local() const { return is_local_; }

 private:
  enum class Connection : std::uint32_t { none };
  enum class News : std::uint8_t { packet, connected, disconnected, reachable, gone };

  struct End {
    std::optional<NodeId> neighbour;
    Connection connection{};  // The socket's.
    Connection known{};       // The node's, which lags until it has heard the news.
    bool loses_sent = false;
    Condition sent;
    bool expects_neighbour = false;  // A refusal before first contact is no news.
    Time last_arrival;
    std::size_t unread_bytes = 0;  // Of the payloads in the inbox that came over this link.
    Connection stalled{};          // What this one is sent waits in `held`.
    std::vector<fabric::Packet> held;
  };
  struct Arrival {
    News news{};
    Direction direction{};
    Connection connection{};
    Time time;
    Time needed_by;
    WakeTurn posted_in;
    fabric::Packet packet;
  };
  struct alignas(base::kCacheLine) Station {
    Presence presence = Presence::silent;
    Direction sent_data_to{};  // Last. It is likely to do so again.
    std::atomic_flag is_being_posted_to;
    std::vector<Arrival> inbox;
    std::uint64_t packets_sent = 0;
    std::array<End, 4> ends;
  };

  End& end(NodeId node, Direction direction) {
    return stations_[index(node)].ends[index(direction)];
  }
  End& far_end(NodeId node, Direction direction) {
    return end(*end(node, direction).neighbour, opposite(direction));
  }
  Presence presence(NodeId node) const { return stations_[index(node)].presence; }

  Direction direction_of(Link one_way) const;
  // From the end of any real link's queues. Returns when the far machine has the packet.
  Time carry(NodeId from, Direction direction, fabric::Packet&& packet, Time needed_by);
  // Before a connection ends: what its real queues hold arrives at once, or is lost.
  void empty_queues(NodeId from, Direction direction, bool arrives);
  void post(NodeId to, Direction from, News news, fabric::Packet&& packet = {},
            Time needed_by = {});
  void hand_over(NodeId to, Arrival& arrival, engine::Node& node);
  void link_changed(NodeId node, Direction direction);
  void notice_close(NodeId node, Direction direction);
  void notice_refusal(NodeId node, Direction direction);
  void dial(NodeId node, Direction direction);

  Shape shape_;
  Placement placement_;
  Clock& clock_;
  Duration delay_;
  Duration dialling_;
  Random random_;
  NoisyMachines machines_;
  std::optional<RealLinks> real_links_;  // With emulation off.
  std::vector<Station> stations_;
  std::uint32_t connections_ = 0;
  bool is_local_;
};

}  // namespace gridcast::sim
