#include "plan/patterns/links/fans.hpp"

#include <algorithm>
#include <queue>

#include "plan/steps.hpp"

namespace gridcast::plan::links {
namespace {

constexpr double kHopsToFillLink = 4;
constexpr double kHopsToOverfillLink = 1e6;

// End to end, in whole elements.
std::vector<std::vector<Fans::Piece>> equal_shares(const std::vector<Range>& blocks, Member root,
                                                   std::size_t share) {
  std::vector<std::vector<Fans::Piece>> shares(Fans::kShares);
  std::size_t dealt = 0;
  for (Member owner = 0; owner < blocks.size(); ++owner) {
    for (Range rest = blocks[owner]; owner != root && rest.size > 0;) {
      const std::size_t size = std::min(rest.size, share - dealt % share);
      shares[dealt / share].push_back({owner, {rest.offset, size}});
      rest = {rest.offset + size, rest.size - size};
      dealt += size;
    }
  }
  return shares;
}

class Spreader {
 public:
  Spreader(const MemberGraph& graph, Member root)
      : graph_(graph), root_(root), load_(first_arc(graph.size())) {
    double shares = 0;
    for (const Arc arc : arcs_of(root)) shares += graph.share(arc);
    full_ = Fans::kShares / std::max(shares, 1e-3);
  }

  // Dijkstra's search, until it has found every owner. Leaves each member's price in `prices`.
  std::vector<Arc> cheapest_tree(const std::vector<Fans::Piece>& pieces,
                                 std::vector<double>& prices) const {
    std::vector<Arc> parents(graph_.size(), kNoArc);
    prices.assign(graph_.size(), std::numeric_limits<double>::infinity());
    if (pieces.empty()) return parents;
    const Arc exit = exit_toward(pieces[pieces.size() / 2].owner);
    using Offer = std::pair<double, Member>;
    std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers;
    offers.emplace(prices[root_] = 0, root_);
    for (std::size_t missing = pieces.size(); missing > 0;) {
      const auto [price, member] = offers.top();
      offers.pop();
      if (price > prices[member]) continue;
      take_steps(kArcsOfMember);
      missing -= std::ranges::binary_search(pieces, member, {}, &Fans::Piece::owner) ? 1 : 0;
      for (const Arc arc : arcs_of(member)) {
        if (!graph_.works(arc)) continue;
        const bool is_other_exit = member == root_ && arc != exit;
        const double next = price + toll(arc) + (is_other_exit ? kHopsToOverfillLink / 2 : 0);
        if (next >= prices[graph_.head(arc)]) continue;
        parents[graph_.head(arc)] = graph_.back(arc);
        offers.emplace(prices[graph_.head(arc)] = next, graph_.head(arc));
      }
    }
    return parents;
  }

  void add(Arc outward, double shares) { load_[outward] += shares; }
  double fullest() const {
    double most = 0;
    for (Arc arc = 0; arc < load_.size(); ++arc)
      most = load_[arc] > 0 ? std::max(most, load_[arc] / graph_.share(arc)) : most;
    return most;
  }

 private:
  // As if the whole share were to take the link. Rounding may make a share a little larger.
  double fullness(Arc arc) const { return (load_[arc] + 1) / graph_.share(arc) / full_; }
  double overload(Arc arc) const { return std::max(fullness(arc) - 1.01, 0.0); }
  double toll(Arc arc) const {
    return 1 + kHopsToFillLink * load_[arc] / full_ + kHopsToOverfillLink * overload(arc);
  }

  // Of the root's links that have room, the one that points that way.
  Arc exit_toward(Member owner) const {
    const auto rank = [&](Arc arc) {
      const std::size_t hops =
          fewest_hops(graph_.map().shape(), graph_.node(graph_.head(arc)), graph_.node(owner));
      return std::tuple(!graph_.works(arc), graph_.works(arc) ? overload(arc) : 0, hops,
                        load_[arc]);
    };
    return std::ranges::min(arcs_of(root_), {}, rank);
  }

  const MemberGraph& graph_;
  Member root_;
  std::vector<double> load_;  // By arc, in shares.
  double full_ = 0;           // What each of the root's links must take.
};

}  // namespace

Fans::Fans(const MemberGraph& graph, Member root, const Problem& problem) {
  const std::size_t others = problem.bytes - problem.blocks[root].size;
  const std::size_t share = std::max(piece_size(others, kShares, problem.element), problem.element);
  pieces = equal_shares(problem.blocks, root, share);
  Spreader spreader(graph, root);
  Trees trees;
  std::vector<double> prices;
  for (std::vector<Piece>& of_share : pieces) {
    std::vector<Arc>& parents =
        trees.parents.emplace_back(spreader.cheapest_tree(of_share, prices));
    std::vector<std::size_t>& bytes = below.emplace_back(graph.size());
    for (const auto& [owner, range] : of_share) {
      for (Member at = owner; at != root; at = graph.head(parents[at])) bytes[at] += range.size;
    }
    for (Member member = 0; member < graph.size(); ++member) {
      if (bytes[member] == 0) {
        parents[member] = kNoArc;
      } else {
        spreader.add(graph.back(parents[member]),
                     static_cast<double>(bytes[member]) / static_cast<double>(share));
      }
    }
    std::ranges::stable_sort(of_share, {}, [&](const Piece& piece) { return prices[piece.owner]; });
  }
  trees.fullest = spreader.fullest();
  forest = Forest(graph, std::move(trees));
}

}  // namespace gridcast::plan::links
