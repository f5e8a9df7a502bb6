#include "plan/patterns/combs/combs.hpp"

#include <algorithm>
#include <bit>

namespace gridcast::plan {

Combs::Combs(const Map& map, const CombOptions& options)
    : Combs(map, options.frame, pack_combs(map, options)) {}

Combs::Combs(const Map& map, const OrientedGrid& frame, PackedCombs packed)
    : Packing(std::move(packed.trees)),
      trunks_(map.shape().size()),
      hops_to_trunk_(trunks_.size() * trees()),
      abreast_(adjacency().links()) {
  const std::vector<int> columns = trunk_columns(map, frame);
  for (std::size_t tree = 0; tree < trees(); ++tree) {
    mark_trunk(map, frame, tree, columns[tree]);
    measure_teeth(tree, packed.runs[tree]);
  }
  std::vector<std::size_t> row_lengths(frame.rows());
  const Direction east = frame.real(Direction::east);
  for (const NodeId node : map.live_nodes()) {
    ++row_lengths[frame.row(node)];
    const std::size_t against_the_rest =
        std::min(std::popcount(to_parent(node, east)), std::popcount(to_child(node, east)));
    has_lines_ = has_lines_ || 4 * against_the_rest >= trees();
    for (const Direction way : kDirections)
      abreast_[link_index(node, way)] = count_abreast(node, way);
  }
  columns_per_trunk_ = std::max<std::size_t>(std::ranges::max(row_lengths) / trees(), 1);
}

// Of a row's segments, the trunk reaches the one that is nearest to its `home` column.
void Combs::mark_trunk(const Map& map, const OrientedGrid& frame, std::size_t tree, int home) {
  const TreeSet bit = TreeSet{1} << tree;
  trunks_[index(origin(tree))] |= bit;
  for (int row = 0; row < frame.rows(); ++row) {
    std::optional<NodeId> nearest;
    for (int step = 0; step < 2 * frame.columns() && !nearest; ++step) {
      const int column = home + (step % 2 == 0 ? step : -step - 1) / 2;
      if (column >= 0 && column < frame.columns() && map.live(frame.node(row, column)))
        nearest = frame.node(row, column);
    }
    bool has_left_row = false;
    for (NodeId node = nearest.value_or(origin(tree)); (trunks_[index(node)] & bit) == 0;) {
      const NodeId above = adjacency().head(node, parent(tree, node).value());
      has_left_row = has_left_row || frame.row(above) != row;
      if (has_left_row) trunks_[index(node)] |= bit;
      node = above;
    }
  }
}

void Combs::measure_teeth(std::size_t tree, const std::vector<CombRun>& runs) {
  const std::size_t stride = trees();
  for (auto [node, way, left] : runs) {
    for (std::size_t hops = hops_to_trunk(tree, node); left > 0; --left) {
      node = adjacency().head(node, way);
      hops = holds(trunks_at(node), tree) ? 0 : hops + 1;
      hops_to_trunk_[index(node) * stride + tree] = hops;
      longest_tooth_ = std::max(longest_tooth_, hops);
    }
  }
}

std::size_t Combs::count_abreast(NodeId node, Direction way) const {
  // Distances that differ by a multiple of this are taken for equal, which is safe.
  constexpr std::size_t kDistances = 64;
  std::array<std::uint8_t, kDistances> counts{};
  std::uint8_t most = 0;
  for (TreeSet teeth = to_parent(node, way) & ~trunks_at(node); teeth != 0; teeth &= teeth - 1)
    most = std::max(most, ++counts[hops_to_trunk(std::countr_zero(teeth), node) % kDistances]);
  return most;
}

}  // namespace gridcast::plan
