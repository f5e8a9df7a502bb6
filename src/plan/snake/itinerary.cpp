#include "plan/snake/itinerary.hpp"

#include <algorithm>
#include <set>

#include "plan/program.hpp"

namespace gridcast::plan {
namespace {

using Itineraries = std::vector<Itinerary>;

// From the fewest. A row has one jump for each of its nodes, so its length is often the most shares
// that can leave the first of some stacked rings.
std::set<std::size_t> share_counts(const Frame& frame) {
  constexpr std::size_t kFewest = 8;
  const std::size_t jumps = std::clamp<std::size_t>(frame.columns(), kFewest, kMostShares);
  return {kFewest, 16, 24, 28, kMostShares, jumps};
}

// The shares' origins are spread evenly over `starts`, which follow one another on a ring.
void add_itineraries(const Wiring& wiring, const std::shared_ptr<const Snake>& snake,
                     const std::vector<NodeId>& starts, Collective collective, Itineraries& all) {
  const auto course = [&](NodeId start, Trip trip, bool is_needed) {
    return is_needed ? std::make_shared<Course>(snake->course(wiring, start, trip)) : nullptr;
  };
  const auto inward = course(starts.back(), Trip::inward, collective != Collective::broadcast);
  const auto outward = course(starts.front(), Trip::outward, collective != Collective::reduce);
  for (const std::size_t shares : share_counts(snake->frame())) {
    Itinerary itinerary{snake};
    for (std::size_t share = 0; share < shares; ++share) {
      itinerary.origins.push_back(starts[share * starts.size() / shares]);
    }
    const auto lay = [&](const std::shared_ptr<Course>& along, std::optional<Journey>& journey) {
      if (!along) return true;
      std::optional<Tracks> tracks = lay_tracks(*along, itinerary.origins);
      if (tracks) journey = {along, std::move(*tracks)};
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

// Within this many times what a healthy mesh allows, and with the most shares.
bool is_shallow(const Itinerary& itinerary, const Shape& shape, std::size_t times) {
  const std::size_t depth = shape.rows + shape.columns + 2 * std::min(shape.rows, shape.columns);
  return itinerary.shares() == kMostShares &&
         std::max(depth_of(itinerary.inward), depth_of(itinerary.outward)) <= times * depth;
}

template <Collective Kind>
struct ItinerariesFor : Itineraries {
  explicit ItinerariesFor(const Ground& ground, std::optional<NodeId> root = {}) {
    if (ground.members().size() != ground.own_map().live_count()) return;
    const Shape& shape = ground.shape();
    const Wiring wiring(ground.own_map());
    for (const Lie lie : {Lie::rows, Lie::columns}) {
      for (const Coil coil : {Coil::stacked, Coil::single}) {
        const auto snake = std::make_shared<const Snake>(wiring, ground.members(), lie, coil);
        add_itineraries(wiring, snake, root ? std::vector{*root} : starts_without_root(*snake),
                        Kind, *this);
        if (!empty() && is_shallow(back(), shape, 1)) return;
      }
      // Columns then stand to gain too little to be worth laying out.
      if (shape.columns <= shape.rows && is_shallow(back(), shape, 2)) return;
    }
  }
};

}  // namespace

std::size_t Itinerary::largest_packet() const {
  const auto inlets = [&](const std::optional<Journey>& journey) {
    return journey ? shares() + 1 + journey->tracks.fullest_jump : 0;
  };
  return kMaxWindowBytes / (2 * (inlets(inward) + inlets(outward)));
}

const Itineraries& itineraries(const Ground& ground, Collective collective, NodeId root) {
  switch (collective) {
    case Collective::broadcast:
      return ground.layout<ItinerariesFor<Collective::broadcast>>(root);
    case Collective::reduce:
      return ground.layout<ItinerariesFor<Collective::reduce>>(root);
    default:
      return ground.layout<ItinerariesFor<Collective::allreduce>>();
  }
}

}  // namespace gridcast::plan
