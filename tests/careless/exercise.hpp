// One rank's buffers for one timestep's collective, and what a success must leave in them.
//
// Every input depends on the timestep as the rank itself has counted it. So if the library ever
// pairs calls of different timesteps, the result is wrong here. careless.py does the same.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "gridcast/gridcast.hpp"
#include "sim/random.hpp"

namespace gridcast::careless {

using sim::scramble;

class Exercise {
 public:
  // `key` is the same on all of the communicator's ranks.
  Exercise(std::uint64_t key, std::uint64_t timestep, const Communicator& on)
      : values_(scramble(key, timestep)), rank_(on.rank()), size_(on.size()) {
    // Calls keep their form for a while, or mixing them would be caught as a mere mismatch.
    sim::Random form(scramble(key, timestep / kTimestepsAlike));
    collective_ = static_cast<Collective>(form.below(static_cast<int>(Collective::barrier)));
    block_ = form.pick(std::array<std::size_t, 4>{1, 100, 2'000, 10'000});
    root_ = form.pick(on.members());
    custom_ = form.percent(30);
    const bool deals = is(Collective::scatter) || is(Collective::reduce_scatter);
    input_.resize(block_ * (deals ? size_ : 1));
    for (std::size_t at = 0; at < input_.size(); ++at) input_[at] = value(rank_, at);
    output_.assign(block_ * (collects() ? size_ : 1) + 1, kUntouched);
    in_place_ = is(Collective::allreduce) && form.percent(50);
  }

  // Junk shows a late read even where no sanitizer can, as from another process.
  ~Exercise() {
    for (std::uint64_t& word : input_) *static_cast<volatile std::uint64_t*>(&word) = kUntouched;
    *static_cast<volatile std::uint64_t*>(&weight_) = kUntouched;
  }

  Call call() {
    const std::span<std::uint64_t> output(in_place_ ? input_.data() : output_.data(), outputs());
    return Communicator::typed(collective_, std::span(input_), output, root_, {},
                               custom_ ? own_sum() : Op::sum);
  }

  // Now and then one rank starts a request whose operation captures, and does not say so.
  bool first_captures() const {
    const bool reduces =
        is(Collective::reduce) || is(Collective::allreduce) || is(Collective::reduce_scatter);
    return custom_ && reduces && std::cmp_equal(values_ % (size_ * std::size_t{10}), rank_);
  }
  Call capturing_call() {
    Call capturing = call();
    capturing.combine = capturing_sum().combine;
    return capturing;
  }

  // Most of these are refused on this rank alone. The rest disagree with the others' calls, or
  // change only what this rank's part ignores.
  Call bad_call(sim::Random& random) {
    Call bad = call();
    switch (random.below(5)) {
      case 0:
        bad.root = size_;
        break;
      case 1:
        bad.input = bad.input.subspan(1);
        bad.output = bad.output.subspan(1);
        break;
      case 2:
        bad.output = std::as_writable_bytes(std::span(output_));
        break;
      case 3:
        bad.op = Op::custom;
        bad.combine = nullptr;
        break;
      default:
        bad.type = Type::i64;
    }
    return bad;
  }

  bool input_is_intact() const {
    for (std::size_t at = 0; at < input_.size(); ++at) {
      if (input_[at] != value(rank_, at)) return false;
    }
    return true;
  }

  bool is_right(const std::vector<Rank>& members) const {
    if (!std::ranges::binary_search(members, rank_)) return false;
    const bool ends_at_root = is(Collective::gather) || is(Collective::reduce);
    if (rank_ == root_ ? is(Collective::broadcast) : ends_at_root) return input_is_intact();
    const std::vector<std::uint64_t>& result = in_place_ ? input_ : output_;
    for (std::size_t at = 0; at < outputs(); ++at) {
      if (result[at] != expected(members, at)) return false;
    }
    return true;
  }

 private:
  static constexpr std::uint64_t kTimestepsAlike = 16;
  static constexpr std::uint64_t kUntouched = 0x5555'5555'5555'5555;

  bool is(Collective collective) const { return collective_ == collective; }
  bool collects() const { return is(Collective::gather) || is(Collective::allgather); }
  std::size_t outputs() const { return output_.size() - 1; }  // The last is for bad_call().
  std::uint64_t value(Rank rank, std::size_t at) const { return scramble(values_ + rank) + at; }

  Reduction<std::uint64_t> capturing_sum() const {
    return custom<std::uint64_t>(
        [this](std::uint64_t a, std::uint64_t b) { return weight_ * (a + b); }, "sum");
  }

  // Each rank has any of the three forms that a request takes. A table is spoiled at once.
  Reduction<std::uint64_t> own_sum() const {
    const std::uint64_t form = scramble(values_, rank_) % 3;
    if (form == 0) return custom<std::uint64_t>(std::plus(), "sum");
    if (form == 1) return capturing_sum().borrowing();
    std::vector<std::uint64_t> weights(1, 1);
    const auto add = [](std::uint64_t a, std::uint64_t b, const auto& table) {
      return table[0] * (a + b);
    };
    Reduction sum = custom<std::uint64_t>(add, std::span(weights), "sum");
    *static_cast<volatile std::uint64_t*>(weights.data()) = kUntouched;
    return sum;
  }

  std::uint64_t expected(const std::vector<Rank>& members, std::size_t at) const {
    if (collects()) {
      const auto owner = static_cast<Rank>(at / block_);
      return std::ranges::binary_search(members, owner) ? value(owner, at % block_) : kUntouched;
    }
    if (is(Collective::scatter) || is(Collective::reduce_scatter)) at += rank_ * block_;
    if (is(Collective::broadcast) || is(Collective::scatter)) return value(root_, at);
    std::uint64_t sum = 0;
    for (const Rank member : members) sum += value(member, at);
    return sum;
  }

  std::uint64_t values_;
  Rank rank_;
  int size_;
  Collective collective_{};
  std::size_t block_ = 0;
  Rank root_ = 0;
  bool custom_ = false;
  std::uint64_t weight_ = 1;
  bool in_place_ = false;
  std::vector<std::uint64_t> input_;
  std::vector<std::uint64_t> output_;
};

}  // namespace gridcast::careless
