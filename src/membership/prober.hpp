// Sends probes to one neighbour: over the link to it, or around that link.
//
//     A ------- B      The ways around are the two squares that the link is a side of. Where the
//     |         |      map has neither, it is the shortest path that avoids the link. A way around
//     o ------- o      shares both end nodes with the link and nothing else, so comparing the two
//                      tells a fault of the link from a fault of a node.
//
// The squares are preferred for a second reason. When two rows lie on different machines, TCP may
// stall on all links between them at once. A square crosses that same gap, so such a stall is
// waited out like a pause, where a way round the whole torus would blame every one of those links.
#pragma once

#include "base/codec.hpp"
#include "fabric/router.hpp"
#include "grid/map.hpp"

namespace gridcast::membership {

// Asks the neighbour what has come. It is answered the way it came, over the link or around it.
struct Ping {
  enum class Way : std::uint8_t { over, around, behind_train };
  Way way{};
  Time at;                     // On the sender's awake clock.
  std::uint32_t packets = 0;   // That the link's session had been given by then.
  std::int64_t bytes_out = 0;  // That had left the sender by then, over all its links.
  auto fields() { return std::tie(way, at, packets, bytes_out); }
};

// A node reads its links before it answers, so these counts are true however late it is.
struct Pong {
  Ping ping;
  Time at;  // On the neighbour's clock.
  std::uint32_t session = 0;
  std::uint32_t packets = 0;  // Of that session, that have come in order.
  std::uint64_t bytes_over_link = 0;
  std::uint64_t bytes_in = 0;  // Over all the neighbour's links.
  std::int64_t bytes_out = 0;
  bool is_amid_packet = false;  // Of this link.

  // Whether some packet that was sent before `earlier` had still not come.
  bool has_overtaken(const Ping& earlier) const {
    return static_cast<std::int32_t>(earlier.packets - packets) > 0;
  }
  auto fields() {
    return std::tie(ping, at, session, packets, bytes_over_link, bytes_in, bytes_out,
                    is_amid_packet);
  }
};

// The sender has ended this session of the link, over which the neighbour could not hear of it.
struct SessionEnded {
  std::uint32_t session = 0;
  auto fields() { return std::tie(session); }
};

// The sender's connection is stalled, and may be replaced.
struct ConnectionStalled {
  auto fields() { return std::tie(); }
};

// For the node that watches a machine's network: bytes are waiting to cross between it and another.
struct BacklogBetweenMachines {
  std::uint32_t other_machine = 0;
  auto fields() { return std::tie(other_machine); }
};

// For a node's neighbours, from one of them: its port is busy with a packet that takes seconds.
struct NodeIsStillSending {
  NodeId node{};
  auto fields() { return std::tie(node); }
};

// The sender is waiting for its link to the receiver, and asks the receiver to go on waiting too.
struct StillInReach {
  auto fields() { return std::tie(); }
};

// So long a packet has crossed the link to the sender. See full_size_test.hpp.
struct FullSizeCrossed {
  std::uint32_t bytes = 0;
  auto fields() { return std::tie(bytes); }
};

using Probe = std::variant<Ping, Pong, SessionEnded, ConnectionStalled, BacklogBetweenMachines,
                           NodeIsStillSending, StillInReach, FullSizeCrossed>;

// The receiver may put a probe off for as long as `patience`, to save a wake-up.
void send_probe(fabric::Router& router, const Probe& probe, const Route& route,
                Duration patience = {});

// Sends packets of `each` bytes, headers included, until at least `bytes` have gone. Returns how
// many bytes that was.
inline constexpr double kLongestPadding = fabric::Payload::kMostZeros;
double send_padding(fabric::Router& router, const Route& route, double bytes,
                    double each = kLongestPadding);

inline Route there_and_back(Route way) {
  way.append(way.reversed());
  return way;
}

// Spaces out the pings of one kind while their answers are long in coming. At one a tick, they
// alone would fill a port that crawls, and its queue would grow until the hellos in it came too
// late.
class PingPace {
 public:
  // If so, the ping counts as sent.
  bool allows_ping(Time now);
  void on_answer(Time sent_at) { answered_ = std::max(answered_, sent_at); }

 private:
  Time sent_at_;        // The latest.
  Time waiting_since_;  // When the first to follow an answer or a long silence was sent.
  Time answered_;       // When the latest to be answered was sent.
};

class Prober {
 public:
  // `map` is the node's latest, whichever that is at the time.
  Prober(const Map& map, NodeId self, Direction link, fabric::Router& router)
      : map_(map), self_(self), link_(link), router_(router) {}

  fabric::Router& router() const { return router_; }
  Direction link() const { return link_; }
  fabric::LinkSession& session() const { return router_.session(link_); }
  // Such a link's rate is whatever TCP deals it at the moment, and so would a detour's be.
  bool shares_network() const { return router_.wire().shares_network(link_); }
  bool is_amid_packet() const { return router_.wire().bytes_arriving(link_) > 0; }
  Share share_in_map() const {
    return map_.rates().of(Link(self_, map_.shape().neighbour(self_, link_).value_or(self_)));
  }
  // The shares of this node's port and of the neighbour's, in the map.
  std::pair<Share, Share> ports() const {
    return {map_.rates().of(self_),
            map_.rates().of(map_.shape().neighbour(self_, link_).value_or(self_))};
  }

  bool has_live_neighbour() const {
    return map_.live(map_.shape().neighbour(self_, link_).value());
  }
  bool is_in_map() const { return map_.live(self_) && map_.across(self_, link_); }
  // Empty if the link is the only way to the neighbour.
  const std::vector<Route>& ways_around();
  void on_new_map();

  void send_around(const Probe& probe);
  // By every other link of each end, even if the map has left it out.
  void send_by_other_links(const Probe& probe);
  // Tells the neighbour's other neighbours, by ways that avoid it.
  void vouch_for_neighbour();
  void ping_over(Time now, Duration patience);
  // For the pings that go at every tick.
  void ping_over_if_due(Time now, Duration patience);
  void ping_around_if_due(Time now);
  void on_pong(const Pong& pong);
  Ping ping(Ping::Way way, Time now) const {
    return {way, now, session().sent(), router_.bytes_out()};
  }
  void answer(const Ping& ping, Duration patience);

 private:
  const Map& map_;
  NodeId self_;
  Direction link_;
  fabric::Router& router_;
  std::optional<std::vector<Route>> ways_around_;
  std::optional<std::vector<Route>> ways_by_other_links_;
  PingPace over_;
  PingPace around_;
};

}  // namespace gridcast::membership
