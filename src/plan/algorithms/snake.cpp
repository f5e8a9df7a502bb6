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

Cost cost_of(const Itinerary& itinerary, const Ground& ground, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  const double share = bytes / itinerary.shares();
  const auto inward = static_cast<double>(depth_of(itinerary.inward));
  const auto outward = static_cast<double>(depth_of(itinerary.outward));
  Cost cost{.port_bytes = bytes + share,
            .depth = kPacketTimesPerStage * std::max(inward, outward),
            .hops = inward + outward,
            .piece_bytes = std::min<double>(share, itinerary.largest_packet() - problem.element),
            .borrows = true,
            .joins_neighbours = itinerary.snake->passings() == 0};
  if (problem.collective == Collective::allreduce) cost.port_bytes *= 2;
  if (!ground.may_borrow() && !cost.joins_neighbours) {
    cost.relays = {(problem.collective == Collective::allreduce ? 2 : 1) * bytes,
                   itinerary.snake->most_passing() / 3.0};
  }
  // Blocks go to or from the origins while little else moves.
  if (!problem.blocks.empty()) {
    cost.port_bytes += share;
    cost.depth += std::min(inward, outward);
  }
  return cost;
}

const Itinerary* best(const Ground& ground, const Problem& problem) {
  const Itinerary* best = nullptr;
  double lowest = 0;
  for (const Itinerary& itinerary : itineraries(ground, problem.collective, problem.root)) {
    const double handicap = itinerary.snake->frame().lie() == Lie::rows ? 1 : kColumnsHandicap;
    const double score =
        handicap * tune(cost_of(itinerary, ground, problem), ground.site(), problem).score;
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
  Cost cost = bound_of(ground, problem);
  const double trips = problem.collective == Collective::allreduce ? 2 : 1;
  const auto bytes = static_cast<double>(problem.bytes);
  cost.port_bytes = trips * (bytes + bytes / kMostShares);
  cost.depth = kPacketTimesPerStage * ground.least_radius();
  return cost;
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
