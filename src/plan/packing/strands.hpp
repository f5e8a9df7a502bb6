// The flows of a plan that runs along packed trees: one for each link, with a strand for each tree.
#pragma once

#include "plan/packing/packing.hpp"
#include "plan/tree.hpp"

namespace gridcast::plan {

class Strands {
 public:
  // Bytes go toward the origins along `inward`, and away from them along `outward`. Either may be
  // missing. In a sum, a link that is really cut gets a flow for each tree, so that each can take
  // another way round.
  Strands(Plan& plan, const Packing* inward, const Packing* outward, std::size_t window);

  // The shown node's flows in one tree. Its children are in the order of their directions.
  Fork up(std::size_t tree) const { return fork(tree, sent_, received_); }
  Fork down(std::size_t tree) const { return fork(kMostTrees + tree, received_, sent_); }
  // The one of those that joins the shown node to its child that way.
  Flow from_child(std::size_t tree, Direction way) const;
  Flow to_child(std::size_t tree, Direction way) const;

 private:
  // By direction from the shown node, and then by strand: the inward trees, then the outward.
  using Table = std::array<std::array<std::optional<Flow>, 2 * kMostTrees>, kDirections.size()>;

  static Fork fork(std::size_t strand, const Table& parent, const Table& children);

  Table sent_;
  Table received_;
};

}  // namespace gridcast::plan
