// Rows pair up into bands. Every node of a band two rows high lies on its outside, so whoever walks
// round the band with a hand on the wall meets every node, and passes each link at most once each
// way. A single link between two such outlines makes them one.
#include "plan/patterns/snake/rings.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

namespace gridcast::plan {
namespace {

// The links to walk around.
class Outline {
 public:
  Outline(const AdjacencyTable& adjacency, const OrientedGrid& frame, RowRings coil)
      : adjacency_(adjacency),
        frame_(frame),
        links_(adjacency.shape().size()),
        pieces_(links_.size()),
        stands_alone_(links_.size()) {
    const int rows = frame.rows();
    const int columns = frame.columns();
    for (int row = 0; row < rows; ++row) {
      for (int column = 0; column < columns; ++column) {
        if (column + 1 < columns || coil == RowRings::stacked)
          add(row, column, Direction::east, true);
        if (row % 2 == 0 && row + 1 < rows) add(row, column, Direction::south, true);
      }
    }
    for (int row = 0; row < rows && coil == RowRings::stacked; row += 2)
      set_largest_piece_apart(row);
    for (int row = 1; row + 1 < rows; row += 2) {
      for (int column = 0; column < columns; ++column) add(row, column, Direction::south, false);
    }
    for (int row = 0; row < rows; ++row) add(row, columns - 1, Direction::east, false);
    for (int column = 0; column < columns; ++column) add(rows - 1, column, Direction::south, false);
  }

  bool has(NodeId node, Direction seen) const { return links_[index(node)][index(seen)]; }

 private:
  // Between bands, a link that joins nothing new would cut an outline in two.
  void add(int row, int column, Direction seen, bool within_band) {
    const NodeId node = frame_.node(row, column);
    const std::optional<NodeId> peer = adjacency_.across(node, frame_.real(seen));
    if (!peer) return;
    const std::size_t here = pieces_.find_set(index(node));
    const std::size_t there = pieces_.find_set(index(*peer));
    if (!within_band && (here == there || (stands_alone_[here] && stands_alone_[there]))) return;
    pieces_.link(here, there);
    stands_alone_[here] = stands_alone_[there] = stands_alone_[here] || stands_alone_[there];
    links_[index(node)][index(seen)] = true;
    links_[index(*peer)][index(opposite(seen))] = true;
  }

  // The smaller pieces of a broken band have too few neighbours to be fed as rings of their own.
  void set_largest_piece_apart(int top) {
    std::vector<std::size_t> pieces;
    for (int row = top; row < std::min(top + 2, frame_.rows()); ++row) {
      for (int column = 0; column < frame_.columns(); ++column) {
        pieces.push_back(pieces_.find_set(index(frame_.node(row, column))));
      }
    }
    std::ranges::sort(pieces);
    const auto size = [&](std::size_t piece) {
      return std::ranges::equal_range(pieces, piece).size();
    };
    const std::size_t largest = std::ranges::max(pieces, {}, size);
    stands_alone_[largest] = size(largest) > 1;
  }

  const AdjacencyTable& adjacency_;
  const OrientedGrid& frame_;
  std::vector<std::array<bool, 4>> links_;
  boost::disjoint_sets_with_storage<> pieces_;
  std::vector<bool> stands_alone_;  // By piece.
};

Direction clockwise(Direction direction) { return kDirections[(index(direction) + 1) % 4]; }

// A walk may pass a node several times, but sweeps each of its corners once. It stops at the corner
// that faces out of the band and east, which lies just clockwise of this direction.
Direction stopping_corner(int row) { return row % 2 == 0 ? Direction::north : Direction::east; }

Ring walk_round(const AdjacencyTable& adjacency, const OrientedGrid& frame, const Outline& outline,
                NodeId first) {
  Ring ring;
  NodeId node = first;
  Direction corner = stopping_corner(frame.row(node));
  for (Direction facing = corner; facing != corner || node != first || ring.empty();) {
    if (facing == corner) ring.push_back({node, {}});
    facing = clockwise(facing);
    const std::optional<NodeId> peer = adjacency.across(node, frame.real(facing));
    if (!peer || !outline.has(node, facing)) continue;
    ring.back().leg.append(frame.real(facing));
    node = *peer;
    corner = stopping_corner(frame.row(node));
    facing = opposite(facing);
  }
  return ring;
}

}  // namespace

std::vector<Ring> trace_rings(const AdjacencyTable& adjacency, const std::vector<NodeId>& members,
                              const OrientedGrid& frame, RowRings coil) {
  const Outline outline(adjacency, frame, coil);
  std::vector<bool> unmet(adjacency.shape().size());
  for (const NodeId member : members) unmet[index(member)] = true;
  std::vector<Ring> rings;
  for (int row = 0; row < frame.rows(); ++row) {
    for (int column = 0; column < frame.columns(); ++column) {
      const NodeId first = frame.node(row, column);
      if (!unmet[index(first)]) continue;
      rings.push_back(walk_round(adjacency, frame, outline, first));
      for (const Stop& stop : rings.back()) unmet[index(stop.node)] = false;
    }
  }
  return rings;
}

}  // namespace gridcast::plan
