// Reduce-scatter and collect along lines of members: the two halves of every bucket algorithm.
#pragma once

#include <functional>
#include <span>

#include "plan/plan.hpp"

namespace gridcast::plan {

// Data goes one way around a closed line, and both ways along an open one. Either way each port
// carries every share about once.
struct Line {
  enum class Kind : std::uint8_t { open, forward, backward };

  std::vector<NodeId> nodes;
  Kind kind = Kind::open;
  std::vector<Route> routes;  // From each node of a forward line to the next, if chosen.

  bool closed() const { return kind != Kind::open; }
  std::size_t size() const { return nodes.size(); }
};

// One direction of travel, seen from one position.
struct LinePass {
  std::vector<std::size_t> ahead;   // The positions that it goes on to, farthest first.
  std::vector<std::size_t> behind;  // Those that it came through, nearest first.
};
using LinePasses = boost::container::small_vector<LinePass, 2>;
LinePasses sweeps(const Line& line, std::size_t position);

// For each position, the bytes that it owns, in the order in which they travel.
using Chunk = boost::container::small_vector<Stripe, 1>;
using Chunks = std::vector<Chunk>;

// What some lines carry in all their rounds together.
struct LineTraffic {
  Collective phases{};  // A reduce_scatter, an allgather for a collect, or an allreduce for both.
  std::function<std::size_t(NodeId)> owned;  // The bytes of each node's share.

  bool is_reduced() const { return phases != Collective::allgather; }
  bool is_allgathered() const { return phases != Collective::reduce_scatter; }
};

// From each node of some closed lines to the next, beside a LinePlace's flows. The local node's.
struct RingFlows {
  Flow in{};
  Flow out{};
};
RingFlows flows_round_rings(Plan& plan, std::span<const Line> rings, std::size_t bytes);

// The local node's place on one of some lines. Each sweep is one lane, and the Flows below are
// local ones: one for each sweep, in order. A `window` must hold a round of the largest share.
class LinePlace {
 public:
  // Where a closed line's link is cut and must be relayed, shares take these ways round it in turn.
  // Each is a flow with a window of its own. The link's ends have no more links to offer.
  static constexpr std::size_t kWaysRoundCut = 3;

  LinePlace(Plan& plan, std::span<const Line> lines, const LineTraffic& cargo, std::size_t rounds,
            std::size_t window);

  std::size_t position() const { return position_; }
  const LinePasses& sweeps() const { return sweeps_; }
  Flows local_flows() const;
  Plan::LaneWriter lane_of_ring() const { return trunks_.front().lane; }

  // Adds this node's part, from `sources` or else its input, to the shares that pass. Returns what
  // the other nodes have added up of its own share.
  Flows reduce_scatter(const Chunks& shares, const Flows& sources = {});
  // Keeps the shares that pass, and copies them to `taps` if there are any. Returns the flows that
  // must each be given this node's own share.
  Flows allgather(const Chunks& shares, const Flows& taps = {});

 private:
  // The flows between two neighbours on a line, if any. Both ends call next() once for each share.
  struct Ways {
    Flows flows;
    std::size_t shares = 0;

    explicit operator bool() const { return !flows.empty(); }
    Flow next() { return flows[shares++ % flows.size()]; }
  };
  struct Trunk {
    Plan::LaneWriter lane;
    Ways in;
    Ways out;
  };

  void join_all(const Line& line, const LineTraffic& cargo);
  void join(const Line& line, std::size_t from, std::size_t to, std::size_t sweep,
            std::size_t bytes);
  void join_round_cut(const Line& line, std::size_t from, std::size_t to, const LineTraffic& cargo);

  Plan& plan_;
  std::size_t window_;
  std::size_t position_ = 0;
  bool closed_ = false;
  LinePasses sweeps_;
  std::vector<Trunk> trunks_;
};

}  // namespace gridcast::plan
