// 1. Each tree gives every member a level: its hops from the tree's origin. A member may take any
//    neighbour on a lower level as its parent, which makes no cycle and keeps the tree shallow.
//    With origins all over the grid, each of a member's links is so allowed in about half of the
//    trees.
// 2. With a root, a trunk leads from it to each origin, and the levels count on from there. The
//    trunks leave by all of the root's links alike.
// 3. Every link may carry so many trees, at first the fewest that counting allows. A link with more
//    sheds one along a chain of such changes of parent, which ends at a link with room.
// 4. Where there is no chain, a member is hung on its tree some other way, which may be deeper, or
//    turn a path round. That may overfill other links. Those that keep being overfull grow dear, as
//    in PathFinder (McMurchie and Ebeling, 1995).
// 5. If that does not help, every link may carry one more tree.
#include "plan/patterns/links/link_packer.hpp"

#include <algorithm>
#include <bit>
#include <climits>
#include <numeric>
#include <queue>

#include "plan/patterns/stripes.hpp"
#include "plan/steps.hpp"

namespace gridcast::plan::links {
namespace {

// In hops.
constexpr int kPriceOfOverfilling = 8;
constexpr int kPriceOfGoingBack = 8;  // For each time that the tree has been taken off the arc.
// So many members may be hung anew in a row to no gain, before the links are allowed more.
constexpr int kMostVainTries = 48;
constexpr std::size_t kMostMembersSearched = 256;  // For one new way.
// Steps for each member and tree, after which only chains are tried.
constexpr std::uint64_t kStepsToHangAnew = 48;
constexpr std::size_t kLeastMembersBudgeted = 128;

constexpr TreeSet only(std::size_t tree) { return TreeSet{1} << tree; }

// Loads go by the arc from child to parent. Where trees are used both ways, an arc and its way back
// are one link, which goes by the lower of the two numbers.
class Packer {
 public:
  Packer(const MemberGraph& graph, std::size_t trees, bool both_ways, std::vector<int> others)
      : graph_(graph),
        arcs_(first_arc(graph.size())),
        both_ways_(both_ways),
        parents_(trees, std::vector(graph.size(), kNoArc)),
        levels_(trees),
        users_(arcs_),
        allowed_(arcs_),
        load_(std::move(others)),
        room_(arcs_),
        overfills_(arcs_) {
    load_.resize(arcs_);
  }

  void grow_from_origins() {
    const std::vector<Member> origins = origins_of(graph_, trees());
    for (std::size_t tree = 0; tree < trees(); ++tree)
      levels_[tree] = graph_.hops_from(origins[tree]);
    hang_the_rest();
  }

  // Trees that all spread from one place would leave the links toward it idle.
  void grow_from_each(std::span<const Member> roots) {
    const std::vector<Member> origins = origins_of(graph_, trees());
    for (std::size_t tree = 0; tree < trees(); ++tree) {
      if (std::ranges::count(roots, roots[tree]) == 1) {
        levels_[tree] = graph_.hops_from(roots[tree]);
      } else {
        lay_trunk(tree, roots[tree], origins[tree]);
      }
    }
    hang_the_rest();
  }

  Trees balance() && {
    const std::uint64_t spent_at =
        steps_taken() + kStepsToHangAnew * trees() * std::max(graph_.size(), kLeastMembersBudgeted);
    for (int most = least_possible(); !fits(most, spent_at);) most += 1 + most / kMostTrees;
    double fullest = 0;
    for (Arc link = 0; link < arcs_; ++link) {
      if (load_[link] > 0 && graph_.works(link))
        fullest = std::max(fullest, load_[link] / graph_.share(link));
    }
    return {std::move(parents_), fullest};
  }

 private:
  std::size_t trees() const { return parents_.size(); }
  Arc link_of(Arc arc) const { return both_ways_ ? std::min(arc, graph_.back(arc)) : arc; }
  int excess(Arc link) const { return load_[link] - room_[link]; }
  // What the link would take with one more tree.
  double time_with_more(Arc arc) const { return (load_[link_of(arc)] + 1) / graph_.share(arc); }

  void hang(std::size_t tree, Arc arc) {
    if (const Arc old = std::exchange(parents_[tree][owner_of(arc)], arc); old != kNoArc) {
      users_[old] ^= only(tree);
      --load_[link_of(old)];
    }
    users_[arc] |= only(tree);
    ++load_[link_of(arc)];
  }

