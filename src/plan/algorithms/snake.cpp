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

// A track forks at each stage, so every other packet waits for its twin. Where there are two trips,
// the port has the other one's to send meanwhile. A reduce waits for both twins, and unless its
// leaves are paced (see snake/lanes.cpp), behind their early packets too.
Cost cost_of(const Site& site, const Problem& problem, std::size_t shares, double stages) {
  const double trips = problem.collective == Collective::allreduce ? 2 : 1;
  const double extra_shares = problem.blocks.empty() ? trips : 2;
  Cost cost{.port_bytes = static_cast<double>(problem.bytes) * (trips + extra_shares / shares),
            .depth = stages,
            .strands = static_cast<double>(shares)};
  if (problem.collective == Collective::broadcast) {
    cost.queued = stages / 2;
  } else if (problem.collective == Collective::reduce) {
    cost.depth += stages / 2;
    cost.queued = site.forwarding == Forwarding::port ? 2.5 * stages : 0;
  } else {
    cost.hidden_depth = stages / 2;
  }
  return cost;
}

// A leg that steps round damage is several hops long.
double hops_of(const std::optional<Journey>& journey, const Snake& snake) {
  return journey ? static_cast<double>(journey->tracks.longest) * snake.mean_leg() : 0;
}

// Where there are two trips, the ports are busy with one while the other fills.
Cost cost_of(const Itinerary& itinerary, const Ground& ground, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  const auto inward = static_cast<double>(depth_of(itinerary.inward));
  const auto outward = static_cast<double>(depth_of(itinerary.outward));
  Cost cost = cost_of(ground.site(), problem, itinerary.shares(), std::max(inward, outward));
  std::tie(cost.hidden_hops, cost.hops) = std::minmax(
      {hops_of(itinerary.inward, *itinerary.snake), hops_of(itinerary.outward, *itinerary.snake)});
  cost.largest_packet =
      std::min<double>(bytes / itinerary.shares(), itinerary.largest_packet() - problem.element);
  cost.borrows = true;
  // Unless a node has nothing else to do, a far leg is at best relayed by three full ports.
  const bool all_are_busy = ground.members().size() == ground.map().live_count();
  if (!ground.may_borrow() && all_are_busy && itinerary.snake->mean_leg() > 1)
    cost.port_bytes += cost.port_bytes / 3;
  return cost;
}

// The rings carry nearly all the bytes, so they show which way a snake should lie among machines.
Burden fullest_network(const Site& site, const Snake& snake, double bytes) {
  if (site.placement.machines() == 1) return {};
  Load load(site);
  for (const Ring& ring : snake.rings()) {
    for (const Stop& stop : ring) load.add(stop.node, {.route = stop.leg}, bytes);
  }
  return load.fullest(Resource::Kind::machine_in);
}

double score_of(const Itinerary& itinerary, const Ground& ground, const Problem& problem) {
  const Cost cost = cost_of(itinerary, ground, problem);
  const Site& site = ground.site();
  const Routed rings{.fullest = fullest_network(site, *itinerary.snake, cost.port_bytes)};
  return predict(cost, site, problem, rings).score();
}

const Itinerary* best(const Ground& ground, const Problem& problem) {
  const Itinerary* best = nullptr;
  double lowest = 0;
  for (const Itinerary& itinerary : itineraries(ground, problem.collective, problem.root)) {
    const double score = score_of(itinerary, ground, problem);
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

// A share crosses all the rings, and then goes round the last. Where rows cannot wrap round, a ring
// takes in two of them.
Cost least_cost(const Ground& ground, const Problem& problem) {
  const Shape& shape = ground.shape();
  double stages = ground.extent().least_radius();
  if (ground.extent().fills_grid())
    stages += (shape.wrap ? 1 : 2) * (std::min(shape.rows, shape.columns) - 2);
  return cost_of(ground.site(), problem, kMostShares, std::max(stages, 1.0));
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
