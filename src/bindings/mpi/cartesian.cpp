// Each of the model's dimensions is folded over the rows, the columns and the ranks of a node. A
// ring of 16 on a 4x4 grid takes 4 rows and 4 columns, and turns back at each fold:
//
//    0  1  2  3
//    7  6  5  4
//    8  9 10 11
//   15 14 13 12
//
// All such foldings are tried, and the one whose neighbours are the fewest hops apart wins.
#include "cartesian.hpp"

#include <algorithm>

#include "rule.hpp"

namespace gridcast::mpi {
namespace {

struct Dimension {
  int length = 1;
  bool wraps = false;
  // Its share of the grid. These three multiply to `length`.
  int rows = 1;
  int columns = 1;
  int slots = 1;
  bool along_rows_first = true;
};

// By rank in the model's grid.
using Places = std::vector<Position>;

// The place of `inner` within the `outer`th stretch of `length`. Odd stretches run backwards.
int folded(int outer, int inner, int length) { return outer % 2 == 0 ? inner : length - 1 - inner; }

class Placer {
 public:
  Placer(const RankSpread& footprint, std::vector<Dimension> model, const Places& present)
      : footprint_(footprint),
        model_(std::move(model)),
        ranks_(static_cast<int>(present.size())),
        fewest_hops_(hops(present)) {
    try_foldings(0, footprint.rows, footprint.columns, footprint.ranks_per_node);
  }

  // Empty if nothing beats the present places.
  const Places& best() const { return best_; }

 private:
  // Shares out what the dimensions before `next` have left of the grid.
  void try_foldings(std::size_t next, int rows, int columns, int slots) {
    if (next == model_.size()) return consider(places());
    Dimension& side = model_[next];
    for (side.rows = 1; side.rows <= rows; ++side.rows) {
      if (rows % side.rows != 0) continue;
      for (side.columns = 1; side.columns <= columns; ++side.columns) {
        if (columns % side.columns != 0 || side.length % (side.rows * side.columns) != 0) continue;
        side.slots = side.length / (side.rows * side.columns);
        if (slots % side.slots != 0) continue;
        for (const bool along_rows_first : {true, false}) {
          if (!along_rows_first && (side.rows == 1 || side.columns == 1)) continue;
          side.along_rows_first = along_rows_first;
          try_foldings(next + 1, rows / side.rows, columns / side.columns, slots / side.slots);
        }
      }
    }
  }

  void consider(Places places) {
    const long count = hops(places);
    if (count >= fewest_hops_) return;
    fewest_hops_ = count;
    best_ = std::move(places);
  }

  Places places() const {
    Places all;
    for (int rank = 0; rank < ranks_; ++rank) {
      Position at;
      int stride = ranks_;
      for (const Dimension& side : model_) {
        stride /= side.length;
        const int node = rank / stride % side.length / side.slots;
        const int run = side.along_rows_first ? side.columns : side.rows;
        Position own{node / run, folded(node / run, node % run, run)};
        if (!side.along_rows_first) std::swap(own.row, own.column);
        at = {at.row * side.rows + folded(at.row, own.row, side.rows),
              at.column * side.columns + folded(at.column, own.column, side.columns)};
      }
      all.push_back(at);
    }
    return all;
  }

  // Between all pairs of the model's neighbours.
  long hops(const Places& places) const {
    const auto apart = [](int one, int other, int length, bool wraps) {
      const int straight = std::abs(one - other);
      return wraps ? std::min(straight, length - straight) : straight;
    };
    long sum = 0;
    int stride = ranks_;
    for (const Dimension& side : model_) {
      stride /= side.length;
      for (int rank = 0; rank < ranks_; ++rank) {
        const bool is_last = rank / stride % side.length == side.length - 1;
        if (is_last && !side.wraps) continue;
        const Position here = places[rank];
        const Position next = places[is_last ? rank - (side.length - 1) * stride : rank + stride];
        sum += apart(here.row, next.row, footprint_.rows, footprint_.column_wraps) +
               apart(here.column, next.column, footprint_.columns, footprint_.row_wraps);
      }
    }
    return sum;
  }

  const RankSpread& footprint_;
  std::vector<Dimension> model_;
  int ranks_;
  long fewest_hops_;
  Places best_;
};

// Empty unless the model has exactly `ranks` places. Wrong arguments are the host's to complain of.
std::vector<Dimension> model_of(int dimensions, const int* lengths, const int* wraps, long ranks) {
  // Foldings multiply with each dimension.
  constexpr std::size_t kMostDimensions = 5;
  if (lengths == nullptr || wraps == nullptr) return {};
  std::vector<Dimension> model;
  for (int i = 0; i < dimensions; ++i) {
    if (lengths[i] <= 0 || ranks % lengths[i] != 0) return {};
    ranks /= lengths[i];
    if (lengths[i] > 1) model.push_back({lengths[i], wraps[i] != 0});
  }
  if (ranks != 1 || model.size() > kMostDimensions) return {};
  return model;
}

}  // namespace

std::optional<int> cartesian_rank(MPI_Comm parent, int dimensions, const int* lengths,
                                  const int* wraps) noexcept {
  const Grid& grid = rule().grid();
  const std::vector<Rank> ranks = world_ranks(parent);
  const RankSpread footprint(grid, ranks);
  std::vector<Dimension> model = model_of(dimensions, lengths, wraps, std::ssize(ranks));
  // Where nodes share a machine, hops are not what a message costs. But the places decide the order
  // of a sum, so only the settings may say whether they do.
  const bool hops_count = rule().may_take_anything() || !rule().is_said_to_share_memory(footprint);
  if (model.empty() || !footprint.fills_rectangle || !hops_count) return std::nullopt;

  Places present;
  for (const Rank rank : ranks) {
    const int node = rank / grid.ranks_per_node;
    present.push_back({node / grid.columns - footprint.corner.row,
                       node % grid.columns - footprint.corner.column});
  }
  const Placer placer(footprint, std::move(model), present);

  // The ranks of a node take its places in order.
  const auto me = std::ranges::find(ranks, world_rank()) - ranks.begin();
  const auto is_here = [&](Position at) {
    return at.row == present[me].row && at.column == present[me].column;
  };
  auto before_me = std::count_if(present.begin(), present.begin() + me, is_here);
  for (int place = 0; place < std::ssize(placer.best()); ++place) {
    if (is_here(placer.best()[place]) && before_me-- == 0) return place;
  }
  return std::nullopt;
}

}  // namespace gridcast::mpi
