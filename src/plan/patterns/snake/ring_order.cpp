#include "plan/patterns/snake/ring_order.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::plan {
namespace {

// A longer jump would pass a whole region by, and leave it as one deep rib.
constexpr std::size_t kLongestJumpInRows = 8;

// A ring of two rows should begin with the row that the arm reaches first.
std::size_t entrance(const std::vector<NodeId>& ring, const OrientedGrid& frame, Direction onward) {
  const auto along = [&](NodeId node) {
    return onward == Direction::south ? frame.row(node) : -frame.row(node);
  };
  const int nearest = along(std::ranges::min(ring, {}, along));
  for (std::size_t place = 0; place < ring.size(); ++place) {
    const NodeId before = ring[(place + ring.size() - 1) % ring.size()];
    if (along(ring[place]) == nearest && along(before) != nearest) return place;
  }
  return 0;
}

std::vector<NodeId> nodes_of(const Ring& ring, Trip trip) {
  std::vector<NodeId> nodes(ring.size());
  std::ranges::transform(ring, nodes.begin(), &Stop::node);
  if (trip == Trip::inward) std::ranges::reverse(nodes);
  return nodes;
}

}  // namespace

Snake::Snake(const AdjacencyTable& adjacency, const std::vector<NodeId>& members, Orientation lie,
             RowRings coil)
    : frame_(adjacency.shape(), lie),
      rings_(trace_rings(adjacency, members, frame_, coil)),
      ring_of_(adjacency.shape().size()),
      senders_(adjacency.links()) {
  for (std::size_t link = 0; link < senders_.size(); ++link) senders_[link] = tail_of(link);
  for (std::size_t ring = 0; ring < rings_.size(); ++ring) {
    for (const Stop& stop : rings_[ring]) {
      ring_of_[index(stop.node)] = ring;
      mean_leg_ += static_cast<double>(stop.leg.hops());
      adjacency.follow(stop.node, stop.leg, [&](NodeId tail, Direction hop) {
        senders_[link_index(tail, hop)] = stop.node;
      });
    }
  }
  mean_leg_ /= static_cast<double>(members.size());
}

// On a torus both trips' jumps lead south, which leaves the links north free for detours.
RingOrder Snake::course(const AdjacencyTable& adjacency, NodeId start, Trip trip) const {
  RingOrder course{.ahead = std::vector<NodeId>(ring_of_.size())};
  for (std::size_t node = 0; node < ring_of_.size(); ++node) course.ahead[node] = node_id(node);
  course.behind = course.jumps = course.jumpers = course.ahead;
  for (const Ring& ring : rings_) {
    const std::vector<NodeId> nodes = nodes_of(ring, trip);
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      const NodeId next = nodes[i + 1 < nodes.size() ? i + 1 : 0];
      course.ahead[index(nodes[i])] = next;
      course.behind[index(next)] = nodes[i];
    }
  }
  const Direction usual = trip == Trip::outward ? Direction::south : Direction::north;
  const bool forks = rings_.size() > 1 && !frame_.rows_wrap_round();
  for (const Direction onward : {usual, opposite(usual)}) {
    find_jumps(adjacency, trip, onward, course.arms.emplace_back(arm(start, trip, onward)), course);
    if (!forks) break;
  }
  return course;
}

Arm Snake::arm(NodeId start, Trip trip, Direction onward) const {
  const std::size_t count = rings_.size();
  const std::size_t first = ring_of_[index(start)];
  const bool southward = onward == Direction::south;
  const std::size_t reach = frame_.rows_wrap_round() ? count
                            : southward              ? count - first
                                                     : first + 1;
  Arm arm;
  for (std::size_t step = 0; step < reach; ++step) {
    const std::size_t ring = (southward ? first + step : first + count - step) % count;
    const std::vector<NodeId> nodes = nodes_of(rings_[ring], trip);
    const auto begin = step == 0 ? std::ranges::find(nodes, start)
                                 : nodes.begin() + entrance(nodes, frame_, onward);
    std::ranges::rotate_copy(nodes, begin, std::back_inserter(arm.places));
    arm.ring_ends.push_back(arm.places.size());
  }
  return arm;
}

void Snake::find_jumps(const AdjacencyTable& adjacency, Trip trip, Direction onward, Arm& arm,
                       RingOrder& course) const {
  std::vector<std::uint32_t> free_places(ring_of_.size());  // By node, until a jump lands there.
  for (std::uint32_t place = 0; place < arm.places.size(); ++place) {
    free_places[index(arm.places[place])] = place;
  }
  const auto is_free = [&](NodeId node, NodeId peer, Direction hop) {
    return trip == Trip::outward ? senders_[link_index(node, hop)] == node
                                 : senders_[link_index(peer, opposite(hop))] == peer;
  };
  // Two arms share the first ring, so neither may jump within it.
  const std::size_t earliest = rings_.size() > 1 ? arm.ring_ends.front() : 0;
  arm.jumps.resize(arm.places.size());
  for (const Direction seen : {onward, opposite(onward), Direction::east, Direction::west}) {
    const Direction hop = frame_.real(seen);
    for (std::size_t from = 0, ring = 0; from < arm.places.size(); ++from) {
      if (from == arm.ring_ends[ring]) ++ring;
      const NodeId node = arm.places[from];
      const std::optional<NodeId> peer = adjacency.across(node, hop);
      if (course.jumps[index(node)] != node || !peer || !is_free(node, *peer, hop)) continue;
      const std::size_t to = free_places[index(*peer)];
      const bool is_useful = to < arm.ring_ends[ring]
                                 ? to >= std::max(from + 2, earliest) &&
                                       to <= from + kLongestJumpInRows * frame_.columns()
                                 : to < arm.ring_ends[ring + 1];
      if (!is_useful) continue;
      arm.jumps[from] = std::exchange(free_places[index(*peer)], 0);
      course.jumps[index(node)] = *peer;
      course.jumpers[index(*peer)] = node;
    }
  }
}

}  // namespace gridcast::plan