  // It leaves by the emptiest of the root's links, and never comes back through the root.
  void lay_trunk(std::size_t tree, Member root, Member origin) {
    std::vector<int>& levels = levels_[tree];
    const auto emptiest = [&](Member from, auto is_allowed, auto distance) {
      Arc best = kNoArc;
      const auto rank = [&](Arc arc) {
        return std::pair(time_with_more(graph_.back(arc)), distance(arc));
      };
      for (const Arc arc : arcs_of(from)) {
        if (graph_.works(arc) && is_allowed(arc) && (best == kNoArc || rank(arc) < rank(best)))
          best = arc;
      }
      return best;
    };
    const auto any = [](Arc /*arc*/) { return true; };
    if (origin == root && graph_.size() > 1) origin = graph_.head(emptiest(root, any, any));
    levels = graph_.hops_from(origin, root);
    const auto hops_left = [&](Arc arc) { return levels[graph_.head(arc)]; };
    std::vector<Member> trunk = {root};
    while (trunk.back() != origin) {
      const Member tip = trunk.back();
      const auto is_nearer = [&](Arc arc) {
        return tip == root || (graph_.head(arc) != root && hops_left(arc) < levels[tip]);
      };
      const Arc arc = emptiest(tip, is_nearer, hops_left);
      if (arc == kNoArc) break;  // The root parts this side from the origin's.
      hang(tree, graph_.back(arc));
      trunk.push_back(graph_.head(arc));
    }
    if (trunk.back() != origin) levels = graph_.hops_from(trunk.back(), root);
    for (int& level : levels) level += static_cast<int>(trunk.size()) - 1;
    for (std::size_t level = 0; level < trunk.size(); ++level)
      levels[trunk[level]] = static_cast<int>(level);
  }

  void note_allowed(std::size_t tree, Arc arc) {
    const std::vector<int>& levels = levels_[tree];
    const bool is_lower = levels[graph_.head(arc)] < levels[owner_of(arc)];
    allowed_[arc] = (allowed_[arc] & ~only(tree)) | (is_lower ? only(tree) : 0);
  }

  void hang_the_rest() {
    take_steps(trees() * graph_.size());
    for (std::size_t tree = 0; tree < trees(); ++tree) {
      for (Member member = 0; member < graph_.size(); ++member) {
        Arc best = kNoArc;
        for (const Arc arc : arcs_of(member)) {
          note_allowed(tree, arc);
          if (holds(allowed_[arc], tree) &&
              (best == kNoArc || time_with_more(arc) < time_with_more(best))) {
            best = arc;
          }
        }
        if (best != kNoArc && parents_[tree][member] == kNoArc) hang(tree, best);
      }
    }
  }

  int room_of(Arc arc, int most) const { return static_cast<int>(most * graph_.share(arc) + 1e-9); }

  // One way, each member's links must hold all that comes in.
  int least_possible() const {
    if (both_ways_) return static_cast<int>(fewest_both_ways(graph_, trees()));
    int most = 1;
    for (Member member = 0; member < graph_.size(); ++member) {
      int needed = 0;
      for (const Arc arc : arcs_of(member)) needed += load_[arc];
      const auto room = [&] {
        int sum = 0;
        for (const Arc arc : arcs_of(member)) sum += room_of(arc, most);
        return sum;
      };
      while (room() < needed) ++most;
    }
    return most;
  }

  // Whether it could bring every link down to `most`.
  bool fits(int most, std::uint64_t spent_at) {
    std::vector<Arc> overfull;
    for (Arc link = 0; link < arcs_; ++link) {
      room_[link] = room_of(link, most);
      if (graph_.works(link) && excess(link) > 0) overfull.push_back(link);
    }
    take_steps(graph_.size());
    departures_.clear();
    std::ranges::fill(overfills_, 0);
    int least_excess = INT_MAX;
    for (int vain_tries = 0, turn = 0;; ++turn) {
      const int left = shed_along_chains(overfull);
      if (left == 0) return true;
      vain_tries = left < least_excess ? 0 : vain_tries + 1;
      least_excess = std::min(least_excess, left);
      if (vain_tries > kMostVainTries || steps_taken() >= spent_at) return false;
      hang_anew(overfull[turn % overfull.size()], overfull);
    }
  }

