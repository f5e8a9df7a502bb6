// Long broadcast, reduce and allreduce on any connected map. The whole vector goes round rings that
// run along the rows and step around holes, and each of its c shares jumps from row to row on a
// track of its own (see snake/). A port carries at most (1 + 1/c) n each way.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/snake/lanes.hpp"

namespace gridcast::plan {
namespace {

constexpr std::array<std::size_t, 5> kShareCounts = {8, 16, 24, 28, kMostShares};
// A vector that leaves its port within this many latencies is not worth laying a snake for.
constexpr int kShortestInLatencies = 4;
// Rows tend to share a machine, so a snake along the columns must be this much better.
constexpr double kColumnsHandicap = 1.05;
// Packets on a ring often wait for one that has jumped in.
constexpr double kPacketTimesPerStage = 1.5;

using Itineraries = std::vector<Itinerary>;

// The shares' origins are spread evenly over `starts`, which follow one another on a ring.
void add_itineraries(const Wiring& wiring, const std::shared_ptr<const Snake>& snake,
                     const std::vector<NodeId>& starts, Collective collective, Itineraries& all) {
  const auto course = [&](NodeId start, Trip trip, bool is_needed) {
    return is_needed ? std::make_shared<Course>(snake->course(wiring, start, trip)) : nullptr;
  };
  const auto inward = course(starts.back(), Trip::inward, collective != Collective::broadcast);
  const auto outward = course(starts.front(), Trip::outward, collective != Collective::reduce);
  for (const std::size_t shares : kShareCounts) {
    Itinerary itinerary{snake};
    for (std::size_t share = 0; share < shares; ++share) {
      itinerary.origins.push_back(starts[share * starts.size() / shares]);
    }
    const auto lay = [&](const std::shared_ptr<Course>& along, std::optional<Journey>& journey) {
      if (!along) return true;
      if (auto tracks = lay_tracks(*along, itinerary.origins))
        journey = {along, std::move(*tracks)};
      return journey.has_value();
    };
    if (lay(inward, itinerary.inward) && lay(outward, itinerary.outward)) {
      all.push_back(std::move(itinerary));
    }
  }
}

// Origins that lie side by side in the middle ring keep every port busy from the start.
std::vector<NodeId> starts_without_root(const Snake& snake) {
  const Ring& ring = snake.rings()[snake.rings().size() / 2];
  std::vector<NodeId> starts(std::min<std::size_t>(ring.size(), 2 * snake.frame().columns()));
  std::ranges::transform(ring.begin(), ring.begin() + std::ssize(starts), starts.begin(),
                         &Stop::node);
  return starts;
}

double depth_of(const std::optional<Journey>& journey) {
  return journey ? static_cast<double>(journey->tracks.depth) : 0;
}

// About as shallow as a healthy mesh allows, with the most shares, so other snakes need not be
// tried.
bool is_good_enough(const Itinerary& itinerary, const Shape& shape) {
  const int depth = shape.rows + shape.columns + 2 * std::min(shape.rows, shape.columns);
  return itinerary.shares() == kMostShares &&
         std::max(depth_of(itinerary.inward), depth_of(itinerary.outward)) <= depth;
}

template <Collective Kind>
struct ItinerariesFor : Itineraries {
  explicit ItinerariesFor(const Ground& ground, std::optional<NodeId> root = {}) {
    if (ground.members().size() != ground.own_map().live_count()) return;
    const Wiring wiring(ground.own_map());
    for (const Lie lie : {Lie::rows, Lie::columns}) {
      for (const Coil coil : {Coil::stacked, Coil::single}) {
        const auto snake = std::make_shared<const Snake>(wiring, ground.members(), lie, coil);
        add_itineraries(wiring, snake, root ? std::vector{*root} : starts_without_root(*snake),
                        Kind, *this);
        if (!empty() && is_good_enough(back(), ground.shape())) return;
      }
    }
  }
};

const Itineraries& itineraries(const Ground& ground, const Problem& problem) {
  switch (problem.collective) {
    case Collective::broadcast:
      return ground.layout<ItinerariesFor<Collective::broadcast>>(problem.root);
    case Collective::reduce:
      return ground.layout<ItinerariesFor<Collective::reduce>>(problem.root);
    default:
      return ground.layout<ItinerariesFor<Collective::allreduce>>();
  }
}

Cost cost_of(const Itinerary& itinerary, const Ground& ground, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  const double share = bytes / itinerary.shares();
  const double trips = itinerary.inward && itinerary.outward ? 2 : 1;
  const double relays = ground.may_borrow() ? 0 : itinerary.snake->most_passing();
  const double inward = depth_of(itinerary.inward);
  const double outward = depth_of(itinerary.outward);
  return {.port_bytes = trips * (bytes * (1 + relays) + share),
          .depth = kPacketTimesPerStage * std::max(inward, outward),
          .hops = inward + outward,
          .piece_bytes = std::min<double>(share, itinerary.largest_packet() - problem.element),
          .borrows = true};
}

const Itinerary* best(const Ground& ground, const Problem& problem) {
  const Itinerary* best = nullptr;
  double lowest = 0;
  for (const Itinerary& itinerary : itineraries(ground, problem)) {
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

void write(Plan& plan) { write_lanes(plan, *best(plan.ground(), plan.problem())); }

}  // namespace

Algorithm snake_algorithm() {
  return {.name = "snake",
          .collectives = {Collective::broadcast, Collective::reduce, Collective::allreduce},
          .summary =
              "rings that step around holes, and a track across them for each share of the vector",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
