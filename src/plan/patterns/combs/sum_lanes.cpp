// Each comb adds up one share of the vector, a piece in each round. The sum goes along the teeth to
// the trunk, and up the trunk to the origin. The total comes back the same way.
//
// A node has a lane for each trunk that it lies on. Its other steps are grouped by their link
// toward the trunk: one lane for the sums that leave by it, farthest from the trunk first, and one
// for the totals that come in by it, nearest first. On a ring these two lanes are the bucket
// algorithm's reduce-scatter and allgather. Each pair of lanes has a channel of its own, so the two
// directions of a line never wait for each other, and a row works on while a trunk is stalled.
//
// Nothing deadlocks. All lanes order their steps by round, and then by the distance from the trunk.
// So a step waits only for earlier ones, if a channel holds all that it is sent for two distances.
#include "plan/patterns/combs/sum_lanes.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "plan/patterns/line.hpp"
#include "plan/patterns/pieces.hpp"
#include "plan/patterns/tree.hpp"

namespace gridcast::plan {
namespace {

// Least windows, in pieces. A far flow's credit may have a whole row of routers to cross.
constexpr std::size_t kTrunkWindow = 1;
constexpr std::size_t kJunctionWindow = 2;
constexpr std::size_t kFarWindow = 4;
// A node with memory to spare widens all its windows alike, up to this many times.
constexpr std::size_t kMostWidening = 3;
// Whole rows wait for a trunk, which carries little. A sum still has the whole way back to go.
constexpr std::size_t kTrunkPriority = 2;
constexpr std::size_t kSumPriority = 1;

// The combs that share one flow over one link.
struct Bundle {
  NodeId child{};
  Direction up{};
  NodeId parent{};
  TreeSet trees = 0;
  std::size_t window = 0;  // The least, in pieces, for each of its channels.
};

// The flows of one set of combs.
class Channels {
 public:
  Channels(const Plan& plan, const Combs& combs, TreeDirection travel)
      : combs_(combs), travel_(travel), self_(plan.self()) {
    bundles_.reserve(3 * plan.context().members().size());
    for (const NodeId node : plan.context().members()) {
      const std::array<NodeId, 4> neighbours = plan.actual().map().around(node);
      for (const Direction way : kDirections) {
        if (combs.to_parent(node, way) != 0)
          bundle_link(node, way, neighbours[index(way)] == node, plan.actual().may_borrow());
      }
    }
  }

  // As they would be if every link were cut.
  Channels(const PlanContext& context, const Combs& combs, TreeDirection travel, bool may_borrow)
      : combs_(combs), travel_(travel), self_(context.members().front()) {
    for (const NodeId node : context.members()) {
      for (const Direction way : kDirections) {
        if (combs.to_parent(node, way) != 0) bundle_link(node, way, true, may_borrow);
      }
    }
  }

  // By node, adds the pieces that its least windows hold.
  void count_windows(std::vector<std::size_t>& pieces) const {
    for (const Bundle& bundle : bundles_) {
      const TreeSet on_trunk = bundle.trees & combs_.trunks_at(bundle.parent);
      std::size_t channels = std::popcount(on_trunk);
      for (const Direction next : kDirections)
        channels += (bundle.trees & ~on_trunk & combs_.to_parent(bundle.parent, next)) != 0 ? 1 : 0;
      pieces[index(ends(bundle).second)] += channels * bundle.window;
    }
  }

  void declare(Plan& plan, std::size_t share_bytes, std::span<const std::size_t> least_pieces) {
    const std::size_t piece = packets_in_piece(combs_);
    const std::size_t budget = kMaxWindowBytes / plan.packet_bytes();
    for (const Bundle& bundle : bundles_) {
      const auto [from, to] = ends(bundle);
      const std::size_t window = std::min(bundle.window * budget / least_pieces[index(to)],
                                          bundle.window * piece * kMostWidening);
      const Flow flow = plan.flow(from, to, std::popcount(bundle.trees) * share_bytes, window);
      if (from == self_ || to == self_) own_.emplace_back(bundle, flow);
    }
  }

  // The local node's. Its children are in the order of their numbers, which is that of combining.
  TreeFlows fork(std::size_t tree) const {
    TreeFlows fork;
    for (const auto& [bundle, flow] : own_) {
      if (!holds(bundle.trees, tree)) continue;
      // The child has one lane for all of a bundle's teeth. So the subflow names the parent's lane.
      const std::size_t lane = holds(combs_.trunks_at(bundle.parent), tree)
                                   ? tree
                                   : kMostTrees + index(combs_.parent(tree, bundle.parent).value());
      if (bundle.child == self_) {
        fork.parent = subflow(flow, lane);
      } else {
        fork.children.push_back(subflow(flow, lane));
      }
    }
    return fork;
  }

