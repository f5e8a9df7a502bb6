#include "grid/cut_offs.hpp"

#include <algorithm>

namespace gridcast {
namespace {

using Set = boost::dynamic_bitset<>;

// Keeps only the sets that no other contains.
void add_if_greatest(std::vector<Set>& sets, Set more) {
  if (std::ranges::any_of(sets, [&](const Set& it) { return more.is_subset_of(it); })) return;
  std::erase_if(sets, [&](const Set& it) { return it.is_subset_of(more); });
  sets.push_back(std::move(more));
}

// The map, with each connected *patch* of a machine's nodes drawn as one point. Every rank makes a
// search for each machine, which would take too long node by node.
class Patches {
 public:
  Patches(const Map& map, const Placement& placement);

  std::vector<Set> losses() const;  // Each by node.

 private:
  static constexpr std::size_t kNone = SIZE_MAX;

  struct Patch {
    std::vector<NodeId> nodes;
    std::size_t holders = 0;
    std::vector<std::size_t> neighbours;
  };

  Set piece_from(std::size_t start, const Set& lost, const Set& sought) const;
  bool may_go_on_alone(const Set& piece) const;
  std::vector<Set> lost_with(const Set& machine) const;

  std::size_t grid_size_;
  std::size_t live_;
  std::size_t holders_ = 0;
  std::vector<Patch> patches_;
  std::vector<std::vector<std::size_t>> of_machine_;
};

Patches::Patches(const Map& map, const Placement& placement)
    : grid_size_(map.shape().size()), live_(map.live_count()), of_machine_(placement.machines()) {
  std::vector<std::size_t> patch_of(grid_size_, kNone);
  for (const NodeId first : map.live_nodes()) {
    if (patch_of[index(first)] != kNone) continue;
    const std::size_t number = patch_of[index(first)] = patches_.size();
    of_machine_[placement.machine(first)].push_back(number);
    Patch patch{.nodes = {first}};
    for (std::size_t next = 0; next < patch.nodes.size(); ++next) {
      if (map.holders().home_held_by(patch.nodes[next])) ++patch.holders;
      for (const NodeId neighbour : map.around(patch.nodes[next])) {
        std::size_t& theirs = patch_of[index(neighbour)];
        if (theirs == kNone && !placement.separates(first, neighbour)) {
          theirs = number;
          patch.nodes.push_back(neighbour);
        } else if (theirs < number && std::ranges::count(patch.neighbours, theirs) == 0) {
          patch.neighbours.push_back(theirs);
          patches_[theirs].neighbours.push_back(number);
        }
      }
    }
    holders_ += patch.holders;
    patches_.push_back(std::move(patch));
  }
}

// The search ends early if it has found all that are `sought`.
Set Patches::piece_from(std::size_t start, const Set& lost, const Set& sought) const {
  Set piece(patches_.size());
  piece.set(start);
  std::vector<std::size_t> found = {start};
  for (std::size_t next = 0, to_find = sought.count(); next < found.size(); ++next) {
    if (sought[found[next]] && --to_find == 0) break;
    for (const std::size_t neighbour : patches_[found[next]].neighbours) {
      if (!lost[neighbour] && !piece.test_set(neighbour)) found.push_back(neighbour);
    }
  }
  return piece;
}

// Idle spares die without any rank hearing of it. So a piece with half of the holders counts too,
// if that could make it a majority.
bool Patches::may_go_on_alone(const Set& piece) const {
  std::size_t nodes = 0;
  std::size_t holders = 0;
  for (std::size_t at = piece.find_first(); at != Set::npos; at = piece.find_next(at)) {
    nodes += patches_[at].nodes.size();
    holders += patches_[at].holders;
  }
  return 2 * nodes > live_ || (2 * holders >= holders_ && nodes > holders_ - holders);
}

// All the rest, for each piece that may go on alone. If none can, all wait and nobody is left out.
std::vector<Set> Patches::lost_with(const Set& machine) const {
  Set border(patches_.size());
  for (std::size_t at = machine.find_first(); at != Set::npos; at = machine.find_next(at)) {
    for (const std::size_t neighbour : patches_[at].neighbours) border.set(neighbour);
  }
  border -= machine;
  std::vector<Set> losses;
  for (Set unreached = border; unreached.any();) {
    const Set piece = piece_from(unreached.find_first(), machine, border);
    if (border.is_subset_of(piece)) break;
    if (may_go_on_alone(piece)) losses.push_back(~piece);
    unreached -= piece;
  }
  return losses;
}

std::vector<Set> Patches::losses() const {
  std::vector<Set> by_patch;
  for (const std::vector<std::size_t>& own : of_machine_) {
    Set machine(patches_.size());
    for (const std::size_t at : own) machine.set(at);
    for (Set& loss : lost_with(machine)) add_if_greatest(by_patch, std::move(loss));
  }
  std::vector<Set> by_node;
  for (const Set& loss : by_patch) {
    Set& nodes = by_node.emplace_back(grid_size_);
    for (std::size_t at = loss.find_first(); at != Set::npos; at = loss.find_next(at)) {
      for (const NodeId node : patches_[at].nodes) nodes.set(index(node));
    }
  }
  return by_node;
}

}  // namespace

CutOffs::CutOffs(const Map& map, std::initializer_list<Placement> placements) {
  for (const Placement& placement : placements) {
    if (placement.machines() == 1) continue;
    for (Set& loss : Patches(map, placement).losses()) add_if_greatest(losses_, std::move(loss));
  }
}

int CutOffs::that_take(NodeId one, NodeId other) const {
  return static_cast<int>(std::ranges::count_if(
      losses_, [&](const Set& loss) { return loss[index(one)] && loss[index(other)]; }));
}

}  // namespace gridcast
