// The wiring: which nodes there are, and which of them are neighbours.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "gridcast/types.hpp"

namespace gridcast {

// Nodes are numbered row by row from 0.
enum class NodeId : std::uint32_t {};

constexpr std::size_t index(NodeId node) { return static_cast<std::size_t>(node); }
constexpr std::size_t index(Direction direction) { return static_cast<std::size_t>(direction); }
constexpr NodeId node_id(std::size_t number) { return static_cast<NodeId>(number); }
constexpr Direction opposite(Direction direction) { return kDirections[index(direction) ^ 2U]; }
std::string_view name(Direction direction);

// Of each direction of a link, and of a node's port.
struct LinkSpeed {
  double bytes_per_second = 125e6;
  Duration latency = std::chrono::microseconds(20);
  bool is_guess = false;  // Nobody gave the rate, and real links may be far faster.

  Duration transmission(std::size_t bytes) const;
  bool operator==(const LinkSpeed&) const = default;
};

struct Shape {
  static constexpr int kMaxNodes = 1 << 16;

  int rows = 1;
  int columns = 1;
  bool wrap = true;  // A dimension of 1 or 2 has no wrap link even so.

  // Reads "ROWSxCOLUMNS".
  static std::optional<Shape> parse(std::string_view text, bool wrap);

  std::size_t size() const { return static_cast<std::size_t>(rows) * columns; }
  NodeId node(int row, int column) const { return static_cast<NodeId>(row * columns + column); }
  int row(NodeId node) const { return static_cast<int>(node) / columns; }
  int column(NodeId node) const { return static_cast<int>(node) % columns; }
  bool rows_are_rings() const { return wrap && columns > 2; }
  bool columns_are_rings() const { return wrap && rows > 2; }

  std::optional<NodeId> neighbour(NodeId node, Direction direction) const;
  std::optional<Direction> direction(NodeId from, NodeId to) const;
  // How many rows and columns lie between two nodes, the shorter way round.
  std::pair<int, int> apart(NodeId one, NodeId other) const;
  // Who lies behind a halo's side. On a torus somebody always does, even with no wrap link: in a
  // dimension of 2 the one neighbour lies on both sides, and in a dimension of 1 the node itself.
  std::optional<NodeId> beside(NodeId node, Direction side) const;

  std::string describe() const;             // "32x32 torus"
  std::string describe(NodeId node) const;  // "node 530 at (16,18)"

  bool operator==(const Shape&) const = default;
};

// Both are inline, since planning asks them of every link several times.
inline std::optional<NodeId> Shape::neighbour(NodeId from, Direction direction) const {
  const bool along_row = direction == Direction::east || direction == Direction::west;
  const bool onward = direction == Direction::east || direction == Direction::south;
  // In node numbers: one step, the way round, and how far round `from` is.
  const int step = (along_row ? 1 : columns) * (onward ? 1 : -1);
  const int round = along_row ? columns : rows * columns;
  const int place = along_row ? column(from) : static_cast<int>(from);
  const int next = static_cast<int>(from) + step;
  if (place + step >= 0 && place + step < round) return static_cast<NodeId>(next);
  if (!(along_row ? rows_are_rings() : columns_are_rings())) return std::nullopt;
  return static_cast<NodeId>(onward ? next - round : next + round);
}

inline std::optional<NodeId> Shape::beside(NodeId node, Direction side) const {
  const std::optional<NodeId> next = neighbour(node, side);
  return next || !wrap ? next : neighbour(node, opposite(side)).value_or(node);
}

inline std::optional<Direction> Shape::direction(NodeId from, NodeId to) const {
  const int offset = static_cast<int>(to) - static_cast<int>(from);
  const auto either = [&](Direction onward, Direction back) -> std::optional<Direction> {
    if (neighbour(from, onward) == to) return onward;
    return neighbour(from, back) == to ? std::optional(back) : std::nullopt;
  };
  return -columns < offset && offset < columns ? either(Direction::east, Direction::west)
                                               : either(Direction::south, Direction::north);
}

}  // namespace gridcast
