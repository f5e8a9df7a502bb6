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

#include <optional>
#include <vector>

#include "fabric/router.hpp"
#include "grid/map.hpp"

namespace gridcast::membership {

// A probe is all label. The fields that each kind uses are named beside it.
enum class Probe : std::uint32_t {
  ping,          // Over the link. `owner` is the sender's time, and `amount` the bytes ahead of it.
  pong,          // Echoes both.
  ping_around,   // `owner` is the sender's time.
  pong_around,   // Echoes it. `amount` acknowledges that many packets of the link's session `tag`.
  dropped,       // Around the link. The sender has ended the link's session `tag`.
  stalled,       // Around the link. The sender's connection is stalled, and may be replaced.
  train,         // Packet `amount` of train `sequence`.
  train_time,    // Over the link and around it. The quickest quarter of train `sequence` took
                 // `owner` ns, and `amount` bytes of data came in beside the train.
                 // Its last three quarters and that data came at `check` bytes a second.
  mark,          // Around the link, which has been given `amount` packets. For test `sequence`.
  no_backlog,    // Around the link, which ran dry during test `sequence`.
  backlog_rate,  // Around the link. Its data came at `owner` bytes a second during test
                 // `sequence`, and other links' at `check`.
};

class Prober {
 public:
  // `map` is the node's latest, whichever that is at the time.
  Prober(const Map& map, NodeId self, Direction link, fabric::Router& router)
      : map_(map), self_(self), link_(link), router_(router) {}

  fabric::Router& router() const { return router_; }
  Direction link() const { return link_; }
  fabric::LinkSession& session() const { return router_.session(link_); }

  bool link_is_in_map() const { return map_.across(self_, link_).has_value(); }
  // Empty if the link is the only way to the neighbour.
  const std::vector<Route>& ways_around();
  void on_new_map() { ways_around_.reset(); }

  void send(Probe probe, fabric::Label label, Route route, fabric::Payload padding = {});
  void send_over(Probe probe, const fabric::Label& label) { send(probe, label, Route(link_)); }
  // For a probe that only fetches an acknowledgement, and is not worth a wake-up of its own.
  void send_unhurried(Probe probe, fabric::Label label, Duration patience);
  void send_around(Probe probe, const fabric::Label& label);

 private:
  const Map& map_;
  NodeId self_;
  Direction link_;
  fabric::Router& router_;
  std::optional<std::vector<Route>> ways_around_;
};

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline double rate_of(std::size_t bytes, Duration time) {
  return static_cast<double>(bytes) / seconds(std::max(time, Duration(1)));
}
inline std::uint64_t to_word(Time time) { return time.time_since_epoch().count(); }
inline Time time_in(const fabric::Label& probe) { return Time(Duration(probe.owner)); }

}  // namespace gridcast::membership
