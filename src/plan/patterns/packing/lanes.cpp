#include "plan/patterns/packing/lanes.hpp"

#include <algorithm>

#include "plan/patterns/packing/subflows.hpp"
#include "plan/patterns/pieces.hpp"

namespace gridcast::plan {
namespace {

// A leaf of a reduction always has bytes ready, and would crowd out those that its origin is
// waiting for. So a node takes all its trees in one lane, by a timetable that every node shares:
// packet r of tree t is due at its origin in slot r * trees + t, and this many slots earlier at
// each hop from there. A step waits only for steps in earlier slots, so nothing can deadlock. With
// fewer slots, packets that meet at a port hold up the whole lane. With more, the first results
// come late.
constexpr std::size_t slots_a_hop(std::size_t trees) { return 6 + trees / 4; }
// What a relay counts as. Its slots must stay fewer than those of a window.
constexpr std::size_t kHopsRoundCut = 5;

class Writer {
 public:
  Writer(Plan& plan, const Packing* inward, const Packing* outward)
      : plan_(plan),
        packing_(inward != nullptr ? *inward : *outward),
        trees_(packing_.trees()),
        window_(packed_window(plan.problem().collective)),
        subflows_(plan, inward, outward, window_),
        distribution_(plan.problem(), trees_, plan.packet_bytes()) {}

  // The root deals to the trees in turn, and so sets the pace for all. Other nodes pass on whatever
  // comes first.
  void broadcast() {
    Plan::LaneWriter root = plan_.lane(plan_.problem().root, distribution_.rounds());
    for (std::size_t tree = 0; tree < trees_; ++tree) {
      (root ? root : lane_of_rounds())
          .add(distribution_.part_index(tree), broadcast_move(subflows_.down(tree)));
    }
  }

  // In a reduce, no node has children in the outward trees, since there are none.
  void reduce_and_spread() {
    std::vector<std::size_t> leads;
    leads.reserve(trees_);
    for (std::size_t tree = 0; tree < trees_; ++tree) {
      leads.push_back(slots_a_hop(trees_) * hops_to_origin(tree) + trees_ - tree);
    }
    const auto [least, most] = std::ranges::minmax(leads);
    Plan::LaneWriter sums =
        plan_.lane(plan_.self(), distribution_.rounds() + (most - least) / trees_);
    for (std::size_t slot = 0; slot < trees_; ++slot) {
      for (std::size_t tree = 0; tree < trees_; ++tree) {
        if ((most - leads[tree]) % trees_ != slot) continue;
        const TreeFlows down = subflows_.down(tree);
        FlowStep move = reduce_move(subflows_.up(tree));
        if (move.keep) move.to = down.children;
        Stripe pieces = distribution_.part_index(tree);
        pieces.lag = (most - leads[tree]) / trees_;
        sums.add(pieces, move);
        if (down.parent) lane_of_rounds().add(distribution_.part_index(tree), broadcast_move(down));
      }
    }
  }

  // A block goes up toward the origin, and down every branch that it did not come from. So it
  // crosses each link of the tree once, as a broadcast from its owner would.
  void allgather() {
    for_each_piece([&](Turn& turn) {
      FlowStep spread{.range = turn.range, .from = {turn.local}, .keep = true};
      spread.to = without(turn.down.children, turn.to_owner);
      if (turn.is_below) {
        Flows to{turn.local};
        if (turn.up.parent) to.push_back(*turn.up.parent);
        turn.inward.add(
            {.range = turn.range, .from = {turn.from_owner.value_or(Flow::input)}, .to = to});
      } else {
        spread.from = {turn.down.parent.value()};
      }
      turn.outward.add(spread);
    });
  }

  // The same backward: partial sums come from all sides, and meet on their way to the owner.
  void reduce_scatter() {
    for_each_piece([&](Turn& turn) {
      FlowStep sum = reduce_move({turn.is_below ? turn.local : turn.up.parent.value(),
                                  without(turn.up.children, turn.from_owner)});
      turn.inward.add({turn.range}, std::move(sum));
      if (!turn.is_below) return;
      FlowStep deliver{.range = turn.range, .from = {turn.local}, .keep = !turn.to_owner};
      if (turn.down.parent) deliver.from.push_back(*turn.down.parent);
      if (turn.to_owner) deliver.to = {*turn.to_owner};
      turn.outward.add(deliver);
    });
  }

 private:
  // The local node's part in moving one piece along one tree.
  struct Turn {
    Plan::LaneWriter inward;
    Plan::LaneWriter outward;
    Flow local;  // From the first of those lanes to the second.
    TreeFlows up;
    TreeFlows down;
    Range range;
    bool is_below = false;  // The owner is this node, or in its subtree.
    // The flows of the child whose subtree holds the owner.
    std::optional<Flow> from_owner;
    std::optional<Flow> to_owner;
  };

  // Each tree has a range of the vector, whose pieces all lanes take in the same order. So the
  // earliest piece can always move.
  template <class Visit>
  void for_each_piece(Visit visit) {
    const NodeId self = plan_.self();
    for (std::size_t tree = 0; tree < trees_; ++tree) {
      Turn turn{plan_.lane(self), plan_.lane(self), plan_.local(window_), subflows_.up(tree),
                subflows_.down(tree)};
      for (const auto& [owner, range] : pieces_of(plan_, share_of(plan_.problem(), tree, trees_))) {
        const std::optional<Direction> way = packing_.toward(tree, self, owner);
        turn.range = range;
        turn.is_below = way || owner == self;
        turn.from_owner = way ? std::optional(subflows_.from_child(tree, *way)) : std::nullopt;
        turn.to_owner = way ? std::optional(subflows_.to_child(tree, *way)) : std::nullopt;
        visit(turn);
      }
    }
  }

  // The timetable orders only a node's trees among themselves, so it may allow for real cuts.
  std::size_t hops_to_origin(std::size_t tree) const {
    std::size_t hops = 0;
    NodeId node = plan_.self();
    while (const std::optional<Direction> up = packing_.parent(tree, node)) {
      hops += plan_.actual().map().is_cut(node, *up) ? kHopsRoundCut : 1;
      node = packing_.adjacency().head(node, *up);
    }
    return hops;
  }

  static Flows without(Flows flows, std::optional<Flow> unwanted) {
    flows.erase(std::remove(flows.begin(), flows.end(), unwanted), flows.end());
    return flows;
  }

  Plan::LaneWriter lane_of_rounds() { return plan_.lane(plan_.self(), distribution_.rounds()); }

  Plan& plan_;
  const Packing& packing_;
  std::size_t trees_;
  std::size_t window_;
  Subflows subflows_;
  BlockCyclic distribution_;
};

}  // namespace

// Blocks follow no timetable, and only their windows keep early bytes from piling up.
std::size_t packed_window(Collective collective) {
  return collective == Collective::allgather || collective == Collective::reduce_scatter ? 2 : 4;
}

void write_lanes(Plan& plan, const Packing* inward, const Packing* outward) {
  Writer writer(plan, inward, outward);
  switch (plan.problem().collective) {
    case Collective::broadcast:
      return writer.broadcast();
    case Collective::allgather:
      return writer.allgather();
    case Collective::reduce_scatter:
      return writer.reduce_scatter();
    default:
      return writer.reduce_and_spread();
  }
}

}  // namespace gridcast::plan
