// What is alive: a shape, less its dead nodes and cut links, with the rates of what is left.
// It also says which node holds whose ranks.
#pragma once

#include <array>
#include <vector>

#include "grid/holders.hpp"
#include "grid/rates.hpp"
#include "grid/shape.hpp"

namespace gridcast {

class Map {
 public:
  explicit Map(Shape shape = {});

  const Shape& shape() const { return shape_; }
  bool live(NodeId node) const { return (state_[index(node)] & kDead) == 0; }
  std::vector<NodeId> live_nodes() const;
  std::size_t live_count() const;
  std::vector<NodeId> dead_nodes() const;
  std::vector<NodeId> idle_nodes() const;  // Live, and holding no ranks. Ascending.
  // In a job with spares, the homes whose ranks are absent. Ascending.
  std::vector<NodeId> unheld_homes() const;

  // The neighbour, if both ends are live and the link between them works.
  std::optional<NodeId> across(NodeId node, Direction direction) const {
    if (!live(node) || is_cut(node, direction)) return std::nullopt;
    const auto neighbour = shape_.neighbour(node, direction);
    return neighbour && live(*neighbour) ? neighbour : std::nullopt;
  }
  // The same for all four Directions at once, with `node` itself in place of nothing.
  std::array<NodeId, 4> around(NodeId node) const;
  bool is_cut(NodeId node, Direction direction) const {
    return (state_[index(node)] & (1U << index(direction))) != 0;
  }
  std::vector<Link> cuts() const;
  // Measured, like the cuts. So neither may decide the order of a reduction.
  const Rates& rates() const { return rates_; }
  Rates& rates() { return rates_; }
  const Holders& holders() const { return holders_; }

  void set_live(NodeId node, bool live);
  void set_holders(Holders holders) { holders_ = std::move(holders); }
  // A map never holds half a link: this cuts both directions.
  void cut(NodeId node, Direction direction);
  void cut(Link link);
  void restore(NodeId node, Direction direction);
  Map without_cuts() const;
  Map at_full_rates() const;
  // With these links cut, the slowest first, as far as it stays connected.
  Map sparing(std::vector<Link> links) const;

  bool is_whole() const;  // No node is dead and no link is cut, though some may be slow.
  bool connected() const;
  bool operator==(const Map&) const = default;

 private:
  static constexpr std::uint8_t kDead = 1U << 4U;  // The bits below are cuts, by Direction.

  Shape shape_;
  std::vector<std::uint8_t> state_;
  Rates rates_;
  Holders holders_;
};

}  // namespace gridcast
