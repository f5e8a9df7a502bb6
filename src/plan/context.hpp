// A site, with whatever algorithms have worked out about it and want to keep.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <typeindex>

#include "plan/extent.hpp"
#include "plan/known_routes.hpp"
#include "plan/problem.hpp"

namespace gridcast::plan {

// A communicator that lacks only a few live nodes is planned as if those were dead. It may then
// borrow links as the world does, since it takes only its own members', and idle spares'. Any other
// site is unchanged.
CommTopology as_planned(CommTopology topology);

class PlanContext {
 public:
  explicit PlanContext(CommTopology topology);

  // What a reduction's algorithm sees in place of `site`. It follows from the members and the
  // settings alone, so nothing else can change the order of combining. No link is cut or slow,
  // and the placement is Placement::for_sums(), or with four ports none unless the user gave one.
  // Only the members are live, unless that would part them, and then every node is. Whether other
  // nodes are really live is not to be known, so it counts on borrowing only if the members are
  // most of the grid, as as_planned() does.
  static PlanContext for_reductions(const CommTopology& topology);
  // What a reduction may expect to find once this link is cut. Nothing if it is no link, or the
  // only way between two nodes.
  std::optional<PlanContext> with_cut(Link link) const;

  const CommTopology& topology() const { return topology_; }
  const Map& map() const { return topology_.map; }
  const Shape& shape() const { return topology_.map.shape(); }
  const std::vector<NodeId>& members() const { return topology_.members; }
  // The map less the nodes that are not members, unless that would part the members.
  const Map& own_map() const { return own_map_; }
  // Whether working links join the members without the help of other nodes.
  bool members_are_connected() const { return own_map_.live_count() == members().size(); }
  bool may_borrow() const { return may_borrow_; }
  const Extent& extent() const { return extent_; }
  bool is_member(NodeId node) const { return places_[index(node)] >= 0; }
  // Its index in members(), and so in Problem::blocks.
  std::size_t place(NodeId member) const { return places_[index(member)]; }

  // Layout(*this) or Layout(*this, root), made once. The most recently used few dozen are
  // kept, so a reference is good for as long as one plan takes to write.
  template <class Layout>
  const Layout& layout() const {
    return remember<Layout>(kNoRoot, [&] { return std::make_shared<Layout>(*this); });
  }
  template <class Layout>
  const Layout& layout(NodeId root) const {
    return remember<Layout>(root, [&] { return std::make_shared<Layout>(*this, root); });
  }
  // Layout(*this, basis), for a `basis` that is the same whenever the root is.
  template <class Layout, class Basis>
  const Layout& layout_from(NodeId root, const Basis& basis) const {
    return remember<Layout>(root, [&] { return std::make_shared<Layout>(*this, basis); });
  }
  // Over this context's map.
  Routing route(const Demand& demand, bool borrow) const {
    return routes_.route(topology_, demand, borrow);
  }

 private:
  // No node has this number, so a layout without a root is never taken for one with.
  static constexpr NodeId kNoRoot{UINT32_MAX};

  struct Memo {
    std::type_index type;
    NodeId root;
    std::shared_ptr<const void> layout;
  };

  template <class Layout, class Make>
  const Layout& remember(NodeId root, Make make) const {
    const void* known = recall(typeid(Layout), root);
    return *static_cast<const Layout*>(known ? known : keep({typeid(Layout), root, make()}));
  }
  const void* recall(std::type_index type, NodeId root) const;
  const void* keep(Memo memo) const;

  CommTopology topology_;
  Map own_map_;
  Extent extent_;
  bool may_borrow_;
  std::vector<int> places_;
  mutable KnownRoutes routes_;
  mutable std::list<Memo> memos_;  // The most recently used first.
};

}  // namespace gridcast::plan