  // Leaves those in `overfull` that still are, and returns their excess. The links that a search
  // has met in vain lead to no room, so later ones pass them by.
  int shed_along_chains(std::vector<Arc>& overfull) {
    reached_.resize(arcs_);
    const std::uint32_t in_vain = ++searches_;
    int left = 0;
    std::erase_if(overfull, [&](Arc link) {
      while (excess(link) > 0 && reached_[link].search != in_vain && !shed(link, in_vain).empty()) {
        for (const Arc met : met_) reached_[met].search = in_vain;
      }
      left += std::max(excess(link), 0);
      return excess(link) <= 0;
    });
    return left;
  }

  // Breadth first. Returns nothing if it has shed a tree, and otherwise the links that it met.
  const std::vector<Arc>& shed(Arc start, std::uint32_t in_vain) {
    const std::uint32_t search = ++searches_;
    met_ = {start};
    reached_[start].search = search;
    for (std::size_t next = 0; next < met_.size(); ++next) {
      take_steps(1);
      for (const Arc from : {met_[next], both_ways_ ? graph_.back(met_[next]) : kNoArc}) {
        if (from == kNoArc) continue;
        for (const Arc to : arcs_of(owner_of(from))) {
          if ((users_[from] & allowed_[to]) == 0) continue;
          Reached& reached = reached_[link_of(to)];
          if (reached.search == search || reached.search == in_vain) continue;
          reached = {search, from, to};
          met_.push_back(link_of(to));
          if (excess(link_of(to)) >= 0) continue;
          follow_chain_back(link_of(to), start);
          met_.clear();
          return met_;
        }
      }
    }
    return met_;
  }

  // From its far end, so that no change takes away the tree that an earlier one is to move.
  void follow_chain_back(Arc link, Arc start) {
    while (link != start) {
      const auto [search, from, to] = reached_[link];
      hang(std::countr_zero(users_[from] & allowed_[to]), to);
      link = link_of(from);
    }
  }

  struct Way {
    int price = INT_MAX;
    std::size_t tree = 0;
    std::vector<Arc> arcs;  // Each member on it takes the next as its parent. The last is first.
  };

  // Takes one tree off the link, whichever costs least.
  void hang_anew(Arc link, std::vector<Arc>& overfull) {
    ++overfills_[link];
    Way best;
    for (const Arc arc : {link, both_ways_ ? graph_.back(link) : kNoArc}) {
      for (TreeSet rest = arc == kNoArc ? 0 : users_[arc]; rest != 0; rest &= rest - 1)
        find_other_way(std::countr_zero(rest), arc, best);
    }
    for (const Arc arc : best.arcs) {
      ++departures_[{best.tree, parents_[best.tree][owner_of(arc)]}];
      hang(best.tree, arc);
      if (excess(link_of(arc)) > 0 && std::ranges::count(overfull, link_of(arc)) == 0)
        overfull.push_back(link_of(arc));
    }
    for (const Arc arc : best.arcs) raise_levels(best.tree, owner_of(arc));
  }

  bool is_below(std::size_t tree, Member member, Member top) const {
    while (levels_[tree][member] > levels_[tree][top] && parents_[tree][member] != kNoArc)
      member = graph_.head(parents_[tree][member]);
    return member == top;
  }

  int price_of(std::size_t tree, Arc arc) const {
    const Arc link = link_of(arc);
    const Arc own_parent = parents_[tree][graph_.head(arc)];
    const bool is_turned_round = both_ways_ && own_parent == graph_.back(arc);
    const bool overfills = excess(link) >= 0 && !is_turned_round;
    const auto left = departures_.find({tree, arc});
    return 1 + (overfills ? kPriceOfOverfilling * (1 + overfills_[link] + excess(link)) : 0) +
           (left == departures_.end() ? 0 : kPriceOfGoingBack * left->second);
  }

