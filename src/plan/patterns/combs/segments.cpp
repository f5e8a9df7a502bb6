#include "plan/patterns/combs/segments.hpp"

#include <algorithm>

namespace gridcast::plan {

Segments::Segments(const Map& map, const CombOptions& options) : spots_(map.shape().size()) {
  for (int row = 0; row < options.frame.rows(); ++row) split_row(map, options, row);
  if (options.closes_lines) close_lines(options);
  for (Segment& segment : *this) find_borders(map, segment);
}

// Bytes go east round even rows and west round odd ones, which leaves a short detour round any
// link. A ring's nodes are listed from parent to child.
void Segments::split_row(const Map& map, const CombOptions& options, int row) {
  const OrientedGrid& frame = options.frame;
  const bool eastward = (row % 2 == 0) == (options.travel == TreeDirection::from_origin);
  const Direction onward = frame.real(eastward ? Direction::east : Direction::west);
  const auto next = [&](NodeId node, Direction way) {
    const std::optional<NodeId> neighbour = map.across(node, way);
    return node == options.root || neighbour == options.root ? std::nullopt : neighbour;
  };
  const auto walk_from = [&](NodeId first) {
    Segment& segment = emplace_back(Segment{.row = row, .onward = onward});
    for (std::optional<NodeId> node = first; node && segment.kind == Segment::Kind::line;) {
      spots_[index(*node)] = {size() - 1, segment.size()};
      segment.nodes.push_back(*node);
      node = next(*node, onward);
      if (node == first) segment.kind = Segment::Kind::ring;
    }
  };
  const std::size_t before = size();
  for (int column = 0; column < frame.columns(); ++column) {
    const NodeId node = frame.node(row, column);
    if (map.live(node) && !next(node, opposite(onward))) walk_from(node);
  }
  if (size() == before && map.live(frame.node(row, 0))) walk_from(frame.node(row, 0));
}

// Not in the root's row, nor beside a row in pieces, which may need the spare ports at a line's
// ends.
void Segments::close_lines(const CombOptions& options) {
  const OrientedGrid& frame = options.frame;
  std::vector<int> pieces(frame.rows());
  for (const Segment& segment : *this) pieces[segment.row] += segment.at(0) == options.root ? 0 : 1;
  const auto is_in_pieces = [&](int row) {
    const bool exists = frame.rows_wrap_round() || (row >= 0 && row < frame.rows());
    return exists && pieces[(row + frame.rows()) % frame.rows()] > 1;
  };
  for (Segment& line : *this) {
    if (line.kind != Segment::Kind::line || line.size() < 3) continue;
    if (options.root && frame.row(*options.root) == line.row) continue;
    if (is_in_pieces(line.row - 1) || is_in_pieces(line.row) || is_in_pieces(line.row + 1))
      continue;
    line.kind = Segment::Kind::closed_line;
  }
}

void Segments::find_borders(const Map& map, Segment& segment) const {
  for (int place = 0; place < segment.size(); ++place) {
    for (const NodeId neighbour : map.around(segment.nodes[place])) {
      if (&holding(neighbour) == &segment) continue;
      auto border =
          std::ranges::find(segment.borders, number_of(neighbour), &Segment::Border::segment);
      if (border == segment.borders.end()) {
        border = segment.borders.insert(border, {number_of(neighbour), {}});
        border->across.resize(segment.nodes.size());
      }
      border->across[place] = neighbour;
    }
  }
  for (Segment::Border& border : segment.borders) {
    border.hops_to_link.assign(segment.nodes.size(), segment.size());
    for (const int way : {1, -1}) {
      // One lap from a link, in each direction.
      const auto has_link = [](const auto& node) { return node.has_value(); };
      auto place =
          static_cast<int>(std::ranges::find_if(border.across, has_link) - border.across.begin());
      for (int step = 0, hops = 0; step < segment.size(); ++step) {
        hops = border.across[place] ? 0 : hops + 1;
        border.hops_to_link[place] = std::min(border.hops_to_link[place], hops);
        place = segment.wrapped(place + way);
      }
    }
  }
}

}  // namespace gridcast::plan
