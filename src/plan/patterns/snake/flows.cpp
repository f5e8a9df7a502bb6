#include "plan/patterns/snake/flows.hpp"

#include "plan/patterns/pieces.hpp"

namespace gridcast::plan {
namespace {

// Divides evenly between the two or three ways that there are around a hole.
constexpr std::size_t kPartsOfRelayedLeg = 6;

}  // namespace

TripBytes::TripBytes(const Plan& plan, const SnakeLayout& snake_layout, Trip trip)
    : journey_(trip == Trip::inward ? snake_layout.inward : snake_layout.outward),
      shares_(snake_layout.shares()),
      vector_bytes_(plan.problem().bytes) {
  if (!journey_ || !carries_blocks(plan.problem().collective, trip)) return;
  below_.resize(plan.context().shape().size() * shares_);
  for (std::size_t share = 0; share < shares_; ++share) {
    for (auto [node, range] : pieces_of(plan, share_of(plan.problem(), share, shares_))) {
      for (; node != snake_layout.origins[share]; node = journey_->parent(share, node))
        below_[index(node) * shares_ + share] += range.size;
    }
  }
}

std::size_t TripBytes::bytes(NodeId child, ChunkSet shares) const {
  if (below_.empty()) return shares.count() * vector_bytes_ / shares_;
  std::size_t sum = 0;
  for (std::size_t share = 0; share < shares_; ++share) {
    if (shares[share]) sum += below_[index(child) * shares_ + share];
  }
  return sum;
}

std::size_t TripBytes::bytes_along_ring(NodeId child, ChunkSet shares) const {
  return journey_ ? bytes(child, shares & ~journey_->trunks.landing[index(child)]) : 0;
}

Legs::Legs(Plan& plan, const SnakeLayout& snake_layout, std::size_t window)
    : inward(plan, snake_layout, Trip::inward), outward(plan, snake_layout, Trip::outward) {
  const bool borrows = plan.context().may_borrow();
  std::vector<ChunkSet> parts(borrows ? 1 : kPartsOfRelayedLeg);
  for (std::size_t share = 0; share < snake_layout.shares(); ++share)
    parts[share % parts.size()].set(share);
  const auto is_used = [&](const std::optional<TripLayout>& journey, NodeId ahead) {
    return journey && journey->trunks.landing[index(ahead)].count() < snake_layout.shares();
  };
  for (const Ring& ring : snake_layout.snake->rings()) {
    for (std::size_t place = 0; place < ring.size(); ++place) {
      const NodeId from = ring[place].node;
      const NodeId to = ring[place + 1 < ring.size() ? place + 1 : 0].node;
      if (!is_used(snake_layout.inward, from) && !is_used(snake_layout.outward, to)) continue;
      for (const ChunkSet part : parts) {
        const std::size_t bytes =
            inward.bytes_along_ring(from, part) + outward.bytes_along_ring(to, part);
        const Flow leg = plan.flow(from, to, bytes, borrows ? ring[place].leg : Route(), window);
        if (plan.shows(from)) out.push_back(leg);
        if (plan.shows(to)) in.push_back(leg);
      }
    }
  }
}

SnakeFlows::SnakeFlows(Plan& plan, const SnakeLayout& snake_layout, const TripLayout& journey,
                       Trip trip, const Legs& legs, std::size_t window)
    : origins_(snake_layout.origins),
      journey_(journey),
      self_(plan.self()),
      trip_(trip),
      behind_(trip == Trip::outward ? legs.in : legs.out),
      ahead_(trip == Trip::outward ? legs.out : legs.in) {
  for (const NodeId node : plan.context().members()) {
    const ChunkSet shares = journey.trunks.leaving[index(node)];
    if (shares.none()) continue;
    const NodeId target = journey.course->jumps[index(node)];
    const std::size_t bytes =
        (trip == Trip::outward ? legs.outward : legs.inward).bytes(target, shares);
    const Flow jump = trip == Trip::outward ? plan.light_flow(node, target, bytes, window)
                                            : plan.light_flow(target, node, bytes, window);
    if (node == self_) leaving_ = jump;
    if (target == self_) landing_ = jump;
    if (plan.is_forwarder_of(jump)) errands_.push_back({jump, target, shares});
  }
}

// The track comes before the rib, since more waits for it.
TreeFlows SnakeFlows::fork(std::size_t share) const {
  const Trunks& trunks = journey_.trunks;
  const NodeId ahead = journey_.course->ahead[index(self_)];
  TreeFlows fork;
  if (self_ != origins_[share]) {
    fork.parent =
        trunks.landing[index(self_)][share] ? subflow(landing_, share) : along(behind_, share);
  }
  if (trunks.leaving[index(self_)][share]) fork.children.push_back(subflow(leaving_, share));
  if (!trunks.landing[index(ahead)][share]) fork.children.push_back(along(ahead_, share));
  return fork;
}

std::optional<NodeId> SnakeFlows::toward(std::size_t share, NodeId node, NodeId member) const {
  NodeId below = member;
  for (; member != node; member = journey_.parent(share, member)) {
    if (member == origins_[share]) return std::nullopt;
    below = member;
  }
  return below;
}

Flow SnakeFlows::flow_to(std::size_t share, NodeId child) const {
  return journey_.trunks.landing[index(child)][share] ? subflow(leaving_, share)
                                                      : along(ahead_, share);
}

Flow SnakeFlows::along(const Flows& leg, std::size_t share) const {
  return subflow(leg[share % leg.size()], trip_ == Trip::outward ? kMostShares + share : share);
}

}  // namespace gridcast::plan
