#include "plan/patterns/chains/layout.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "plan/patterns/oriented_grid.hpp"
#include "plan/patterns/torus.hpp"

namespace gridcast::plan::chains {
namespace {

// Smaller combs are hardly shallower, and their trunks cost CPU and crowd the idle links.
constexpr int kCombRows = 16;
constexpr int kCombColumns = 8;
// A spine takes two columns. With two more, no node is on the spine of both mirror images.
constexpr int kShortestSide = 4;

using Chain = std::vector<NodeId>;
// For each tree, the node at which it enters a subtree. A chain's first node stands for both.
using Pair = std::array<NodeId, 2>;

struct Span {
  int begin = 0;
  int end = 0;

  int size() const { return end - begin; }
  int middle() const { return (begin + end) / 2; }
};

// Where the combs lie. Trunks find more idle links along spines than across them, so the spines of
// a wide grid run along its rows.
struct Tiling {
  explicit Tiling(const Shape& shape)
      : frame(shape, 5 * shape.columns > 6 * shape.rows ? Orientation::columns : Orientation::rows),
        down(2 * std::max(1, (frame.rows() + kCombRows) / (2 * kCombRows))),
        across(std::max(1, (frame.columns() + kCombColumns / 2) / kCombColumns)) {}

  // Of these combs. An odd row goes to the first, which never has more teeth than another.
  Span rows_of(Span combs) const {
    const int teeth = frame.rows() / 2;
    const auto edge = [&](int at) {
      return at == 0 ? 0 : frame.rows() % 2 + 2 * (teeth * at / down);
    };
    return {edge(combs.begin), edge(combs.end)};
  }
  Span columns_of(Span combs) const {
    return {frame.columns() * combs.begin / across, frame.columns() * combs.end / across};
  }

  OrientedGrid frame;
  int down;  // How many combs there are each way.
  int across;
};

// Combs stand back to back, and each is the other turned by half a circle. A spine takes all the
// links that cross it one way, so a trunk that goes that way can cross the other comb's instead.
class Comb {
 public:
  Comb(const Tiling& tiling, int down, int across, bool mirrored)
      : frame_(tiling.frame),
        rows_(tiling.rows_of({down, down + 1})),
        columns_(tiling.columns_of({across, across + 1})),
        southward_(down % 2 == 1),
        eastward_(southward_ != mirrored) {}

  int height() const { return rows_.size(); }
  int width() const { return columns_.size(); }
  // Counted from the corner at which its spine begins.
  NodeId at(int row, int column) const {
    return frame_.node(southward_ ? rows_.begin + row : rows_.end - 1 - row,
                       eastward_ ? columns_.begin + column : columns_.end - 1 - column);
  }

 private:
  OrientedGrid frame_;
  Span rows_;
  Span columns_;
  bool southward_;
  bool eastward_;
};

bool is_on_a_spine(const Tiling& tiling, NodeId node) {
  const OrientedGrid& frame = tiling.frame;
  int down = 0;
  int across = 0;
  while (tiling.rows_of({0, down + 1}).end <= frame.row(node)) ++down;
  while (tiling.columns_of({0, across + 1}).end <= frame.column(node)) ++across;
  const NodeId corner = Comb(tiling, down, across, false).at(0, 0);
  return std::abs(frame.column(node) - frame.column(corner)) < 2;
}

// Takes a node out of a chain, which then passes through that node's router.
NodeId take(Chain& chain, std::ptrdiff_t from_end) {
  const auto place = chain.end() - 1 - from_end;
  const NodeId node = *place;
  chain.erase(place);
  return node;
}

void feed(std::array<Edges, 2>& trees, const Pair& from, const Pair& to) {
  for (std::size_t tree = 0; tree < trees.size(); ++tree) {
    trees[tree].push_back({from[tree], to[tree]});
  }
}

class Builder {
 public:
  // A chain can do without the root, and a spine cannot.
  Builder(const Shape& shape, NodeId root, ChainLayout& layout)
      : tiling_(shape), root_(root), mirrored_(is_on_a_spine(tiling_, root)), layout_(layout) {}

  void build() {
    const Span down{0, tiling_.down};
    const Span across{0, tiling_.across};
    Subtree all = join(down, across, middle_of(down, across));
    const NodeId deputy = take(all.spare, 2);  // Clear of the spine, where links are scarce.
    add_chain(all.spare);
    layout_.stem = {{root_, deputy}};
    feed(layout_.trunks, {deputy, deputy}, all.entry);
  }

 private:
  struct Subtree {
    Pair entry{};
    Chain spare;  // The one first chain of its combs that has not given up a pair, nor been added.
  };

