// Long collectives on any connected map. The whole vector goes round rings that
// run along the rows and step around holes, and each of its c shares jumps from row to row on a
// track of its own (see snake/). A port carries at most (1 + 1/c) n each way.
#include <algorithm>
#include <utility>

#include "plan/algorithm.hpp"
#include "plan/patterns/snake/lanes.hpp"

namespace gridcast::plan {
namespace {

// A vector that leaves its port within this many latencies is not worth laying a snake for.
constexpr int kShortestInLatencies = 4;

// A track forks at each stage, so every other packet waits for its twin. Where there are two trips,
// the port has the other one's to send meanwhile. A reduce waits for both twins, and unless its
// leaves are paced (see snake/lanes.cpp), behind their early packets too.
Cost cost_of(const CommTopology& topology, const Problem& problem, std::size_t shares,
             double stages) {
  const double trips = problem.collective == Collective::allreduce ? 2 : 1;
  const double extra_shares = problem.blocks.empty() ? trips : 2;
  Cost cost{.port_bytes = static_cast<double>(problem.bytes) * (trips + extra_shares / shares),
            .depth = stages,
            .subflows = static_cast<double>(shares)};
  if (problem.collective == Collective::broadcast) {
    cost.queued = stages / 2;
  } else if (problem.collective == Collective::reduce) {
    cost.depth += stages / 2;
    cost.queued = topology.forwarding == Forwarding::port ? 2.5 * stages : 0;
  } else {
    cost.hidden_depth = stages / 2;
  }
  return cost;
}

// A leg that steps round damage is several hops long.
double hops_of(const std::optional<TripLayout>& journey, const Snake& snake) {
  return journey ? static_cast<double>(journey->trunks.longest) * snake.mean_leg() : 0;
}

// Where there are two trips, the ports are busy with one while the other fills.
Cost cost_of(const SnakeLayout& snake_layout, const PlanContext& context, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  const auto inward = static_cast<double>(depth_of(snake_layout.inward));
  const auto outward = static_cast<double>(depth_of(snake_layout.outward));
  Cost cost =
      cost_of(context.topology(), problem, snake_layout.shares(), std::max(inward, outward));
  std::tie(cost.hidden_hops, cost.hops) =
      std::minmax({hops_of(snake_layout.inward, *snake_layout.snake),
                   hops_of(snake_layout.outward, *snake_layout.snake)});
  cost.largest_packet = std::min(bytes / snake_layout.shares(),
                                 packet_within(snake_layout.largest_packet(), problem));
  cost.borrows = true;
  // Unless a node has nothing else to do, a far leg is at best relayed by three full ports.
  const bool all_are_busy = context.members().size() == context.map().live_count();
  if (!context.may_borrow() && all_are_busy && snake_layout.snake->mean_leg() > 1)
    cost.port_bytes += cost.port_bytes / 3;
  return cost;
}

// The rings carry nearly all the bytes, so they show which way a snake should lie among machines.
// This is for a vector of one byte.
ResourceLoad fullest_network(const CommTopology& topology, const Snake& snake) {
  if (topology.placement.machines() == 1) return {};
  Load load(topology);
  for (const Ring& ring : snake.rings()) {
    for (const Stop& stop : ring) load.add(stop.node, {.route = stop.leg}, 1);
  }
  return load.fullest(Resource::Kind::machine_in);
}

double score_of(const SnakeLayout& snake_layout, const PlanContext& context, const Problem& problem,
                ResourceLoad network) {
  const Cost cost = cost_of(snake_layout, context, problem);
  network.bytes *= cost.port_bytes;
  return predict(cost, context.topology(), problem, {.fullest = network}).score();
}

const SnakeLayout* best(const PlanContext& context, const Problem& problem) {
  const SnakeLayout* best = nullptr;
  double lowest = 0;
  const Snake* snake = nullptr;  // Layouts that share one follow each other.
  ResourceLoad network;
  for (const SnakeLayout& snake_layout : itineraries(context, problem.collective, problem.root)) {
    if (problem.element > snake_layout.largest_packet()) continue;
    if (std::exchange(snake, snake_layout.snake.get()) != snake_layout.snake.get())
      network = fullest_network(context.topology(), *snake);
    const double score = score_of(snake_layout, context, problem, network);
    if (best != nullptr && score >= lowest) continue;
    best = &snake_layout;
    lowest = score;
  }
  return best;
}

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  const LinkSpeed& speed = context.topology().speed;
  if (speed.transmission(problem.bytes) < kShortestInLatencies * speed.latency) return std::nullopt;
  const SnakeLayout* snake_layout = best(context, problem);
  return snake_layout ? std::optional(cost_of(*snake_layout, context, problem)) : std::nullopt;
}

// A share crosses all the rings, and then goes round the last. Where rows cannot wrap round, a ring
// takes in two of them.
Cost least_cost(const PlanContext& context, const Problem& problem) {
  const Shape& shape = context.shape();
  double stages = context.extent().least_radius();
  if (context.extent().fills_grid())
    stages += (shape.wrap ? 1 : 2) * (std::min(shape.rows, shape.columns) - 2);
  return cost_of(context.topology(), problem, kMostShares, std::max(stages, 1.0));
}

void write(Plan& plan) { write_lanes(plan, *best(plan.context(), plan.problem())); }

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
