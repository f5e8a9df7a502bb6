#include "drawn_pattern.hpp"

#include <algorithm>

#include "sim/random.hpp"
#include "values.hpp"

namespace gridcast::faults {
namespace {

using Send = std::function<void(Rank from, Rank to, std::size_t count)>;

void draw_blocks(sim::Random& random, int ranks, std::size_t even, bool uneven, const Send& send) {
  for (Rank from = 0; from < ranks; ++from) {
    for (Rank to = 0; to < ranks; ++to) send(from, to, uneven ? random.below(2 * even + 1) : even);
  }
}

// A shift to the diagonal neighbour borrows links, where peers at random are mostly relayed.
void draw_peers(sim::Random& random, const Communicator& on, std::size_t elements,
                const Send& send) {
  const int ranks = on.size();
  const int shift = random.percent(50) ? (on.grid().columns + 1) * on.grid().ranks_per_node
                                       : static_cast<int>(random.below(ranks));
  const bool shifts = random.percent(60);
  const std::size_t most_others = shifts && random.percent(50) ? 0 : 4;
  for (Rank from = 0; from < ranks; ++from) {
    Rank to = (from + shift) % ranks;
    if (shifts) send(from, to, elements);
    for (std::size_t left = random.below(most_others + 1); left > 0; --left) {
      if (random.percent(75)) to = static_cast<Rank>(random.below(ranks));
      send(from, to, random.below(elements / (shifts ? 16 : 2) + 2));
    }
  }
}

}  // namespace

DrawnPattern::DrawnPattern(const Recipe& recipe, const Communicator& on) {
  const std::size_t element = element_size(recipe);
  const bool has_name = recipe.collective == Collective::exchange && recipe.seed % 4 != 0;
  const bool is_even = recipe.collective == Collective::alltoall;
  // The checker takes calls with equal arguments to agree. So where the size is no argument, a
  // Twist::mismatch leaves it alone.
  const std::size_t bytes = has_name || is_even ? recipe.bytes : recipe.unaltered_bytes;
  const std::size_t elements = (bytes + element - 1) / element;
  const std::size_t block = (elements + on.size() - 1) / on.size();
  if (is_even) common_part_ = block;
  if (has_name) {
    common_part_ = sim::scramble(recipe.seed, elements);
    pattern_.name = std::to_string(common_part_);
  }

  std::vector<std::size_t> sent(on.size());
  const Send send = [&, self = on.rank()](Rank from, Rank to, std::size_t count) {
    if (from == self) {
      pattern_.sends.push_back({to, count});
      send_counts_.push_back(count);
    }
    if (to == self) {
      pattern_.receives.push_back({from, count});
      receive_counts_.push_back(count);
      origins_.push_back(sent[from]);
      output_bytes_ += count * element;
    }
    sent[from] += count * element;
  };
  sim::Random random(recipe.seed);
  if (recipe.collective == Collective::exchange) {
    draw_peers(random, on, elements, send);
  } else {
    draw_blocks(random, on.size(), block, !is_even, send);
  }
  input_bytes_ = sent[on.rank()];
}

void DrawnPattern::fill_in(Call& call) const {
  call.pattern_name = pattern_.name;
  call.sends = pattern_.sends;
  call.receives = pattern_.receives;
  call.counts = call.collective == Collective::alltoallv ? Counts(send_counts_) : Counts();
  call.receive_counts = receive_counts_;
}

void DrawnPattern::expect(const Recipe& recipe, const std::vector<Rank>& members,
                          std::span<std::byte> output) const {
  for (std::size_t number = 0; number < origins_.size(); ++number) {
    const auto [peer, count] = pattern_.receives[number];
    const std::size_t size = count * element_size(recipe);
    if (std::ranges::binary_search(members, peer))
      make_input(recipe, peer, origins_[number], output.first(size));
    output = output.subspan(size);
  }
}

}  // namespace gridcast::faults
