// Which node holds whose ranks.
//
// A node is either a spare, which begins with no ranks, or the *home* of those that it begins with.
// The ranks of one home stay together, so a home stands for them. Their *holder* is the node that
// runs them now. If that node is dead, they are absent.
//
// Each home has one holder, and no node is the holder of two. A live node that is the holder of
// none is *idle*, whether it began as a spare or has come back to find its ranks elsewhere.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "grid/shape.hpp"

namespace gridcast {

// Only spares and moves are stored, and copies share them.
class Holders {
 public:
  using Moves = std::map<NodeId, NodeId>;  // By home, the holders that are other nodes.

  Holders() = default;  // No spares.
  explicit Holders(std::vector<NodeId> spares, Moves moves = {});

  const std::vector<NodeId>& spares() const { return table().spares; }  // Ascending.
  bool has_spares() const { return table_ != nullptr; }
  bool is_spare(NodeId node) const;
  const Moves& moves() const { return table().moves; }
  // Whether these keep the rules above. Ask of moves from the wire.
  bool allows(const Moves& moves, const Shape& shape) const;

  NodeId holder(NodeId home) const;
  std::optional<NodeId> home_held_by(NodeId node) const;

  // Homes are numbered from 0 in the order of their nodes.
  NodeId home_numbered(std::size_t number) const;
  std::size_t number_of(NodeId home) const;
  // The home behind a halo's side. It is Shape::beside(), but steps over the spares' places.
  std::optional<NodeId> beside(const Shape& shape, NodeId home, Direction side) const;

  bool operator==(const Holders& other) const {
    return spares() == other.spares() && moves() == other.moves();
  }

 private:
  struct Table {
    std::vector<NodeId> spares;
    Moves moves;
    std::map<NodeId, NodeId> homes;  // The moves, by holder.
  };

  const Table& table() const;

  std::shared_ptr<const Table> table_;  // Null without spares.
};

}  // namespace gridcast
