// The flows of a plan that runs along packed trees: one for each link, with a subflow for each
// tree.
#pragma once

#include "plan/patterns/packing/packing.hpp"
#include "plan/patterns/tree.hpp"

namespace gridcast::plan {

class Subflows {
 public:
  // Bytes go toward the origins along `inward`, and away from them along `outward`. Either may be
  // missing. In a sum, a link that is really cut gets a flow for each tree, so that each can take
  // another way round.
  Subflows(Plan& plan, const Packing* inward, const Packing* outward, std::size_t window);

  // The local node's flows in one tree. Its children are in the order of their directions.
  TreeFlows up(std::size_t tree) const { return fork(tree, sent_, received_); }
  TreeFlows down(std::size_t tree) const { return fork(kMostTrees + tree, received_, sent_); }
  // The one of those that joins the local node to its child that way.
  Flow from_child(std::size_t tree, Direction way) const;
  Flow to_child(std::size_t tree, Direction way) const;

 private:
  // By direction from the local node, and then by subflow: the inward trees, then the outward.
  using Table = std::array<std::array<std::optional<Flow>, 2 * kMostTrees>, kDirections.size()>;

  static TreeFlows fork(std::size_t subflow, const Table& parent, const Table& children);

  Table sent_;
  Table received_;
};

}  // namespace gridcast::plan