 private:
  // Trunks, teeth that end at the parent, and teeth that go on. Where the link is cut, the last are
  // split so that several relays can share them, unless a ring can go back through its routers.
  void bundle_link(NodeId child, Direction up, bool is_far, bool may_borrow) {
    const NodeId parent = combs_.adjacency().head(child, up);
    const auto add = [&](TreeSet trees, std::size_t window) {
      if (trees != 0) bundles_.push_back({child, up, parent, trees, window});
    };
    const TreeSet all = combs_.to_parent(child, up);
    const TreeSet passing = all & ~combs_.trunks_at(parent);
    add(all & combs_.trunks_at(child), is_far ? kJunctionWindow : kTrunkWindow);
    add(all & ~passing & ~combs_.trunks_at(child), kJunctionWindow);
    const std::size_t window = 2 * combs_.abreast(child, up);
    if (!is_far) return add(passing, window);
    const bool is_one_way = combs_.to_child(child, up) == 0;
    if (may_borrow && is_one_way) return add(passing, std::max(window, kFarWindow));
    for (std::size_t way = 0; way < LinePlace::kWaysRoundCut; ++way) {
      TreeSet trees = 0;
      for (std::size_t tree = way; tree < kMostTrees; tree += LinePlace::kWaysRoundCut)
        trees |= TreeSet{1} << tree;
      add(passing & trees, window);
    }
  }

  Link ends(const Bundle& bundle) const {
    return travel_ == TreeDirection::to_origin ? Link(bundle.child, bundle.parent)
                                               : Link(bundle.parent, bundle.child);
  }

  const Combs& combs_;
  TreeDirection travel_;
  NodeId self_;
  std::vector<Bundle> bundles_;
  std::vector<std::pair<Bundle, Flow>> own_;
};

// The local node's lanes in one set of combs.
class Lanes {
 public:
  Lanes(Plan& plan, const Combs& combs, TreeDirection travel)
      : plan_(plan),
        combs_(combs),
        share_bytes_(share_of(plan.problem(), 0, combs.trees()).size),
        rounds_(divide_up(share_bytes_, packets_in_piece(combs) * plan.packet_bytes())),
        order_(combs.trees()) {
    const bool adds_up = travel == TreeDirection::to_origin;
    while (teeth_.size() < kDirections.size()) teeth_.push_back(lane(adds_up ? kSumPriority : 0));
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::stable_sort(order_, {}, [&](std::size_t tree) {
      const auto hops = static_cast<int>(combs.hops_to_trunk(tree, plan.self()));
      return adds_up ? -hops : hops;
    });
  }

  // The order in which the trees' moves must be added.
  const std::vector<std::size_t>& order() const { return order_; }

  void add(std::size_t tree, const FlowStep& move) {
    const Range share = share_of(plan_.problem(), tree, combs_.trees());
    // Whole packets, or each piece would end in a scrap that costs as much CPU as a full one.
    const std::size_t piece =
        divide_up(share_bytes_, rounds_ * plan_.packet_bytes()) * plan_.packet_bytes();
    Plan::LaneWriter writer = holds(combs_.trunks_at(plan_.self()), tree)
                                  ? lane(kTrunkPriority)
                                  : teeth_[index(combs_.parent(tree, plan_.self()).value())];
    writer.add({{share.offset, piece}, piece, share.end()}, move);
  }

 private:
  Plan::LaneWriter lane(std::size_t priority) {
    return plan_.lane(plan_.self(), rounds_).with_priority(priority);
  }

  Plan& plan_;
  const Combs& combs_;
  std::size_t share_bytes_;
  std::size_t rounds_;
  std::vector<std::size_t> order_;
  std::vector<Plan::LaneWriter> teeth_;  // By the direction toward the trunk.
};

}  // namespace

// Cuts only widen windows. Whether links can be borrowed is not to be known here.
std::size_t largest_element(const PlanContext& context, const Combs& sums, const Combs* totals) {
  std::size_t most_pieces = 1;
  for (const bool may_borrow : {false, true}) {
    std::vector<std::size_t> pieces(context.shape().size(), 1);
    Channels(context, sums, TreeDirection::to_origin, may_borrow).count_windows(pieces);
    if (totals != nullptr)
      Channels(context, *totals, TreeDirection::from_origin, may_borrow).count_windows(pieces);
    most_pieces = std::max(most_pieces, std::ranges::max(pieces));
  }
  return kMaxWindowBytes / (most_pieces * packets_in_piece(sums));
}

void write_sums(Plan& plan, const Combs& sums, const Combs* totals) {
  Channels up(plan, sums, TreeDirection::to_origin);
  std::optional<Channels> down;
  if (totals != nullptr) down.emplace(plan, *totals, TreeDirection::from_origin);

  std::vector<std::size_t> least_pieces(plan.context().shape().size(), 1);
  up.count_windows(least_pieces);
  if (down) down->count_windows(least_pieces);
  const std::size_t piece = packets_in_piece(sums);
  plan.limit_packet_bytes(kMaxWindowBytes / (std::ranges::max(least_pieces) * piece));

  const std::size_t share_bytes = share_of(plan.problem(), 0, sums.trees()).size;
  up.declare(plan, share_bytes, least_pieces);
  if (down) down->declare(plan, share_bytes, least_pieces);

  Lanes adding(plan, sums, TreeDirection::to_origin);
  for (const std::size_t tree : adding.order()) {
    FlowStep sum = reduce_move(up.fork(tree));
    if (sum.keep && down) sum.to = down->fork(tree).children;
    adding.add(tree, sum);
  }
  if (!down) return;
  Lanes spreading(plan, *totals, TreeDirection::from_origin);
  for (const std::size_t tree : spreading.order()) {
    const TreeFlows fork = down->fork(tree);
    if (fork.parent) spreading.add(tree, broadcast_move(fork));
  }
}

}  // namespace gridcast::plan
