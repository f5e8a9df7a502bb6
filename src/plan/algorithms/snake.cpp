// Long collectives on any connected map. The whole vector goes round rings that
// run along the rows and step around holes, and each of its c shares jumps from row to row on a
// track of its own (see snake/). A port carries at most (1 + 1/c) n each way.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/snake/lanes.hpp"

namespace gridcast::plan {
namespace {

// A vector that leaves its port within this many latencies is not worth laying a snake for.
constexpr int kShortestInLatencies = 4;
// Rows tend to share a machine, so a snake along the columns must be this much better.
constexpr double kColumnsHandicap = 1.05;
// Packets on a ring often wait for one that has jumped in.
constexpr double kPacketTimesPerStage = 1.5;
// Measured. A reduce on a single ring takes about as long as on stacked rings this much deeper.
constexpr double kSingleRingReduce = 1.5;
// Without routers, a cut costs the snake's sums more than it costs packed trees.
constexpr double kRiskWithoutRouters = 0.04;

// What the simulator shows beyond the layout's own counts.
struct Measured {
  double idle_depth = 1;
  double overlap = 0;
  double lost_vectors = 0;  // The time for which full ports nonetheless stand idle.
  double relays = 1;        // The share of them that shows, where ports catch up in another phase.
};

Measured measured(const Ground& ground, Collective collective) {
  switch (collective) {
    case Collective::broadcast:
      return {.idle_depth = 1.1};
    case Collective::reduce:
      // Leaves that keep no pace crowd out what the root is waiting for (see snake/lanes.cpp).
      return ground.site().forwarding == Forwarding::port ? Measured{0.7, 0, 0.25, 0.75}
                                                          : Measured{1};
    case Collective::allreduce:
      return {.idle_depth = 0.55, .overlap = 0.1, .relays = 0.75};
    default:
      // Blocks go to or from the origins while little else moves.
      return {.idle_depth = 0.45, .lost_vectors = 0.2, .relays = 0.75};
  }
}

Cost cost_of(const Ground& ground, const Problem& problem, std::size_t shares, double stages) {
  const auto bytes = static_cast<double>(problem.bytes);
  const Measured found = measured(ground, problem.collective);
  const double trips = problem.collective == Collective::allreduce ? 2 : 1;
  const double extra_shares = problem.blocks.empty() ? trips : 2;
  Cost cost{.port_bytes = bytes * (trips + found.lost_vectors + extra_shares / shares),
            .depth = kPacketTimesPerStage * stages,
            .idle_depth = found.idle_depth,
            .overlap = found.overlap};
  cost.window_packets *= static_cast<double>(shares);
  if (trips == 2 && ground.site().forwarding == Forwarding::port) cost.risk = kRiskWithoutRouters;
  return cost;
}

double hops_of(const std::optional<Journey>& journey) {
  return journey ? static_cast<double>(journey->tracks.longest) : 0;
}

Cost cost_of(const Itinerary& itinerary, const Ground& ground, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  const bool is_slow = !itinerary.outward && itinerary.snake->rings().size() == 1;
  const auto inward =
      static_cast<double>(depth_of(itinerary.inward)) * (is_slow ? kSingleRingReduce : 1);
  const auto outward = static_cast<double>(depth_of(itinerary.outward));
  Cost cost = cost_of(ground, problem, itinerary.shares(), std::max(inward, outward));
  if (!problem.blocks.empty()) cost.depth += std::min(inward, outward);
  cost.hops = hops_of(itinerary.inward) + hops_of(itinerary.outward);
  cost.piece_bytes =
      std::min<double>(bytes / itinerary.shares(), itinerary.largest_packet() - problem.element);
  cost.borrows = true;
  cost.joins_neighbours = itinerary.snake->passings() == 0;
  if (!ground.may_borrow() && !cost.joins_neighbours) {
    const double trips = problem.collective == Collective::allreduce ? 2 : 1;
    // At best, a leg is spread over three ways.
    cost.relays = {.flow_bytes = measured(ground, problem.collective).relays * trips * bytes,
                   .flows = static_cast<double>(itinerary.snake->most_passing()) / 3};
  }
  return cost;
}

const Itinerary* best(const Ground& ground, const Problem& problem) {
  const Itinerary* best = nullptr;
  double lowest = 0;
  for (const Itinerary& itinerary : itineraries(ground, problem.collective, problem.root)) {
    const double handicap = itinerary.snake->frame().lie() == Lie::rows ? 1 : kColumnsHandicap;
    // Layouts differ mostly in depth, so they are compared as if all of it showed.
    Cost cost = cost_of(itinerary, ground, problem);
    cost.idle_depth = 1;
    const double score = handicap * tune(cost, ground.site(), problem).score;
    if (best != nullptr && score >= lowest) continue;
    best = &itinerary;
    lowest = score;
  }
  return best;
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const LinkSpeed& speed = ground.site().speed;
  if (speed.transmission(problem.bytes) < kShortestInLatencies * speed.latency) return std::nullopt;
  const Itinerary* itinerary = best(ground, problem);
  return itinerary ? std::optional(cost_of(*itinerary, ground, problem)) : std::nullopt;
}

Cost least_cost(const Ground& ground, const Problem& problem) {
  return cost_of(ground, problem, kMostShares, ground.least_radius());
}

void write(Plan& plan) { write_lanes(plan, *best(plan.ground(), plan.problem())); }

}  // namespace

Algorithm snake_algorithm() {
  return {.name = "snake",
          .collectives = {Collective::broadcast, Collective::reduce, Collective::allreduce,
                          Collective::allgather, Collective::reduce_scatter},
          .summary = "rings that step around holes, and a track across them for each share",
          .cost = cost,
          .least_cost = least_cost,
          .write = write};
}

}  // namespace gridcast::plan
