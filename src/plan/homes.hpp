// In a job with spares, algorithms see every rank at its home, on a grid that has no spares.
//
//     the real grid             the grid of homes
//     a  b  c  .                a  b  c            `.` is a spare, and `x` is dead. The node at the
//     d  x  f  e                d  e  f            end of the second row has taken over e's ranks.
//     g  h  i  .                g  h  i
//
// 1. Rows and columns that are all spares are left out. Any other spare's place is a hole.
// 2. A plan is chosen and written on what is left. Its nodes are called places here.
// 3. Each flow is carried to the nodes that hold its ends' ranks, and routed on the real map.
//
// A communicator's places follow from its ranks and the job's settings alone. So whoever holds
// them, and whichever spares are alive, a sum is added up in the same order.
#pragma once

#include "plan/problem.hpp"
#include "plan/routing.hpp"

namespace gridcast::plan {

class Homes {
 public:
  explicit Homes(const Map& map);

  // The real topology's damage is shown too, wherever it lies between two places.
  CommTopology at_homes(const CommTopology& real) const;
  Problem at_homes(Problem problem) const;
  // The link between places that a real link is, or is a part of. Nothing for one along spares.
  std::optional<Link> at_homes(Link link) const;
  NodeId place_held_by(NodeId member) const;

  NodeId holder_of(NodeId place) const { return holders_.holder(home_at(place)); }
  // A chosen route is kept if both its ends are at home. It then crosses the spares on its way.
  void carry_to_holders(Demand& demand) const;

 private:
  // The rows, or the columns, that have any home.
  struct Lines {
    explicit Lines(const std::vector<bool>& has_home);

    std::vector<int> real;                 // By their own numbers.
    std::vector<std::optional<int>> kept;  // By the real grid's.
  };

  Homes(const Map& map, const std::array<std::vector<bool>, 2>& has_home);
  NodeId home_at(NodeId place) const;
  std::optional<NodeId> place_at(NodeId node) const;
  std::optional<Link> link_across(NodeId node) const;
  Route across_spares(NodeId home, const Route& route) const;

  Shape real_;
  Holders holders_;
  Lines rows_;
  Lines columns_;
  Shape shape_;
};

}  // namespace gridcast::plan
