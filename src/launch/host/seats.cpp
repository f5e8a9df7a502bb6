#include "launch/host/seats.hpp"

#include <algorithm>

namespace gridcast::launch {
namespace {

class Seating {
 public:
  Seating(std::span<const storage::SeenDisk> disks, const storage::DiskRecord& record,
          const SeatingTerms& terms)
      : disks_(disks), terms_(terms), machines_(disks.size()) {
    const RankTable& ranks = terms.ranks;
    for (Rank rank = 0; rank < ranks.size(); rank += static_cast<Rank>(ranks.per_node()))
      homes_.push_back(ranks.home(rank));
    for (const NodeId node : terms.nodes) {
      Machine& machine = machines_[machine_of(node)];
      ranks.holders().is_spare(node) ? machine.spares.push_back(node) : void(++machine.holders);
    }
    for (std::size_t at = 0; at < disks.size() && record.checkpoint; ++at) {
      const std::optional<storage::PartList>& parts = disks[at].parts;
      if (!parts || disks[at].reach != storage::Reach::here) continue;
      for (const std::uint64_t rank : parts->ranks_below(ranks.size(), *record.checkpoint))
        machines_[at].parts.insert(ranks.home(static_cast<Rank>(rank)));
    }
  }

  // From now on, that machine keeps a rank.
  void give_a_rank(std::size_t at, bool is_needed) {
    machines_[at].is_seat = true;
    if (machines_[at].holders > 0) return;
    move_best(at, [&](NodeId home) {
      return is_needed || !has_input(home) ||
             (terms_.machines_with_input.contains(at) && machines_[at].parts.contains(home));
    });
  }

  // Otherwise its one rank would read all its parts for the others, and hold them all at once.
  void give_ranks_that_lack_parts(std::size_t at) {
    const auto suits = [&](NodeId home) {
      return !has_input(home) && machines_[at].parts.contains(home) && !has_part_at_home(home);
    };
    while (move_best(at, suits)) {
    }
  }

  const Holders::Moves& moves() const { return moves_; }

 private:
  struct Machine {
    std::size_t holders = 0;
    std::vector<NodeId> spares;  // That are still idle.
    std::set<NodeId> parts;      // The homes of which it has any.
    bool is_seat = false;
  };

  std::size_t machine_of(NodeId node) const { return terms_.machine_of_node[index(node)]; }
  bool is_absent(NodeId home) const {
    return disks_[machine_of(home)].reach == storage::Reach::away ||
           !std::ranges::binary_search(terms_.nodes, home);
  }
  bool has_input(NodeId home) const {
    return terms_.rank_0_has_input && home == terms_.ranks.home(0);
  }
  bool has_part_at_home(NodeId home) const {
    return !is_absent(home) && machines_[machine_of(home)].parts.contains(home);
  }

  template <class Suits>
  bool move_best(std::size_t at, Suits suits) {
    Machine& to = machines_[at];
    std::vector<NodeId> movable;
    std::ranges::copy_if(homes_, std::back_inserter(movable), [&](NodeId home) {
      const Machine& from = machines_[machine_of(home)];
      return suits(home) && (is_absent(home) || !from.is_seat || from.holders > 1);
    });
    if (movable.empty() || to.spares.empty()) return false;
    const NodeId home = std::ranges::min(movable, {}, [&](NodeId it) {
      const Machine& from = machines_[machine_of(it)];
      const bool is_only_reader = !is_absent(it) && from.holders == 1 && !from.parts.empty();
      return std::tuple(has_input(it), is_only_reader, !is_absent(it), has_part_at_home(it),
                        !to.parts.contains(it));
    });
    const NodeId spare = std::ranges::min(
        to.spares, {}, [&](NodeId node) { return terms_.ranks.shape().apart(home, node); });
    moves_[home] = spare;
    std::erase(homes_, home);
    std::erase(to.spares, spare);
    ++to.holders;
    if (!is_absent(home)) --machines_[machine_of(home)].holders;
    return true;
  }

  std::span<const storage::SeenDisk> disks_;
  const SeatingTerms& terms_;
  std::vector<Machine> machines_;
  std::vector<NodeId> homes_;  // Whose ranks have not moved.
  Holders::Moves moves_;
};

}  // namespace

Holders::Moves seat_ranks(const storage::DiskVerdict& verdict,
                          std::span<const storage::SeenDisk> disks,
                          const storage::DiskRecord& record, const SeatingTerms& terms) {
  const auto has_ranks = [&](std::size_t at) { return disks[at].has_ranks; };
  if (std::ranges::all_of(verdict.seats, has_ranks)) return {};
  Seating seating(disks, record, terms);
  // A machine that has given its last rank away may have no spare with which to take another.
  std::vector<std::size_t> seats = verdict.seats;
  std::ranges::stable_partition(std::span(seats).first(verdict.needed), has_ranks);
  for (std::size_t turn = 0; turn < seats.size(); ++turn)
    seating.give_a_rank(seats[turn], turn < verdict.needed);
  for (const std::size_t at : seats) {
    if (!has_ranks(at)) seating.give_ranks_that_lack_parts(at);
  }
  return seating.moves();
}

}  // namespace gridcast::launch
