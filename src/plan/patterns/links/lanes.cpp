#include "plan/patterns/links/lanes.hpp"

#include <algorithm>
#include <ranges>

#include "plan/patterns/blocks_along_tree.hpp"
#include "plan/patterns/pieces.hpp"

namespace gridcast::plan::links {
namespace {

void fit_windows(Plan& plan, const Forest* up, const Forest* down, std::size_t local_packets = 0) {
  std::vector<std::size_t> packets(plan.context().members().size(), local_packets);
  if (up != nullptr) add_windows(*up, Toward::parents, packets);
  if (down != nullptr) add_windows(*down, Toward::children, packets);
  // A node holds three times its windows: 1.5 as a reader, and as much as a writer. So a third of
  // what is allowed has to do.
  const std::size_t most = kMaxWindowBytes / std::max<std::size_t>(std::ranges::max(packets), 1);
  plan.limit_packet_bytes(most / 3);
}

Member local_member(const Plan& plan) { return plan.context().place(plan.self()); }

// Which of the seat's children has `member` in its subtree, if any.
std::optional<std::size_t> child_toward(const Forest& forest, std::size_t tree, const Seat& seat,
                                        Member member) {
  if (seat.children.empty()) return std::nullopt;
  for (std::optional<Member> at = member; at; at = forest.parent(tree, *at)) {
    const auto child = std::ranges::find(seat.child_members, *at);
    if (child != seat.child_members.end()) return child - seat.child_members.begin();
  }
  return std::nullopt;
}

}  // namespace

void write_whole_vector(Plan& plan, const Forest* up, const Forest* down) {
  fit_windows(plan, up, down);
  const std::size_t trees = (up != nullptr ? up : down)->trees();
  std::vector<Range> shares;
  shares.reserve(trees);
  for (std::size_t tree = 0; tree < trees; ++tree)
    shares.push_back(share_of(plan.problem(), tree, trees));
  const auto seats = [&](const Forest* forest, Toward toward) {
    if (forest == nullptr) return std::vector<Seat>(trees);
    return declare_flows(plan, *forest, toward,
                         [&](std::size_t tree, Member /*child*/) { return shares[tree].size; });
  };
  const std::vector<Seat> sums = seats(up, Toward::parents);
  const std::vector<Seat> totals = seats(down, Toward::children);
  for (std::size_t tree = 0; tree < trees; ++tree) {
    const Stripe share{shares[tree]};
    for (const auto& [member, flows] : sums[tree].as_deputy)
      plan.lane(plan.self()).add(share, reduce_move(flows, {}));
    if (up == nullptr) {
      plan.lane(plan.self()).add(share, broadcast_move(totals[tree]));
    } else if (down == nullptr) {
      plan.lane(plan.self()).add(share, reduce_move(sums[tree]));
    } else {
      allreduce_along(plan, sums[tree], totals[tree], share);
    }
  }
}

void write_blocks_of_all(Plan& plan, const Forest& forest) {
  const std::size_t trees = forest.trees();
  fit_windows(plan, &forest, &forest, trees * kWindowBetweenNeighbours);
  const auto share = [&](std::size_t tree) { return share_of(plan.problem(), tree, trees); };
  std::vector below(trees, std::vector<std::size_t>(plan.context().members().size()));
  for (std::size_t tree = 0; tree < trees; ++tree) {
    for (const auto& [owner, range] : pieces_of(plan, share(tree))) {
      for (std::optional<Member> at = plan.context().place(owner); at;
           at = forest.parent(tree, *at))
        below[tree][*at] += range.size;
    }
  }
  // Blocks go away from their owners, and sums toward them. An edge that carries none either way
  // still needs both its flows, to keep a member's children in step.
  const auto seats = [&](Toward toward) {
    const bool is_of_subtree =
        (toward == Toward::parents) == (plan.problem().collective == Collective::allgather);
    return declare_flows(plan, forest, toward, [&](std::size_t tree, Member child) {
      const std::size_t under = below[tree][child];
      return std::max<std::size_t>(is_of_subtree ? under : share(tree).size - under, 1);
    });
  };
  const std::vector<Seat> up = seats(Toward::parents);
  const std::vector<Seat> down = seats(Toward::children);
  for (std::size_t tree = 0; tree < trees; ++tree) {
    const auto toward = [&](NodeId owner) {
      return child_toward(forest, tree, up[tree], plan.context().place(owner));
    };
    move_blocks_along(plan, share(tree), up[tree], down[tree], toward, kWindowBetweenNeighbours);
  }
}

// Far blocks leave the root first, and near ones reach it first. So its links are busy while the
// far ones travel.
void write_blocks_of_root(Plan& plan, const Fans& fans, const Forest& forest) {
  const bool gathers = plan.problem().collective == Collective::gather;
  fit_windows(plan, gathers ? &forest : nullptr, gathers ? nullptr : &forest);
  const std::vector<Seat> seats =
      declare_flows(plan, forest, gathers ? Toward::parents : Toward::children,
                    [&](std::size_t share, Member child) { return fans.below[share][child]; });
  const NodeId root = plan.problem().root;
  plan.lane(root).add({.range = plan.block(root), .from = {Flow::input}, .keep = true});
  for (std::size_t share = 0; share < Fans::kShares; ++share) {
    const Seat& seat = seats[share];
    if (!seat.parent && !plan.shows(root)) continue;
    Plan::LaneWriter lane = plan.lane(plan.self());
    const auto add = [&](const Fans::Piece& piece) {
      std::optional<Flow> below;
      if (const auto child = child_toward(forest, share, seat, piece.owner))
        below = seat.children[*child];
      if (!below && piece.owner != local_member(plan)) return;
      const std::optional<Flow> from = gathers ? below : seat.parent;
      const std::optional<Flow> to = gathers ? seat.parent : below;
      lane.add({.range = piece.range,
                .from = {from.value_or(Flow::input)},
                .to = to ? Flows{*to} : Flows{},
                .keep = !to});
    };
    if (gathers) {
      std::ranges::for_each(fans.pieces[share], add);
    } else {
      std::ranges::for_each(fans.pieces[share] | std::views::reverse, add);
    }
  }
}

}  // namespace gridcast::plan::links
