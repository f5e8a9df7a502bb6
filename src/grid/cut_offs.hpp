// What the loss of one node, row, column or machine takes with it.
//
// The nodes that it cuts off from the majority are left out too, and forget their checkpoints:
//
//     o o o o    cut off
//     x x x x    lost
//     . . . .
//     . . . .    the majority
//     . . . .
//
// On a whole torus no row or column does that, but earlier deaths and cuts can make a mesh of it.
//
// A machine's nodes need not go at once. Each that has left the map is a voter less, so a piece may
// go on that is no majority of the present map. The same holds if idle spares die first.
#pragma once

#include <array>
#include <initializer_list>
#include <span>

#include "grid/map.hpp"
#include "grid/placement.hpp"

namespace gridcast {

// What becomes of a job that loses a machine.
enum class Aftermath : std::uint8_t {
  ends,  // The other nodes are no majority.
  goes_on_if_spares_die,
  may_go_on,  // Only if voters leave in turn, or once the machine is back and joins the pieces.
  goes_on,
};

class CutOffs {
 public:
  // Any one node may be lost, or any one "machine" of any of these placements. One that has
  // just half of the nodes, and the lowest, can be outlived only in turn. That counts if
  // `with_halves`. If the job `keeps_needed` nodes (needed_nodes.hpp), no loss takes those.
  CutOffs(const Map& map, std::initializer_list<Placement> placements, bool with_halves = true,
          bool keeps_needed = false);

  // Of the machine that both nodes have in that one of the placements, if they have the same.
  std::optional<Aftermath> without_both(std::size_t placement, NodeId one, NodeId other) const {
    if (placements_[placement].separates(one, other)) return std::nullopt;
    return aftermaths_[placement][placements_[placement].machine(one)];
  }
  // How many losses take both nodes, and have this aftermath or a better. One that cuts nobody off,
  // or only a part of what another does, is not counted. So a whole mesh has four at most, one for
  // each edge.
  int that_take(NodeId one, NodeId other, Aftermath at_least) const {
    return that_take(std::array{one, other}, at_least);
  }
  // Likewise for all these nodes, but with the losses that cut nobody off.
  int that_take_all(std::span<const NodeId> nodes, Aftermath at_least) const;
  // Equal for nodes that all the losses which cut some off treat alike.
  std::vector<std::uint64_t> fate(NodeId node) const;

 private:
  // By node, a bit for each of 64 losses that takes it. A choice of partners asks of millions of
  // pairs.
  using Victims = std::vector<std::uint64_t>;

  int that_take(std::span<const NodeId> nodes, Aftermath at_least) const {
    int count = 0;
    for (const Victims& victims : victims_[static_cast<std::size_t>(at_least)]) {
      std::uint64_t losses = UINT64_MAX;
      for (const NodeId node : nodes) losses &= victims[index(node)];
      for (; losses != 0; losses &= losses - 1) ++count;
    }
    return count;
  }

  std::vector<Placement> placements_;
  std::vector<std::vector<Aftermath>> aftermaths_;  // By placement and machine.
  std::array<std::vector<Victims>, static_cast<std::size_t>(Aftermath::goes_on) + 1> victims_;
};

}  // namespace gridcast