  // Joins these combs. Of its two halves' spare chains, it leaves the one nearer to `parent`.
  Subtree join(Span down, Span across, NodeId parent) {
    if (down.size() == 1 && across.size() == 1)
      return add_comb({tiling_, down.begin, across.begin, mirrored_});
    const NodeId middle = middle_of(down, across);
    std::array<Subtree, 2> halves;
    const bool is_tall = tiling_.rows_of(down).size() > tiling_.columns_of(across).size();
    if (across.size() == 1 || (down.size() > 2 && is_tall)) {
      // Combs that stand back to back are parted last.
      const int split = down.begin + std::max(1, down.size() / 4 * 2);
      halves = {join({down.begin, split}, across, middle), join({split, down.end}, across, middle)};
    } else {
      halves = {join(down, {across.begin, across.middle()}, middle),
                join(down, {across.middle(), across.end}, middle)};
    }
    auto& [near, far] = halves;
    if (distance(far.spare.back(), parent) < distance(near.spare.back(), parent))
      std::swap(near.spare, far.spare);
    // The forks lie on either side of the chain's new last node.
    const Pair forks{take(far.spare, 0), take(far.spare, 1)};
    add_chain(far.spare, forks);
    feed(layout_.trunks, forks, far.entry);
    feed(layout_.trunks, forks, near.entry);
    return {forks, std::move(near.spare)};
  }

  // From the last tooth to the first.
  Subtree add_comb(const Comb& comb) {
    int row = comb.height() - 2;
    Chain chain = tooth(comb, row);
    Pair entry{chain.front(), chain.front()};
    for (row -= 2; row >= 0; row -= 2) {
      const Pair forks{comb.at(row + 1, 0), comb.at(row + 2, 1)};
      add_chain(std::exchange(chain, tooth(comb, row)), forks);
      // The spine comes first, since more waits for it.
      feed(layout_.spines, forks, std::exchange(entry, forks));
      feed(layout_.spines, forks, {chain.front(), chain.front()});
    }
    return {entry, std::move(chain)};
  }

  // Out along the row after `row`, and back along `row`, less the forks. The first tooth also takes
  // an odd row.
  Chain tooth(const Comb& comb, int row) const {
    const bool is_first = row < 2;
    const bool is_last = row + 2 == comb.height();
    Chain chain;
    chain.reserve(3 * static_cast<std::size_t>(comb.width()));
    for (int column = is_last ? 0 : 1; column < comb.width(); ++column) {
      chain.push_back(comb.at(row + 1, column));
    }
    for (int column = comb.width() - 1; column >= 0; --column) {
      if (column != 1 || is_first) chain.push_back(comb.at(row, column));
    }
    for (int column = 0; column < comb.width() && row == 1; ++column) {
      chain.push_back(comb.at(0, column));
    }
    std::erase(chain, root_);
    return chain;
  }

  // Its last node gives each of the `served` forks the other fork's half.
  void add_chain(const Chain& chain, std::optional<Pair> served = {}) {
    for (std::size_t i = 1; i < chain.size(); ++i) {
      layout_.chains.push_back({chain[i - 1], chain[i]});
    }
    if (served) feed(layout_.spines, {chain.back(), chain.back()}, {(*served)[1], (*served)[0]});
  }

  NodeId middle_of(Span down, Span across) const {
    return tiling_.frame.node(tiling_.rows_of(down).middle(), tiling_.columns_of(across).middle());
  }
  int distance(NodeId one, NodeId other) const {
    const OrientedGrid& frame = tiling_.frame;
    return std::abs(frame.row(one) - frame.row(other)) +
           std::abs(frame.column(one) - frame.column(other));
  }

  Tiling tiling_;
  NodeId root_;
  bool mirrored_;
  ChainLayout& layout_;
};

}  // namespace

// A torus is laid out for a root in its middle, beside the deputy, and then shifted.
ChainLayout::ChainLayout(const PlanContext& context, NodeId root) {
  const Shape& shape = context.shape();
  const NodeId middle = shape.node(shape.rows / 2, shape.columns / 2);
  chains.reserve(shape.size());
  Builder(shape, shape.wrap ? middle : root, *this).build();
  if (!shape.wrap) return;
  const Torus from(context, middle);
  const Torus to(context, root);
  std::vector<NodeId> shifted(shape.size());
  for (const NodeId node : context.members()) {
    shifted[index(node)] = to.at(from.south(node), from.east(node));
  }
  for (Edges* edges : {&stem, &chains, &spines[0], &spines[1], &trunks[0], &trunks[1]}) {
    for (Edge& edge : *edges) edge = {shifted[index(edge.parent)], shifted[index(edge.child)]};
  }
}

bool fits(const Shape& shape) { return std::min(shape.rows, shape.columns) >= kShortestSide; }

Depth depth_of(const Shape& shape) {
  const Tiling tiling(shape);
  const std::size_t teeth = divide_up(tiling.frame.rows() / 2, tiling.down);
  const std::size_t width = divide_up(tiling.frame.columns(), tiling.across);
  const auto combs = static_cast<std::size_t>(tiling.down) * tiling.across;
  const std::size_t levels = std::bit_width(combs - 1);
  const std::size_t odd_row = tiling.frame.rows() % 2 * width;
  return {1 + levels + 2 * width + std::max(teeth - 1, odd_row), levels + teeth - 1};
}

}  // namespace gridcast::plan::chains
