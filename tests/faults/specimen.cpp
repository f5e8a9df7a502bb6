#include "specimen.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "sim/random.hpp"
#include "values.hpp"

namespace gridcast::faults {
namespace {

using enum Collective;

constexpr std::size_t kMargin = 16;
constexpr std::byte kUnwritten{0xa5};

bool has_blocks(Collective collective) {
  return collective == scatter || collective == gather || collective == allgather ||
         collective == reduce_scatter;
}

std::size_t digest(std::span<const std::byte> bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

bool same(std::span<const std::byte> one, std::span<const std::byte> other) {
  return one.empty() || std::memcmp(one.data(), other.data(), one.size()) == 0;
}

std::optional<int> step_along(int from, int step, int length, bool wrap) {
  const int to = from + step;
  if (to >= 0 && to < length) return to;
  return wrap ? std::optional((to + length) % length) : std::nullopt;
}

}  // namespace

RanksByPlace ranks_by_place(const Communicator& world) {
  const Grid grid = world.grid();
  RanksByPlace places(static_cast<std::size_t>(grid.rows) * grid.columns);
  for (Rank rank = 0; rank < world.size(); rank += grid.ranks_per_node) {
    const Position at = world.position(rank);
    places.at(at.row * grid.columns + at.column) = rank;
  }
  return places;
}

Specimen::Specimen(const Recipe& recipe, Communicator on, bool in_place, const RanksByPlace& places)
    : recipe_(recipe),
      rank_(on.rank()),
      size_(on.size()),
      root_(has_root(recipe.collective) ? static_cast<Rank>(recipe.root % size_) : 0),
      in_place_(in_place) {
  if (!reduces(recipe.collective)) recipe_.op = Op::sum;
  if (recipe.collective == barrier) recipe_.type = Type::byte;
  if (recipe.collective == halo) find_neighbours(on, places);
  if ((recipe.flaw == CallFlaw::type && recipe.collective == barrier) ||
      (recipe.flaw == CallFlaw::counts && !has_blocks(recipe.collective))) {
    recipe_.flaw = CallFlaw::wrapper;
  }
  if (has_peers(recipe.collective)) peers_ = DrawnPattern(recipe_, on);
  choose_sizes();
  place_buffers(on);
  make_input(recipe_, rank_, 0, input_.of(memory_));
  snapshot_.assign(memory_.begin(), memory_.end());
}

bool Specimen::touched() const {
  return !same(memory_, snapshot_) || !same(result_, result_snapshot_);
}

std::span<std::byte> Specimen::output() const {
  return result() ? std::span(const_cast<std::byte*>(result()), result_.size())
                  : output_.of(memory_);
}

bool Specimen::may_share_result(const Communicator& on) const {
  const Collective collective = recipe_.collective;
  if (collective != broadcast && collective != allreduce && collective != allgather) return false;
  const int together = on.grid().ranks_per_node;
  std::map<int, int> by_node;
  for (Rank rank = 0; rank < size_; ++rank) ++by_node[on.world_rank(rank) / together];
  return std::ranges::all_of(by_node, [&](const auto& node) { return node.second == together; });
}

void Specimen::choose_sizes() {
  const std::size_t element = element_size(recipe_);
  const std::size_t elements = (recipe_.bytes + element - 1) / element;
  const Collective collective = recipe_.collective;
  whole_ = element * (collective == barrier ? 0 : collective == halo ? elements / 4 * 4 : elements);

  starts_ = {0};
  sim::Random random(recipe_.seed);
  const std::size_t even = (elements + size_ - 1) / size_;
  for (Rank rank = 0; has_blocks(collective) && rank < size_; ++rank) {
    const std::size_t most = even * random.pick(std::array{0, 1, 1, 6});
    counts_.push_back(recipe_.uneven ? random.below(most + 1) : even);
    starts_.push_back(whole_ = starts_.back() + counts_.back() * element);
  }
}

// All communicators' calls of one length share a result.
void Specimen::place_buffers(Communicator& on) {
  const Collective collective = recipe_.collective;
  const bool sends_block = collective == gather || collective == allgather;
  const bool keeps_block = collective == scatter || collective == reduce_scatter;
  input_.size = sends_block ? block(rank_).size : whole_;
  output_.size = keeps_block ? block(rank_).size : whole_;
  if (rank_ != root_ && (collective == broadcast || collective == scatter)) input_.size = 0;
  if (rank_ != root_ && (collective == gather || collective == reduce)) output_.size = 0;
  if (rank_ == root_ && collective == broadcast) output_.size = 0;
  if (has_peers(collective)) {
    input_.size = peers_.input_bytes();
    output_.size = peers_.output_bytes();
  }

  if (shares_buffers() && recipe_.seed % 4 != 0 && may_share_result(on)) {
    result_ = on.shared_result<std::byte>("result", whole_);
    output_.size = 0;
  }

  in_place_ = in_place_ && input_.size > 0 && output_.size > 0;
  input_.offset = kMargin + (in_place_ && sends_block ? block(rank_).offset : 0);
  output_.offset = in_place_ ? kMargin : (input_.size / kMargin + 3) * kMargin;
  if (in_place_ && collective == scatter) output_.offset += block(rank_).offset;
  const std::size_t size =
      std::max(input_.offset + input_.size, output_.offset + output_.size) + kMargin;
  if (shares_buffers() && sim::scramble(recipe_.seed, rank_) % 4 != 0) {
    memory_ = allocated_ = on.allocate<std::byte>(size);
  } else {
    memory_ = private_ = Bytes(size);
  }
  std::ranges::fill(memory_, kUnwritten);
}

void Specimen::find_neighbours(const Communicator& on, const RanksByPlace& places) {
  constexpr std::array<Position, 4> kSteps = {{{0, 1}, {1, 0}, {0, -1}, {-1, 0}}};
  const Grid grid = on.grid();
  const Position here = on.position(rank_);
  for (std::size_t side = 0; side < 4; ++side) {
    std::optional<Rank> first;
    for (Position at = here; !first;) {
      const auto row = step_along(at.row, kSteps.at(side).row, grid.rows, grid.wrap);
      const auto column = step_along(at.column, kSteps.at(side).column, grid.columns, grid.wrap);
      if (!row || !column) break;
      at = {*row, *column};
      first = places.at(at.row * grid.columns + at.column);
    }
    if (!first) continue;
    const Rank world_rank = *first + on.world_rank(rank_) % grid.ranks_per_node;
    for (Rank rank = 0; rank < size_; ++rank) {
      if (on.world_rank(rank) == world_rank) neighbours_.at(side) = rank;
    }
  }
}

// A word that the reason for refusing the call must hold.
std::string Specimen::flaw() const {
  if (recipe_.flaw == CallFlaw::wrapper) return fmt::format("wrapper{}.", rank_);
  return recipe_.flaw == CallFlaw::type ? "type" : "counts";
}

Call Specimen::call() {
  Call call{.collective = recipe_.collective,
            .input = input_.of(memory_),
            .output = output(),
            .type = recipe_.type,
            .element_size = element_size(recipe_),
            .op = recipe_.op,
            .combine = recipe_.op == Op::custom ? own_operation() : Combine(),
            .root = root_,
            .counts = recipe_.uneven ? Counts(counts_) : Counts()};
  if (has_peers(recipe_.collective)) peers_.fill_in(call);
  if (recipe_.flaw == CallFlaw::type) call.type = static_cast<Type>(99);
  if (recipe_.flaw == CallFlaw::counts) call.counts = starts_;  // One too many.
  if (recipe_.flaw == CallFlaw::wrapper) call.refusal = flaw();
  return call;
}

std::string Specimen::describe_call() const {
  return fmt::format("call={} args=type{}.op{}.{}.{:x}{}{}", name(recipe_.collective),
                     static_cast<int>(recipe_.type), static_cast<int>(recipe_.op),
                     has_peers(recipe_.collective) ? peers_.common_part() : whole_,
                     digest(std::as_bytes(std::span(starts_))),
                     has_root(recipe_.collective) ? fmt::format(" root={}", root_) : "",
                     recipe_.flaw == CallFlaw::none ? "" : " wrong=" + flaw());
}

std::string Specimen::describe_buffers(const Outcome& outcome) {
  const std::span<std::byte> output = this->output();
  const bool zeroed = std::ranges::count(output, std::byte{}) == std::ssize(output);
  std::string text;
  if (!surroundings_intact(output_)) {
    text = " output=other";
  } else if (outcome) {
    text = is_exact(outcome.members()) ? " output=exact" + describe_bits() : " output=other";
  } else if (!in_place_) {
    text = zeroed ? " output=zeroed" : " output=other";
  }
  if (!outcome || !in_place_) {
    text += same(input_.of(memory_), input_.of(snapshot_)) ? " input=intact" : " input=changed";
  }
  snapshot_.assign(memory_.begin(), memory_.end());
  look_at_result();
  return text;
}

bool Specimen::surroundings_intact(Part changed) const {
  const std::size_t end = changed.offset + changed.size;
  return same(memory_.first(changed.offset), snapshot_) &&
         same(memory_.subspan(end), std::span(snapshot_).subspan(end));
}

bool Specimen::is_exact(const std::vector<Rank>& members) {
  const std::span<std::byte> output = this->output();
  if (output.empty()) return true;
  if (reduces(recipe_.collective)) {
    const std::size_t offset = recipe_.collective == reduce_scatter ? block(rank_).offset : 0;
    return is_reduction(recipe_, members, offset, output);
  }
  const std::span<std::byte> before = result() ? result_snapshot_ : output_.of(snapshot_);
  Bytes expected(before.begin(), before.end());
  expect_copies(members, expected);
  return same(output, expected);
}

void Specimen::expect_copies(const std::vector<Rank>& members,
                             std::span<std::byte> expected) const {
  if (has_peers(recipe_.collective)) return peers_.expect(recipe_, members, expected);
  if (recipe_.collective == broadcast) return make_input(recipe_, root_, 0, expected);
  if (recipe_.collective == scatter) {
    return make_input(recipe_, root_, block(rank_).offset, expected);
  }
  if (recipe_.collective != halo) {
    for (const Rank rank : members) make_input(recipe_, rank, 0, block(rank).of(expected));
    return;
  }
  const std::size_t size = whole_ / 4;
  for (std::size_t side = 0; side < 4; ++side) {
    const std::optional<Rank> sender = neighbours_.at(side);
    if (!sender || !std::ranges::binary_search(members, *sender)) continue;
    make_input(recipe_, *sender, (side + 2) % 4 * size, expected.subspan(side * size, size));
  }
}

std::string Specimen::describe_bits() const {
  if (!reduces(recipe_.collective) || output().empty()) return "";
  const std::string arguments = describe_call();
  return fmt::format(" {}={:x} inputs={:x}", recipe_.collective == reduce_scatter ? "part" : "bits",
                     digest(output()), recipe_.seed + digest(std::as_bytes(std::span(arguments))));
}

}  // namespace gridcast::faults
