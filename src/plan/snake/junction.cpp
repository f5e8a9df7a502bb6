#include "plan/snake/junction.hpp"

namespace gridcast::plan {

Legs::Legs(Plan& plan, const Itinerary& itinerary, std::size_t window) {
  const auto is_used = [&](const std::optional<Journey>& journey, NodeId ahead) {
    return journey && journey->tracks.landing[index(ahead)].count() < itinerary.shares();
  };
  for (const Ring& ring : itinerary.snake->rings()) {
    for (std::size_t place = 0; place < ring.size(); ++place) {
      const NodeId from = ring[place].node;
      const NodeId to = ring[place + 1 < ring.size() ? place + 1 : 0].node;
      if (!is_used(itinerary.inward, from) && !is_used(itinerary.outward, to)) continue;
      const Flow leg = plan.flow(from, to, ring[place].leg, window);
      if (plan.shows(from)) out = leg;
      if (plan.shows(to)) in = leg;
    }
  }
}

Junction::Junction(Plan& plan, const Itinerary& itinerary, const Journey& journey, Trip trip,
                   const Legs& legs, std::size_t window)
    : origins_(itinerary.origins),
      journey_(journey),
      shown_(plan.shown()),
      behind_(trip == Trip::outward ? strand(legs.in, kMostShares) : legs.out),
      ahead_(trip == Trip::outward ? strand(legs.out, kMostShares) : legs.in) {
  for (const NodeId node : plan.ground().members()) {
    const ShareSet shares = journey.tracks.leaving[index(node)];
    if (shares.none()) continue;
    const NodeId target = journey.course->jumps[index(node)];
    const Flow jump = trip == Trip::outward ? plan.light_flow(node, target, window)
                                            : plan.light_flow(target, node, window);
    if (node == shown_) leaving_ = jump;
    if (target == shown_) landing_ = jump;
    if (plan.is_courier_of(jump)) errands_.push_back({jump, target, shares});
  }
}

// The track comes before the rib, since more waits for it.
Fork Junction::fork(std::size_t share) const {
  const Tracks& tracks = journey_.tracks;
  const NodeId ahead = journey_.course->ahead[index(shown_)];
  Fork fork;
  if (shown_ != origins_[share]) {
    fork.parent = strand(tracks.landing[index(shown_)][share] ? landing_ : behind_, share);
  }
  if (tracks.leaving[index(shown_)][share]) fork.children.push_back(strand(leaving_, share));
  if (!tracks.landing[index(ahead)][share]) fork.children.push_back(strand(ahead_, share));
  return fork;
}

std::optional<NodeId> Junction::toward(std::size_t share, NodeId node, NodeId member) const {
  NodeId below = member;
  for (; member != node; member = journey_.parent(share, member)) {
    if (member == origins_[share]) return std::nullopt;
    below = member;
  }
  return below;
}

Flow Junction::flow_to(std::size_t share, NodeId child) const {
  return strand(journey_.tracks.landing[index(child)][share] ? leaving_ : ahead_, share);
}

}  // namespace gridcast::plan
