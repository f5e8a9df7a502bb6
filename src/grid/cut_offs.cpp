#include "grid/cut_offs.hpp"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>
#include <map>

#include "grid/needed_nodes.hpp"

namespace gridcast {
namespace {

using Set = boost::dynamic_bitset<>;
using Losses = std::map<Aftermath, std::vector<Set>>;

// Keeps only the sets that no other contains.
void add_if_greatest(std::vector<Set>& sets, Set more) {
  if (std::ranges::any_of(sets, [&](const Set& it) { return more.is_subset_of(it); })) return;
  std::erase_if(sets, [&](const Set& it) { return it.is_subset_of(more); });
  sets.push_back(std::move(more));
}

// The quorum of membership/agreement.hpp.
bool outvotes(std::size_t some, std::size_t others, bool has_lowest_node) {
  return some > others || (some == others && has_lowest_node);
}

Set joined_to(const Map& map, const Set& piece, const Set& live) {
  Set joined(live.size());
  joined.set(piece.find_first());
  std::vector<NodeId> found = {node_id(piece.find_first())};
  for (std::size_t next = 0; next < found.size(); ++next) {
    for (const NodeId neighbour : map.around(found[next])) {
      if (live[index(neighbour)] && !joined.test_set(index(neighbour))) found.push_back(neighbour);
    }
  }
  return joined;
}

// All by node. A piece does best if its rivals are cut off one at a time, the largest first, and
// the machine's nodes that touch each go one by one. Those that have yet to go then vote with the
// piece.
bool can_outvote_in_turn(const Map& map, const Set& piece, const Set& machine,
                         std::vector<Set> rivals) {
  Set voters = piece | machine;
  if (std::ranges::all_of(rivals, [&](const Set& it) { return it.count() >= voters.count(); }))
    return false;
  for (const Set& rival : rivals) voters |= rival;
  const auto leave_out = [&](const Set& rival) {
    Set live = voters;
    for (std::size_t at = machine.find_first(); at != Set::npos; at = machine.find_next(at)) {
      const auto is_rival = [&](NodeId it) { return rival[index(it)] && voters[index(it)]; };
      if (std::ranges::any_of(map.around(node_id(at)), is_rival)) live.reset(at);
    }
    const Set side = joined_to(map, piece, live);
    // Of the machine's other nodes, only the last to go is a voter.
    Set last = (voters & machine) - side;
    for (std::size_t others = last.count(); others > 1; --others) last.reset(last.find_first());
    const Set last_map = (voters - machine) | side | last;
    const bool wins =
        outvotes(side.count(), (last_map - side).count(), side[last_map.find_first()]);
    if (wins) voters = side;
    return wins;
  };
  std::ranges::stable_sort(rivals, std::greater(), &Set::count);
  while (!rivals.empty()) {
    const auto beaten = std::ranges::find_if(rivals, leave_out);
    if (beaten == rivals.end()) return false;
    rivals.erase(beaten);
  }
  // A lone node must also outvote the last of the machine's, which is beside it.
  const NodeId first = node_id(piece.find_first());
  return piece.count() > 1 || voters == piece ||
         std::ranges::any_of(map.around(first),
                             [&](NodeId it) { return voters[index(it)] && it > first; });
}

// The map, with each connected *patch* of a machine's nodes drawn as one point. Every rank makes a
// search for each machine, which would take too long node by node.
class Patches {
 public:
  Patches(const Map& map, const Placement& placement, bool keeps_needed);

  // It notes what that cuts off.
  Aftermath lose(std::size_t machine, bool with_halves = false);
  void add_losses_to(Losses& by_node) const;

 private:
  static constexpr std::size_t kNone = SIZE_MAX;

  struct Patch {
    std::vector<NodeId> nodes;
    std::size_t holders = 0;
    std::vector<std::size_t> neighbours;
  };

  struct Count {
    std::size_t nodes = 0;
    std::size_t holders = 0;
  };

  Set piece_from(std::size_t start, const Set& lost, const Set& sought) const;
  std::vector<Set> pieces_without(const Set& machine) const;
  std::vector<Set> winners_in_turn(const Set& machine, const std::vector<Set>& pieces) const;
  Count count(const Set& patches) const;
  bool is_quorum(Count some, bool has_lowest_node) const;
  bool is_quorum_once_spares_die(Count some) const;
  Set nodes_of(const Set& patches) const;
  Set kept_of(const std::vector<Set>& pieces) const;

