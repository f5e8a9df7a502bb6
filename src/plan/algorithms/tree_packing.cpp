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

constexpr std::string_view kName = "tree-packing";
// A vector that leaves its port within this many latencies is not worth laying the trees for.
constexpr int kShortestInLatencies = 16;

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

// Routers carry the snake around holes and cuts for nothing.
bool is_worth_laying(const Ground& ground, const Problem& problem) {
  const Site& site = ground.site();
  const auto asked = site.algorithms.find(problem.collective);
  if (asked != site.algorithms.end() && asked->second == kName) return true;
  return !ground.may_borrow() &&
         site.speed.transmission(problem.bytes) >= kShortestInLatencies * site.speed.latency;
}

// Measured. Packets of different trees meet at every port, and a sum also waits for its timetable.
double packet_times_a_hop(Collective collective) {
  switch (collective) {
    case Collective::broadcast:
      return 2.1;
    case Collective::allreduce:
      return 2.8;
    default:
      return 4.4;
  }
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  if (!ground.members_are_connected() || !is_worth_laying(ground, problem)) return std::nullopt;
  const Packing& packing = packing_for(ground, problem);
  const bool goes_both_ways = problem.collective == Collective::allreduce;
  const std::size_t shares =
      packing.most_links() - (goes_both_ways ? 0 : std::min(packing.most_links(), packing.trees()));
  const double share = static_cast<double>(problem.bytes) / static_cast<double>(packing.trees());
  const auto height = static_cast<double>(packing.height());
  // A node reads one channel for each of its links, and one of its own for each tree of blocks.
  const std::size_t channels =
      packing.most_links() + (problem.blocks.empty() ? 0 : packing.trees());
  const std::size_t largest_packet =
      kMaxWindowBytes / (std::max<std::size_t>(channels, 1) * packed_window(problem.collective));
  Cost cost{.port_bytes = static_cast<double>(shares) * share,
            .depth = packet_times_a_hop(problem.collective) * height,
            .hops = goes_both_ways ? 2 * height : height,
            .piece_bytes = std::min<double>(share, largest_packet - problem.element)};
  if (!problem.blocks.empty()) {
    // An owner has its own block on one more link than it has the others'.
    cost.port_bytes += static_cast<double>(std::ranges::max(problem.blocks, {}, &Range::size).size);
    cost.hops *= 2;
  }
  return cost;
}

// The busiest port has at least one share more than the mean.
Cost least_cost(const Ground& ground, const Problem& problem) {
  Cost cost = bound_of(ground, problem);
  cost.port_bytes += static_cast<double>(problem.bytes / trees_for(ground));
  cost.depth = packet_times_a_hop(problem.collective) * ground.least_radius();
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
  return {.name = kName,
          .collectives = {Collective::broadcast, Collective::reduce, Collective::allreduce,
                          Collective::allgather, Collective::reduce_scatter},
          .summary = "many shallow trees between neighbours, which load all ports alike",
          .cost = cost,
          .least_cost = least_cost,
          .write = write};
}

}  // namespace gridcast::plan
