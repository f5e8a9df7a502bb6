// Trees of members as a plan needs them: with the route of every edge, and as flows.
#pragma once

#include "plan/patterns/links/link_packer.hpp"
#include "plan/patterns/tree.hpp"

namespace gridcast::plan::links {

class Forest {
 public:
  // The edges of all the trees in which one child has the same parent, by the same route. They
  // share a flow.
  struct Bundle {
    Member child = 0;
    Member parent = 0;
    Route route;  // From the sender, over the real map.
    TreeSet trees = 0;
    // Who adds up for those two: they themselves, or their deputies (see detours.cpp).
    Member sender = child;
    Member receiver = parent;

    bool is_input() const { return child == parent; }  // From a member to its deputy.
  };

  Forest() = default;
  // Each edge takes the links of its arc.
  Forest(const MemberGraph& graph, Trees trees);

  std::size_t trees() const { return arcs_.size(); }
  // Of the highest tree, in hops.
  std::size_t height() const { return height_; }
  double fullest() const { return fullest_; }  // See Trees.
  // Sums must not depend on routes, so a member's children go by their arcs and not by this order.
  const std::vector<Bundle>& bundles() const { return bundles_; }
  void set_bundles(std::vector<Bundle> bundles) { bundles_ = std::move(bundles); }

  Arc arc(std::size_t tree, Member child) const { return arcs_[tree][child]; }
  std::optional<Member> parent(std::size_t tree, Member child) const {
    return arc(tree, child) == kNoArc ? std::nullopt : std::optional(heads_[arc(tree, child)]);
  }

 private:
  void measure_height(const MemberGraph& graph);

  std::vector<std::vector<Arc>> arcs_;  // See Trees::parents.
  std::vector<Member> heads_;           // By arc.
  std::vector<Bundle> bundles_;
  std::size_t height_ = 0;
  double fullest_ = 0;
};

enum class Toward : std::uint8_t { parents, children };

// The local node's flows in one tree, and who each child is.
struct Seat : TreeFlows {
  boost::container::small_vector<Member, kArcsOfMember> child_members;
  // By the members that it is the deputy of. Each one's first child is that member's input.
  std::map<Member, TreeFlows> as_deputy;
};

// In packets, of each of the bundle's subflows. A relayed one must cover its round trip.
std::size_t window_of(const Forest::Bundle& bundle, std::size_t trees);
inline constexpr std::size_t kWindowBetweenNeighbours = 4;
inline constexpr std::size_t kLargestWindow = 24;
// Adds what the windows of each member's inlets come to, in packets.
void add_windows(const Forest& forest, Toward toward, std::vector<std::size_t>& by_member);

// Declares the flows, and gives the local node's seat in each tree. An edge that carries no bytes
// gets no flow.
using BytesOfEdge = std::function<std::size_t(std::size_t tree, Member child)>;
std::vector<Seat> declare_flows(Plan& plan, const Forest& forest, Toward toward,
                                const BytesOfEdge& bytes_of);

}  // namespace gridcast::plan::links