  // Through the member's own subtree, to any member outside it. Each level that the member sinks
  // costs a hop.
  void find_other_way(std::size_t tree, Arc old, Way& best) const {
    const Member top = owner_of(old);
    std::map<Member, Arc> came_by;
    using Offer = std::pair<int, Arc>;
    std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers;
    const auto go_on = [&](Member member, int price) {
      take_steps(4 * kArcsOfMember);
      for (const Arc arc : arcs_of(member)) {
        const Member head = graph_.head(arc);
        if (arc == old || head == top || head == member || came_by.contains(head)) continue;
        const int sinking =
            is_below(tree, head, top) ? 0 : levels_[tree][head] + 1 - levels_[tree][top];
        offers.emplace(price + price_of(tree, arc) + std::max(sinking, 0) / 2, arc);
      }
    };
    go_on(top, 0);
    while (!offers.empty() && offers.top().first < best.price &&
           came_by.size() < kMostMembersSearched) {
      const auto [price, arc] = offers.top();
      offers.pop();
      if (is_below(tree, graph_.head(arc), top)) {
        if (came_by.emplace(graph_.head(arc), arc).second) go_on(graph_.head(arc), price);
        continue;
      }
      best = {price, tree, {arc}};
      while (owner_of(best.arcs.back()) != top)
        best.arcs.push_back(came_by.at(owner_of(best.arcs.back())));
    }
  }

  // So that the member, and each below it, is on a higher level than its parent again.
  void raise_levels(std::size_t tree, Member top) {
    std::vector<int>& levels = levels_[tree];
    for (std::vector<Member> due = {top}; !due.empty(); take_steps(1)) {
      const Member member = due.back();
      due.pop_back();
      const int least = levels[graph_.head(parents_[tree][member])] + 1;
      if (levels[member] >= least) continue;
      levels[member] = least;
      for (const Arc arc : arcs_of(member)) {
        if (!graph_.works(arc)) continue;
        note_allowed(tree, arc);
        note_allowed(tree, graph_.back(arc));
        if (holds(users_[graph_.back(arc)], tree)) due.push_back(graph_.head(arc));
      }
    }
  }

  // The change of parent by which a search came to a link.
  struct Reached {
    std::uint32_t search = 0;
    Arc from = kNoArc;
    Arc to = kNoArc;
  };

  const MemberGraph& graph_;
  Arc arcs_;
  bool both_ways_;
  std::vector<std::vector<Arc>> parents_;  // These two by tree, and then by member.
  std::vector<std::vector<int>> levels_;
  std::vector<TreeSet> users_;    // By arc: the trees in which it leads to the parent.
  std::vector<TreeSet> allowed_;  // By arc: those in which it leads to a lower level.
  std::vector<int> load_;         // These four by link.
  std::vector<int> room_;
  std::vector<int> overfills_;
  std::vector<Reached> reached_;
  std::map<std::pair<std::size_t, Arc>, int> departures_;  // By tree and arc.
  std::vector<Arc> met_;
  std::uint32_t searches_ = 0;
};

}  // namespace

std::vector<Member> origins_of(const MemberGraph& graph, std::size_t trees) {
  std::vector<NodeId> numbers(graph.size());
  for (Member member = 0; member < graph.size(); ++member) numbers[member] = node_id(member);
  std::vector<Member> origins;
  for (const NodeId number : spread_origins(numbers, trees)) origins.push_back(index(number));
  return origins;
}

Trees pack_from_each(const MemberGraph& graph, std::span<const Member> roots) {
  Packer packer(graph, roots.size(), false, {});
  packer.grow_from_each(roots);
  return std::move(packer).balance();
}

Trees pack_from_root(const MemberGraph& graph, std::size_t trees, Member root) {
  return pack_from_each(graph, std::vector(trees, root));
}

Trees pack_one_way(const MemberGraph& graph, std::size_t trees, std::vector<int> others) {
  Packer packer(graph, trees, false, std::move(others));
  packer.grow_from_origins();
  return std::move(packer).balance();
}

// Each member's links must hold its own parents, and all links together must hold all.
double fewest_both_ways(const MemberGraph& graph, std::size_t trees) {
  std::size_t arcs = 0;
  std::size_t fewest_arcs = kArcsOfMember;
  for (Member member = 0; member < graph.size(); ++member) {
    const std::size_t own =
        std::ranges::count_if(arcs_of(member), [&](Arc arc) { return graph.works(arc); });
    arcs += own;
    fewest_arcs = std::min(fewest_arcs, own);
  }
  return static_cast<double>(
      std::max(divide_up(trees, fewest_arcs), divide_up(2 * trees * (graph.size() - 1), arcs)));
}

Trees pack_both_ways(const MemberGraph& graph, std::size_t trees) {
  Packer packer(graph, trees, true, {});
  packer.grow_from_origins();
  return std::move(packer).balance();
}

}  // namespace gridcast::plan::links
