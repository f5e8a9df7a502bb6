#include "engine/rounds.hpp"

#include <algorithm>
#include <numeric>

namespace gridcast::engine {

namespace {

std::optional<std::size_t> round_of(const Waves& waves, NodeId partner) {
  if (!waves.view.rounds) return std::nullopt;
  for (std::size_t round = 0; const plan::Partners& group : *waves.view.rounds) {
    if (std::ranges::count(group, partner, &plan::Partner::node) > 0) return round;
    ++round;
  }
  return std::nullopt;
}

}  // namespace

void Rounds::on_heard(const Waves& waves, NodeId partner, std::uint32_t hash) {
  if (const std::optional<std::size_t> round = round_of(waves, partner)) {
    ++heard_.at(*round);
    hashes_[*round] ^= hash;
  }
}

void Rounds::on_counted(const Waves& waves, NodeId partner, std::uint32_t count) {
  if (const std::optional<std::size_t> round = round_of(waves, partner))
    counts_.at(*round) += count;
}

std::uint32_t Rounds::sum_of_counts(std::size_t rounds) const {
  return std::accumulate(counts_.begin(), counts_.begin() + rounds, own_count_);
}

std::optional<std::uint32_t> Rounds::advance(const Waves& waves, std::uint32_t tag,
                                             std::uint32_t hash, std::uint32_t flags) {
  for (std::size_t round = 0; const plan::Partners& group : waves.view.rounds.value()) {
    if (round == told_) {
      ++told_;
      const std::uint32_t count = sum_of_counts(round);
      for (const plan::Partner& partner : group) {
        const Route link(partner.link);
        if (count != 0) waves.send(link, labelled(waves.label, Opcode::counted_in_round, 0, count));
        waves.send(link, labelled(waves.label, opcode_, tag, hash | flags));
      }
    }
    if (heard_.at(round) != group.size()) return std::nullopt;
    hash ^= hashes_[round++];
  }
  return hash;
}

}  // namespace gridcast::engine