  const Map& map_;
  bool keeps_needed_;
  std::size_t live_;
  std::size_t holders_ = 0;
  std::vector<Patch> patches_;  // In the order of their lowest nodes.
  std::vector<std::vector<std::size_t>> of_machine_;
  Losses losses_;  // Each by patch.
};

Patches::Patches(const Map& map, const Placement& placement, bool keeps_needed)
    : map_(map),
      keeps_needed_(keeps_needed),
      live_(map.live_count()),
      of_machine_(placement.machines()) {
  std::vector<std::size_t> patch_of(map_.shape().size(), kNone);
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

// Empty if the rest hold together.
std::vector<Set> Patches::pieces_without(const Set& machine) const {
  Set border(patches_.size());
  for (std::size_t at = machine.find_first(); at != Set::npos; at = machine.find_next(at)) {
    for (const std::size_t neighbour : patches_[at].neighbours) border.set(neighbour);
  }
  border -= machine;
  std::vector<Set> pieces;
  for (Set unreached = border; unreached.any();) {
    Set piece = piece_from(unreached.find_first(), machine, border);
    if (border.is_subset_of(piece)) break;
    unreached -= piece;
    pieces.push_back(std::move(piece));
  }
  return pieces;
}

Patches::Count Patches::count(const Set& patches) const {
  Count sum;
  for (std::size_t at = patches.find_first(); at != Set::npos; at = patches.find_next(at)) {
    sum.nodes += patches_[at].nodes.size();
    sum.holders += patches_[at].holders;
  }
  return sum;
}

bool Patches::is_quorum(Count some, bool has_lowest_node) const {
  return outvotes(some.nodes, live_ - some.nodes, has_lowest_node);
}

// Idle spares die without any rank hearing of it. That is a second fault, so it counts only for
// nodes that have half of the holders, and can thus keep the others' copies at one each.
bool Patches::is_quorum_once_spares_die(Count some) const {
  return 2 * some.holders >= holders_ && some.nodes > holders_ - some.holders;
}

// The pieces that some order of the machine's deaths leaves in charge.
std::vector<Set> Patches::winners_in_turn(const Set& machine,
                                          const std::vector<Set>& pieces) const {
  std::vector<Set> winners;
  for (const Set& piece : pieces) {
    std::vector<Set> rivals;
    for (const Set& other : pieces) {
      if (other != piece) rivals.push_back(nodes_of(other));
    }
    if (can_outvote_in_turn(map_, nodes_of(piece), nodes_of(machine), std::move(rivals)))
      winners.push_back(piece);
  }
  return winners;
}

Aftermath Patches::lose(std::size_t machine, bool with_halves) {
  using enum Aftermath;
  Set lost(patches_.size());
  for (const std::size_t at : of_machine_[machine]) lost.set(at);
  const Count gone = count(lost);
  const Count rest{live_ - gone.nodes, holders_ - gone.holders};
  const bool has_quorum = is_quorum(rest, !lost[0]);
  const bool may_outlive =
      has_quorum || (with_halves && rest.nodes == gone.nodes && gone.nodes > 1);
  if (!may_outlive && !is_quorum_once_spares_die(rest)) return ends;
  const std::vector<Set> pieces = pieces_without(lost);
  if (has_quorum && pieces.empty()) return goes_on;
  Aftermath best = may_outlive ? may_go_on : goes_on_if_spares_die;
  const std::vector<Set> winners = may_outlive ? winners_in_turn(lost, pieces) : std::vector<Set>();
  const Set kept = kept_of(pieces);
  for (const Set& piece : pieces) {
    const Set victims = ~(piece | kept);
    const Count own = count(piece);
    const bool wins_in_turn = std::ranges::count(winners, piece) > 0;
    Aftermath its = is_quorum_once_spares_die(own) ? goes_on_if_spares_die : ends;
    if (wins_in_turn) its = may_go_on;
    if (is_quorum(own, piece[0])) its = goes_on;
    for (const Aftermath least : {goes_on_if_spares_die, may_go_on, goes_on}) {
      if (its >= least && victims != lost) add_if_greatest(losses_[least], victims);
    }
    best = std::max(best, its);
  }
  return best;
}

// The pieces that keep their checkpoints, whichever has a majority.
Set Patches::kept_of(const std::vector<Set>& pieces) const {
  Set kept(patches_.size());
  if (!keeps_needed_) return kept;
  for (const Set& piece : pieces) {
    std::vector<NodeId> nodes;
    for (std::size_t at = piece.find_first(); at != Set::npos; at = piece.find_next(at))
      nodes.insert(nodes.end(), patches_[at].nodes.begin(), patches_[at].nodes.end());
    if (is_needed(map_, nodes)) kept |= piece;
  }
  return kept;
}

Set Patches::nodes_of(const Set& patches) const {
  Set nodes(map_.shape().size());
  for (std::size_t at = patches.find_first(); at != Set::npos; at = patches.find_next(at)) {
    for (const NodeId node : patches_[at].nodes) nodes.set(index(node));
  }
  return nodes;
}

void Patches::add_losses_to(Losses& by_node) const {
  for (const auto& [aftermath, losses] : losses_) {
    for (const Set& loss : losses) add_if_greatest(by_node[aftermath], nodes_of(loss));
  }
}

// Whether its neighbours reach each other by the nodes diagonally beside it. Nearly all do, which
// spares a search for each node.
bool has_a_short_way_round(const Map& map, NodeId node) {
  const auto has_link = [&](Direction side) { return map.across(node, side).has_value(); };
  auto unjoined = std::ranges::count_if(kDirections, has_link);
  for (const Direction vertical : {Direction::north, Direction::south}) {
    const std::optional<NodeId> one = map.across(node, vertical);
    for (const Direction horizontal : {Direction::west, Direction::east}) {
      const std::optional<NodeId> other = map.across(node, horizontal);
      if (one && other && map.across(*one, horizontal) && map.across(*other, vertical)) --unjoined;
    }
  }
  return unjoined <= 1;
}

Patches after_losing_each_node(const Map& map, bool keeps_needed) {
  std::vector<NodeId> narrows = map.live_nodes();
  std::erase_if(narrows, [&](NodeId node) { return has_a_short_way_round(map, node); });
  std::vector<std::uint16_t> machines(map.shape().size());
  for (std::uint16_t number = 0; const NodeId node : narrows) machines[index(node)] = ++number;
  const Placement each_alone(std::move(machines));
  Patches patches(map, each_alone, keeps_needed);
  for (const NodeId node : narrows) patches.lose(each_alone.machine(node));
  return patches;
}

}  // namespace

CutOffs::CutOffs(const Map& map, std::initializer_list<Placement> placements, bool with_halves,
                 bool keeps_needed)
    : placements_(placements) {
  Losses losses;
  for (const Placement& placement : placements) {
    auto& aftermaths = aftermaths_.emplace_back(placement.machines(), Aftermath::ends);
    if (placement.machines() == 1) continue;
    Patches patches(map, placement, keeps_needed);
    for (std::size_t machine = 0; machine < aftermaths.size(); ++machine)
      aftermaths[machine] = patches.lose(machine, with_halves);
    patches.add_losses_to(losses);
  }
  // On a whole grid, a node cuts others off only if it is a row or a column.
  if (!map.is_whole()) after_losing_each_node(map, keeps_needed).add_losses_to(losses);
  for (const auto& [aftermath, all] : losses) {
    std::vector<Victims>& victims = victims_[static_cast<std::size_t>(aftermath)];
    for (std::size_t bit = 0; const Set& loss : all) {
      if (bit == 0) victims.emplace_back(map.shape().size());
      for (std::size_t at = loss.find_first(); at != Set::npos; at = loss.find_next(at))
        victims.back()[at] |= std::uint64_t{1} << bit;
      bit = (bit + 1) % 64;
    }
  }
}

std::vector<std::uint64_t> CutOffs::fate(NodeId node) const {
  std::vector<std::uint64_t> fate;
  for (const std::vector<Victims>& all : victims_) {
    for (const Victims& victims : all) fate.push_back(victims[index(node)]);
  }
  return fate;
}

int CutOffs::that_take_all(std::span<const NodeId> nodes, Aftermath at_least) const {
  int count = 0;
  for (std::size_t at = 0; at < placements_.size(); ++at) {
    const auto goes_with_first = [&](NodeId node) {
      return without_both(at, nodes.front(), node) >= at_least;
    };
    if (std::ranges::all_of(nodes, goes_with_first)) ++count;
  }
  return count + that_take(nodes, at_least);
}

}  // namespace gridcast
