#include "plan/snake/junction.hpp"

#include "plan/pieces.hpp"

namespace gridcast::plan {
namespace {

// Divides evenly between the two or three ways that there are around a hole.
constexpr std::size_t kPartsOfRelayedLeg = 6;

}  // namespace

Freight::Freight(const Plan& plan, const Itinerary& itinerary, Trip trip)
    : journey_(trip == Trip::inward ? itinerary.inward : itinerary.outward),
      shares_(itinerary.shares()),
      vector_bytes_(plan.problem().bytes) {
  if (!journey_ || !carries_blocks(plan.problem().collective, trip)) return;
  below_.resize(plan.ground().shape().size() * shares_);
  for (std::size_t share = 0; share < shares_; ++share) {
    for (auto [node, range] : pieces_of(plan, share_of(plan.problem(), share, shares_))) {
      for (; node != itinerary.origins[share]; node = journey_->parent(share, node))
        below_[index(node) * shares_ + share] += range.size;
    }
  }
}

std::size_t Freight::bytes(NodeId child, ShareSet shares) const {
  if (below_.empty()) return shares.count() * vector_bytes_ / shares_;
  std::size_t sum = 0;
  for (std::size_t share = 0; share < shares_; ++share) {
    if (shares[share]) sum += below_[index(child) * shares_ + share];
  }
  return sum;
}

std::size_t Freight::bytes_along_ring(NodeId child, ShareSet shares) const {
  return journey_ ? bytes(child, shares & ~journey_->tracks.landing[index(child)]) : 0;
}

Legs::Legs(Plan& plan, const Itinerary& itinerary, std::size_t window)
    : inward(plan, itinerary, Trip::inward), outward(plan, itinerary, Trip::outward) {
  const bool borrows = plan.ground().may_borrow();
  std::vector<ShareSet> parts(borrows ? 1 : kPartsOfRelayedLeg);
  for (std::size_t share = 0; share < itinerary.shares(); ++share)
    parts[share % parts.size()].set(share);
  const auto is_used = [&](const std::optional<Journey>& journey, NodeId ahead) {
    return journey && journey->tracks.landing[index(ahead)].count() < itinerary.shares();
  };
  for (const Ring& ring : itinerary.snake->rings()) {
    for (std::size_t place = 0; place < ring.size(); ++place) {
      const NodeId from = ring[place].node;
      const NodeId to = ring[place + 1 < ring.size() ? place + 1 : 0].node;
      if (!is_used(itinerary.inward, from) && !is_used(itinerary.outward, to)) continue;
      for (const ShareSet part : parts) {
        const std::size_t bytes =
            inward.bytes_along_ring(from, part) + outward.bytes_along_ring(to, part);
        const Flow leg = plan.flow(from, to, bytes, borrows ? ring[place].leg : Route(), window);
        if (plan.shows(from)) out.push_back(leg);
        if (plan.shows(to)) in.push_back(leg);
      }
    }
  }
}

Junction::Junction(Plan& plan, const Itinerary& itinerary, const Journey& journey, Trip trip,
                   const Legs& legs, std::size_t window)
    : origins_(itinerary.origins),
      journey_(journey),
      shown_(plan.shown()),
      trip_(trip),
      behind_(trip == Trip::outward ? legs.in : legs.out),
      ahead_(trip == Trip::outward ? legs.out : legs.in) {
  for (const NodeId node : plan.ground().members()) {
    const ShareSet shares = journey.tracks.leaving[index(node)];
    if (shares.none()) continue;
    const NodeId target = journey.course->jumps[index(node)];
    const std::size_t bytes =
        (trip == Trip::outward ? legs.outward : legs.inward).bytes(target, shares);
    const Flow jump = trip == Trip::outward ? plan.light_flow(node, target, bytes, window)
                                            : plan.light_flow(target, node, bytes, window);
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
    fork.parent =
        tracks.landing[index(shown_)][share] ? strand(landing_, share) : along(behind_, share);
  }
  if (tracks.leaving[index(shown_)][share]) fork.children.push_back(strand(leaving_, share));
  if (!tracks.landing[index(ahead)][share]) fork.children.push_back(along(ahead_, share));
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
  return journey_.tracks.landing[index(child)][share] ? strand(leaving_, share)
                                                      : along(ahead_, share);
}

Flow Junction::along(const Flows& leg, std::size_t share) const {
  return strand(leg[share % leg.size()], trip_ == Trip::outward ? kMostShares + share : share);
}

}  // namespace gridcast::plan
