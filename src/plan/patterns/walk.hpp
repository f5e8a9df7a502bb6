// The members in the order of a depth-first walk.
#pragma once

#include "grid/route.hpp"
#include "plan/context.hpp"

namespace gridcast::plan {

// The walk goes down and up each link of its tree once. So routes along the tree between the ends
// of separate stretches of the order share no link, on any connected map.
class Walk {
 public:
  Walk(const PlanContext& context, NodeId start);

  const std::vector<NodeId>& order() const { return order_; }
  Route route(NodeId from, NodeId to) const;

 private:
  struct Visit {
    int depth = -1;
    NodeId parent{};
    Direction hop{};  // From the parent.
  };

  std::vector<Visit> visits_;
  std::vector<NodeId> order_;
};

}  // namespace gridcast::plan
