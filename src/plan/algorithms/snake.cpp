// Long broadcast, reduce and allreduce on any connected map. The whole vector follows one chain
// through the members, and each of its c shares takes its own shortcuts from row to row (see
// snake/tracks.hpp). A port carries (1 + 1/c) n each way, and a 32x32 grid is about 100 deep.
#include "plan/snake/snake.hpp"

#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/snake/lanes.hpp"

namespace gridcast::plan {
namespace {

constexpr std::array<std::size_t, 9> kShareCounts = {1, 4, 8, 12, 16, 20, 24, 28, kMostShares};
// A vector that leaves its port within this many latencies is not worth laying a snake for.
constexpr int kShortestInLatencies = 4;
// Rows tend to share a machine, so a snake along the columns must be this much better.
constexpr double kColumnsHandicap = 1.05;

Current current_of(Collective collective) {
  if (collective == Collective::allreduce) return Current::both;
  return collective == Collective::broadcast ? Current::from_hub : Current::to_hub;
}

struct Option {
  std::size_t snake = 0;
  Trips trips;
};

struct Options {
  Options(const Ground& ground, Current current, NodeId root)
      : snakes(lay_snakes(ground, current, root)) {
    for (std::size_t snake = 0; snake < snakes.size(); ++snake) {
      for (const std::size_t shares : kShareCounts) {
        all.push_back({snake, Trips(snakes[snake], current, shares)});
      }
    }
  }

  std::vector<Snake> snakes;
  std::vector<Option> all;
};

template <Current Way>
struct OptionsFor : Options {
  explicit OptionsFor(const Ground& ground, NodeId root = {}) : Options(ground, Way, root) {}
};

const Options& options_for(const Ground& ground, const Problem& problem) {
  const Current current = current_of(problem.collective);
  if (current == Current::both) return ground.layout<OptionsFor<Current::both>>();
  if (current == Current::to_hub) return ground.layout<OptionsFor<Current::to_hub>>(problem.root);
  return ground.layout<OptionsFor<Current::from_hub>>(problem.root);
}

double depth_of(const std::optional<Tracks>& tracks) {
  return tracks ? static_cast<double>(std::ranges::max(tracks->depths)) : 0;
}

Cost cost_of(const Snake& snake, const Trips& trips, const Ground& ground, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  const double share = bytes / trips.shares;
  const double passes = trips.inward && trips.outward ? 2 : 1;
  const double inward = depth_of(trips.inward);
  const double outward = depth_of(trips.outward);
  const Shape& shape = ground.shape();
  return {.port_bytes = passes * bytes * (1 + snake.relays) + (trips.shares > 1 ? share : 0),
          .depth = 1.5 * std::max(inward, outward),
          .hops = inward + outward + shape.rows + shape.columns,
          .piece_bytes = std::min<double>(share, trips.largest_packet() - problem.element),
          .borrows = true};
}

const Option& best(const Options& options, const Ground& ground, const Problem& problem) {
  std::vector<double> seconds;
  for (const Option& option : options.all) {
    const Snake& snake = options.snakes[option.snake];
    const Cost cost = cost_of(snake, option.trips, ground, problem);
    const double handicap = snake.lie == Lie::rows ? 1 : kColumnsHandicap;
    seconds.push_back(handicap * tune(cost, ground.site(), problem).score);
  }
  return options.all[std::ranges::min_element(seconds) - seconds.begin()];
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const LinkSpeed& speed = ground.site().speed;
  if (speed.transmission(problem.bytes) < kShortestInLatencies * speed.latency) return std::nullopt;
  const Options& options = options_for(ground, problem);
  if (options.all.empty()) return std::nullopt;
  const Option& option = best(options, ground, problem);
  return cost_of(options.snakes[option.snake], option.trips, ground, problem);
}

void write(Plan& plan) {
  const Options& options = options_for(plan.ground(), plan.problem());
  const Option& option = best(options, plan.ground(), plan.problem());
  write_snake(plan, options.snakes[option.snake], option.trips);
}

}  // namespace

Algorithm snake_algorithm() {
  return {.name = "snake",
          .collectives = {Collective::broadcast, Collective::reduce, Collective::allreduce},
          .summary = "one chain through any map, with shortcuts for each share of the vector",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
