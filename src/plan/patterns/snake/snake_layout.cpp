#include "plan/patterns/snake/snake_layout.hpp"

#include <algorithm>
#include <set>

#include "plan/program.hpp"

namespace gridcast::plan {
namespace {

using Itineraries = std::vector<SnakeLayout>;

// From the fewest. A row has one jump for each of its nodes, so its length is often the most shares
// that can leave the first of some stacked rings.
std::set<std::size_t> share_counts(const OrientedGrid& frame) {
  constexpr std::size_t kFewest = 8;
  const std::size_t jumps = std::clamp<std::size_t>(frame.columns(), kFewest, kMostShares);
  return {kFewest, 16, 24, 28, kMostShares, jumps};
}

// The shares' origins are spread evenly over `starts`, which follow one another on a ring.
void add_itineraries(const AdjacencyTable& adjacency, const std::shared_ptr<const Snake>& snake,
                     const std::vector<NodeId>& starts, Collective collective, Itineraries& all) {
  const auto course = [&](NodeId start, Trip trip, bool is_needed) {
    return is_needed ? std::make_shared<RingOrder>(snake->course(adjacency, start, trip)) : nullptr;
  };
  const auto inward = course(starts.back(), Trip::inward, collective != Collective::broadcast);
  const auto outward = course(starts.front(), Trip::outward, collective != Collective::reduce);
  for (const std::size_t shares : share_counts(snake->frame())) {
    SnakeLayout snake_layout{snake};
    for (std::size_t share = 0; share < shares; ++share) {
      snake_layout.origins.push_back(starts[share * starts.size() / shares]);
    }
    const auto lay = [&](const std::shared_ptr<RingOrder>& along,
                         std::optional<TripLayout>& journey) {
      if (!along) return true;
      std::optional<Trunks> trunks = lay_trunks(*along, snake_layout.origins);
      if (trunks) journey = {along, std::move(*trunks)};
      return journey.has_value();
    };
    if (lay(inward, snake_layout.inward) && lay(outward, snake_layout.outward)) {
      all.push_back(std::move(snake_layout));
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
bool is_shallow(const SnakeLayout& snake_layout, const Shape& shape, std::size_t times) {
  const std::size_t depth = shape.rows + shape.columns + 2 * std::min(shape.rows, shape.columns);
  return snake_layout.shares() == kMostShares &&
         std::max(depth_of(snake_layout.inward), depth_of(snake_layout.outward)) <= times * depth;
}

template <Collective Kind>
struct ItinerariesFor : Itineraries {
  explicit ItinerariesFor(const PlanContext& context, std::optional<NodeId> root = {}) {
    if (context.members().size() != context.own_map().live_count()) return;
    const Shape& shape = context.shape();
    const AdjacencyTable adjacency(context.own_map());
    for (const Orientation lie : {Orientation::rows, Orientation::columns}) {
      for (const RowRings coil : {RowRings::stacked, RowRings::single}) {
        const auto snake = std::make_shared<const Snake>(adjacency, context.members(), lie, coil);
        add_itineraries(adjacency, snake, root ? std::vector{*root} : starts_without_root(*snake),
                        Kind, *this);
        if (!empty() && is_shallow(back(), shape, 1)) return;
      }
      // Columns then stand to gain too little to be worth laying out.
      if (shape.columns <= shape.rows && is_shallow(back(), shape, 2)) return;
    }
  }
};

}  // namespace

std::size_t SnakeLayout::largest_packet() const {
  const auto recv_channels = [&](const std::optional<TripLayout>& journey) {
    return journey ? shares() + 1 + journey->trunks.fullest_jump : 0;
  };
  return kMaxWindowBytes / (2 * (recv_channels(inward) + recv_channels(outward)));
}

const Itineraries& itineraries(const PlanContext& context, Collective collective, NodeId root) {
  switch (collective) {
    case Collective::broadcast:
      return context.layout<ItinerariesFor<Collective::broadcast>>(root);
    case Collective::reduce:
      return context.layout<ItinerariesFor<Collective::reduce>>(root);
    default:
      return context.layout<ItinerariesFor<Collective::allreduce>>();
  }
}

}  // namespace gridcast::plan
