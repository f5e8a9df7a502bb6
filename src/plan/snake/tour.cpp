// Rows pair up into bands, and the pieces of the bands are joined into a tree by single links.
// Every node of a band two rows high lies on its outside, so whoever walks around the outside of
// the whole with a hand on the wall meets every node, and passes each link at most once each way.
#include "plan/snake/tour.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

#include "grid/invariant.hpp"

namespace gridcast::plan {
namespace {

// The links to walk around.
class Outline {
 public:
  Outline(const Wiring& wiring, const Frame& frame)
      : wiring_(wiring), frame_(frame), links_(wiring.shape().size()), pieces_(links_.size()) {
    const int rows = frame.rows();
    const int columns = frame.columns();
    for (int row = 0; row < rows; ++row) {
      for (int column = 0; column < columns; ++column) {
        if (column + 1 < columns) add(row, column, Direction::east, true);
        if (row % 2 == 0 && row + 1 < rows) add(row, column, Direction::south, true);
      }
    }
    for (int row = 1; row + 1 < rows; row += 2) {
      for (int column = 0; column < columns; ++column) add(row, column, Direction::south, false);
    }
    for (int row = 0; row < rows; ++row) add(row, columns - 1, Direction::east, false);
    for (int column = 0; column < columns; ++column) add(rows - 1, column, Direction::south, false);
  }

  bool has(NodeId node, Direction seen) const { return links_[index(node)][index(seen)]; }

 private:
  // Between bands, a link that joins nothing new would cut the outside in two.
  void add(int row, int column, Direction seen, bool within_band) {
    const NodeId node = frame_.node(row, column);
    const std::optional<NodeId> peer = wiring_.across(node, frame_.real(seen));
    if (!peer) return;
    const std::size_t here = pieces_.find_set(index(node));
    const std::size_t there = pieces_.find_set(index(*peer));
    if (here == there && !within_band) return;
    pieces_.link(here, there);
    links_[index(node)][index(seen)] = true;
    links_[index(*peer)][index(opposite(seen))] = true;
  }

  const Wiring& wiring_;
  const Frame& frame_;
  std::vector<std::array<bool, 4>> links_;
  boost::disjoint_sets_with_storage<> pieces_;
};

Direction clockwise(Direction direction) { return kDirections[(index(direction) + 1) % 4]; }

// The walk may pass a node several times, but sweeps each of its corners once. It stops at the
// corner that faces out of the band and east, which lies just clockwise of this direction.
Direction stopping_corner(int row) { return row % 2 == 0 ? Direction::north : Direction::east; }

}  // namespace

Tour snake_tour(const Wiring& wiring, const std::vector<NodeId>& members, Lie lie) {
  const Frame frame(wiring.shape(), lie);
  const Outline outline(wiring, frame);
  const NodeId first = std::ranges::min(members, {}, [&](NodeId node) { return frame.row(node); });

  Tour tour;
  tour.reserve(members.size());
  NodeId node = first;
  Direction facing = stopping_corner(frame.row(first));
  while (true) {
    if (facing == stopping_corner(frame.row(node))) {
      if (node == first && !tour.empty()) break;
      tour.push_back({node, {}});
    }
    facing = clockwise(facing);
    const std::optional<NodeId> peer = wiring.across(node, frame.real(facing));
    if (!peer || !outline.has(node, facing)) continue;
    tour.back().leg.append(frame.real(facing));
    node = *peer;
    facing = opposite(facing);
  }
  GRIDCAST_ASSERT(tour.size() == members.size());
  return tour;
}

}  // namespace gridcast::plan
