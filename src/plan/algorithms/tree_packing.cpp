// Long collectives on any connected map, for machines on which passing a packet on spends a port.
// The vector is split among many shallow spanning trees, laid so that every port carries about the
// same (see packing/). Every flow joins neighbours, so a hole needs no relay.
//
// A sum goes up trees that were laid as if no link were cut, so its share of a cut link is relayed.
// That is about a quarter of the vector each way. Its totals come down trees that avoid the cuts.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/packing/lanes.hpp"

namespace gridcast::plan {
namespace {

// The trees load columns as much as rows, and columns are what crosses between the emulator's
// machines. Where routers carry the snake round holes for nothing, that must be clearly worth it.
constexpr double kRiskWithRouters = 0.08;

// The busiest port is usually one share over the mean, so more trees are better. But each takes
// time to lay and lengthens the queue at every hop, and a large grid has more of both.
std::size_t trees_for(const Ground& ground) {
  constexpr std::size_t kMostMembersForMostTrees = 256;
  return ground.members().size() <= kMostMembersForMostTrees ? kMostTrees : kMostTrees / 2;
}

struct Trees : Packing {
  explicit Trees(const Ground& ground, std::optional<NodeId> root = {})
      : Packing(ground.own_map(), trees_for(ground), root) {}
};

const Packing& packing_for(const Ground& ground, const Problem& problem) {
  const bool has_root =
      problem.collective == Collective::broadcast || problem.collective == Collective::reduce;
  return has_root ? ground.layout<Trees>(problem.root) : ground.layout<Trees>();
}

// Packets of different trees meet at every port, and a sum also waits for its timetable. Few trees
// are as high as the highest.
struct Measured {
  double packet_times_a_hop = 0;
  double idle_depth = 0;
  double heights = 0;  // Of latency.
  double overlap = 0;
  double lost_vectors = 0;  // The time for which full ports nonetheless stand idle.
};

Measured measured(Collective collective) {
  switch (collective) {
    case Collective::broadcast:
      return {2.1, 0.73, 0.7, 0, 0.02};
    case Collective::reduce:
      return {4.4, 0.62, 0.7, 0, 0.05};
    case Collective::allreduce:
      return {2.8, 0.79, 1.6, 0.24, 0};
    case Collective::allgather:
      return {4.4, 0.36, 1.3, 0.35, 0.01};
    default:
      return {4.4, 0.51, 1.55, 0.53, 0.01};
  }
}

// All but the bytes of the busiest port.
Cost cost_of_height(const Ground& ground, const Problem& problem, double height) {
  const Measured found = measured(problem.collective);
  return {
      .port_bytes = found.lost_vectors * static_cast<double>(problem.bytes),
      .depth = found.packet_times_a_hop * height,
      .hops = found.heights * height,
      .piece_bytes = static_cast<double>(problem.bytes) / static_cast<double>(trees_for(ground)),
      .idle_depth = found.idle_depth,
      .overlap = found.overlap,
      .window_packets = static_cast<double>(trees_for(ground) * packed_window(problem.collective)),
      .risk = ground.may_borrow() ? kRiskWithRouters : 0};
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  if (!ground.members_are_connected()) return std::nullopt;
  const Packing& packing = packing_for(ground, problem);
  const bool goes_both_ways = problem.collective == Collective::allreduce;
  const std::size_t shares =
      packing.most_links() - (goes_both_ways ? 0 : std::min(packing.most_links(), packing.trees()));
  const double share = static_cast<double>(problem.bytes) / static_cast<double>(packing.trees());
  // A node reads one channel for each of its links, and one of its own for each tree of blocks.
  const std::size_t channels =
      packing.most_links() + (problem.blocks.empty() ? 0 : packing.trees());
  const std::size_t largest_packet =
      kMaxWindowBytes / (std::max<std::size_t>(channels, 1) * packed_window(problem.collective));
  Cost cost = cost_of_height(ground, problem, static_cast<double>(packing.height()));
  cost.port_bytes += static_cast<double>(shares) * share;
  cost.piece_bytes = std::min<double>(share, largest_packet - problem.element);
  if (!problem.blocks.empty()) {
    // An owner has its own block on one more link than it has the others'.
    cost.port_bytes += static_cast<double>(std::ranges::max(problem.blocks, {}, &Range::size).size);
  }
  return cost;
}

// Among many ports, the busiest has at least one share more than the mean.
Cost least_cost(const Ground& ground, const Problem& problem) {
  Cost cost = cost_of_height(ground, problem, ground.least_radius());
  cost.port_bytes += bound_of(ground, problem).port_bytes;
  if (ground.members().size() > kMostTrees) {
    cost.port_bytes += cost.piece_bytes;
  }
  return cost;
}

// Totals are only copied, so their trees may follow the cuts without changing a bit.
const Packing& packing_for_totals(const Plan& plan) {
  const Ground& actual = plan.actual();
  const bool differs =
      actual.members_are_connected() && actual.own_map() != plan.ground().own_map();
  return (differs ? actual : plan.ground()).layout<Trees>();
}

void write(Plan& plan) {
  const Packing& packing = packing_for(plan.ground(), plan.problem());
  switch (plan.problem().collective) {
    case Collective::broadcast:
      return write_lanes(plan, nullptr, &packing);
    case Collective::reduce:
      return write_lanes(plan, &packing, nullptr);
    case Collective::allreduce:
      return write_lanes(plan, &packing, &packing_for_totals(plan));
    default:
      return write_lanes(plan, &packing, &packing);
  }
}

}  // namespace

Algorithm tree_packing_algorithm() {
  return {.name = "tree-packing",
          .collectives = {Collective::broadcast, Collective::reduce, Collective::allreduce,
                          Collective::allgather, Collective::reduce_scatter},
          .summary = "many shallow trees between neighbours, which load all ports alike",
          .cost = cost,
          .least_cost = least_cost,
          .write = write};
}

}  // namespace gridcast::plan
