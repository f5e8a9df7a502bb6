#include "grid/partners.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "grid/needed_nodes.hpp"

namespace gridcast {
namespace {

// Homes go by their numbers here.
using Home = std::size_t;
constexpr Home kNobody = SIZE_MAX;

std::size_t left_over(const std::vector<Home>& partners) {
  return static_cast<std::size_t>(std::ranges::count(partners, kNobody));
}

// The rows or the columns that have homes in them.
struct Axis {
  std::vector<int> places;
  bool is_ring = false;

  int length() const { return static_cast<int>(places.size()); }
  int number_of(int place) const {
    return static_cast<int>(std::ranges::lower_bound(places, place) - places.begin());
  }
  // On a ring: one place on if `by` is even, and otherwise one place back.
  int sheared(int place, int by) const {
    return places[(number_of(place) + (by % 2 == 0 ? 1 : length() - 1)) % length()];
  }
  // A line is cut into short cycles, of which the last takes what is left over.
  int after(int place, int stride) const {
    const int at = number_of(place);
    const int last_cycle = is_ring ? 0 : std::max(length() / (2 * stride) - 1, 0);
    const int cycle = std::min(at / (2 * stride), last_cycle);
    const int first = cycle * 2 * stride;
    const int size = cycle == last_cycle ? length() - first : 2 * stride;
    return places[first + (at - first + stride) % size];
  }
  // Where each machine has twice `stride` places, half of them go back and half go on.
  int outwards(int place, int stride) const {
    const int at = number_of(place);
    return places[(at + (at / stride % 2 == 0 ? length() - stride : stride)) % length()];
  }
  bool folds_at(int stride) const { return is_ring && length() % (2 * stride) == 0; }
};

class Matching {
 public:
  Matching(const RankTable& ranks, const Overlap& overlap);
  std::vector<Home> complete(std::size_t ports);

 private:
  int shared(Home one, Home other) const { return overlap_(nodes_[one], nodes_[other]); }
  int hops(Home one, Home other) const;
  bool suits(Home home, Home partner) const {
    return shared(home, partner) >> waived_ == least_shared_[home] >> waived_;
  }
  Home if_suitable(Home home, int row, int column) const {
    const Home partner = home_at_[index(shape_.node(row, column))];
    return partner != kNobody && suits(home, partner) ? partner : kNobody;
  }
  struct Stride {
    int places;
    int (Axis::*from)(int, int) const = &Axis::after;
  };
  std::vector<Home> shifted(Stride rows, Stride columns, std::size_t most_left_over) const;
  std::vector<Home> best_shift() const;
  std::vector<Home> shifted_by_turns() const;
  using ByRegion = std::vector<std::vector<Home>>;
  ByRegion with_nobody_in(const std::vector<Home>& by_home) const;
  std::vector<Home> take_nearest_first(Home home, ByRegion& open) const;
  void augment(Home home, std::vector<Home>& wanted_by);
  void match_those_left_over();

  const Shape& shape_;
  const Overlap& overlap_;
  std::vector<NodeId> places_;  // Of the homes.
  std::vector<Home> home_at_;   // By node. A spare's place has nobody.
  std::vector<NodeId> nodes_;   // Each home's holder.
  ByRegion regions_;  // Of the holders. Searches pass over whole regions that cannot suit.
  std::vector<int> least_shared_;
  int waived_ = 0;  // So many of Overlap's wishes.
  Axis rows_, columns_;
  std::vector<Home> partner_of_, kept_by_;
};

Matching::Matching(const RankTable& ranks, const Overlap& overlap)
    : shape_(ranks.shape()), overlap_(overlap), home_at_(shape_.size(), kNobody) {
  std::set<int> rows;
  std::set<int> columns;
  for (std::size_t number = 0; number < shape_.size(); ++number) {
    const NodeId node = node_id(number);
    if (ranks.holders().is_spare(node)) continue;
    home_at_[number] = places_.size();
    places_.push_back(node);
    nodes_.push_back(ranks.holders().holder(node));
    rows.insert(shape_.row(node));
    columns.insert(shape_.column(node));
  }
  rows_ = {{rows.begin(), rows.end()}, shape_.columns_are_rings()};
  columns_ = {{columns.begin(), columns.end()}, shape_.rows_are_rings()};
  regions_ = overlap_.regions(nodes_);
  for (Home home = 0; home < nodes_.size(); ++home) {
    // The far side of the grid usually shares nothing.
    int least = shared(home, (home + (nodes_.size() + columns_.length()) / 2) % nodes_.size());
    for (const std::vector<Home>& region : regions_) {
      if (least == 0) break;
      const int floor = overlap_.of_regions(nodes_[home], nodes_[region.front()]);
      for (auto other = region.begin(); other != region.end() && least > floor; ++other)
        least = std::min(least, shared(home, *other));
    }
    least_shared_.push_back(least);
  }
}

int Matching::hops(Home one, Home other) const {
  const auto [rows, columns] = shape_.apart(nodes_[one], nodes_[other]);
  return rows + columns;
}

// It gives up, and leaves all the rest over, once too many are.
std::vector<Home> Matching::shifted(Stride rows, Stride columns, std::size_t most_left_over) const {
  std::vector<int> row_after(shape_.rows);
  std::vector<int> column_after(shape_.columns);
  for (const int row : rows_.places) row_after[row] = (rows_.*rows.from)(row, rows.places);
  for (const int column : columns_.places)
    column_after[column] = (columns_.*columns.from)(column, columns.places);
  std::vector<Home> partners(nodes_.size(), kNobody);
  for (Home home = 0, left = 0; home < nodes_.size() && left <= most_left_over; ++home) {
    const NodeId from = places_[home];
    partners[home] =
        if_suitable(home, row_after[shape_.row(from)], column_after[shape_.column(from)]);
    if (partners[home] == kNobody) ++left;
  }
  return partners;
}

// A longer stride loads every link more, so it is not worth taking for a few moved ranks.
std::vector<Home> Matching::best_shift() const {
  std::vector<Home> best = shifted({1}, {1}, nodes_.size());
  const auto consider = [&](Stride rows, Stride columns) {
    std::vector<Home> other = shifted(rows, columns, left_over(best));
    if (left_over(other) < left_over(best)) best = std::move(other);
  };
  const int longest = std::max(rows_.length(), columns_.length()) / 2;
  for (int stride = 1; stride <= longest && 8 * left_over(best) > nodes_.size(); ++stride) {
    if (stride > 1) consider({stride}, {1});
    if (stride > 1) consider({1}, {stride});
    if (rows_.folds_at(stride)) consider({stride, &Axis::outwards}, {1});
    if (columns_.folds_at(stride)) consider({1}, {stride, &Axis::outwards});
  }
  if (8 * left_over(best) > nodes_.size())
    consider({std::max(rows_.length() / 2, 1)}, {std::max(columns_.length() / 2, 1)});
  return best;
}

std::vector<Home> Matching::shifted_by_turns() const {
  std::vector<Home> partners(nodes_.size(), kNobody);
  for (Home home = 0; home < nodes_.size(); ++home) {
    const NodeId from = places_[home];
    const int row = rows_.sheared(shape_.row(from), columns_.number_of(shape_.column(from)));
    partners[home] =
        if_suitable(home, row, columns_.sheared(shape_.column(from), rows_.number_of(row) + 1));
  }
  return partners;
}

Matching::ByRegion Matching::with_nobody_in(const std::vector<Home>& by_home) const {
  ByRegion homes = regions_;
  for (std::vector<Home>& region : homes)
    std::erase_if(region, [&](Home it) { return by_home[it] != kNobody; });
  return homes;
}

// Takes all that suit it out of `open`.
std::vector<Home> Matching::take_nearest_first(Home home, ByRegion& open) const {
  std::vector<std::pair<int, Home>> by_hops;
  for (std::vector<Home>& region : open) {
    if (region.empty()) continue;
    const int floor = overlap_.of_regions(nodes_[home], nodes_[region.front()]);
    if (floor >> waived_ > least_shared_[home] >> waived_) continue;
    std::erase_if(region, [&](Home other) {
      if (!suits(home, other)) return false;
      by_hops.emplace_back(hops(home, other), other);
      return true;
    });
  }
  std::ranges::sort(by_hops);
  std::vector<Home> partners(by_hops.size());
  std::ranges::transform(by_hops, partners.begin(), &std::pair<int, Home>::second);
  return partners;
}

// A search that fails leaves its marks in `wanted_by`, since the next would fail there too.
void Matching::augment(Home home, std::vector<Home>& wanted_by) {
  ByRegion free = with_nobody_in(kept_by_);
  ByRegion unmarked = with_nobody_in(wanted_by);
  std::vector<Home> seekers = {home};
  for (std::size_t next = 0; next < seekers.size(); ++next) {
    // Few are free, and any of those ends the search.
    std::vector<Home> choices = take_nearest_first(seekers[next], free);
    if (choices.empty()) choices = take_nearest_first(seekers[next], unmarked);
    for (Home partner : choices) {
      wanted_by[partner] = seekers[next];
      if (kept_by_[partner] != kNobody) {
        seekers.push_back(kept_by_[partner]);
        continue;
      }
      while (partner != kNobody) {
        const Home seeker = kept_by_[partner] = wanted_by[partner];
        std::swap(partner, partner_of_[seeker]);
      }
      std::ranges::fill(wanted_by, kNobody);
      return;
    }
  }
}

void Matching::match_those_left_over() {
  std::vector<Home> wanted_by(nodes_.size(), kNobody);
  for (Home home = 0; home < nodes_.size(); ++home) {
    if (partner_of_[home] == kNobody) augment(home, wanted_by);
  }
}

std::vector<Home> Matching::complete(std::size_t ports) {
  partner_of_ = best_shift();
  if (ports > 1 && rows_.is_ring && columns_.is_ring) {
    const std::vector<Home> crossed = shifted_by_turns();
    if (left_over(crossed) <= left_over(partner_of_) + nodes_.size() / 8) partner_of_ = crossed;
  }
  kept_by_.assign(nodes_.size(), kNobody);
  for (Home home = 0; home < nodes_.size(); ++home) {
    if (partner_of_[home] != kNobody) kept_by_[partner_of_[home]] = home;
  }
  for (int waived = 0; waived <= Overlap::kWishes; ++waived) {
    waived_ = waived;
    match_those_left_over();
  }
  // Each further round gives a node one more copy at most.
  while (left_over(partner_of_) > 0) {
    kept_by_.assign(nodes_.size(), kNobody);
    match_those_left_over();
  }
  return partner_of_;
}

Map map_of(const RankTable& ranks, const FailureDomains& domains) {
  Map map(ranks.shape());
  map.set_holders(ranks.holders());
  for (const NodeId node : domains.dead) map.set_live(node, false);
  for (const Link& link : domains.cuts) map.cut(link);
  return map;
}

bool keeps_needed(const FailureDomains& domains, const Map& map) {
  return domains.may_keep_needed_nodes && goes_on_without_a_line(map);
}

}  // namespace

Overlap::Overlap(const RankTable& ranks, const FailureDomains& domains)
    : Overlap(domains, map_of(ranks, domains), choose_disk_copies(ranks, domains).empty()) {
  for (const DiskCopy& copy : choose_disk_copies(ranks, domains)) {
    const std::size_t node = index(ranks.holder(copy.of));
    machines_[node] = domains.machines.machines() + node;
  }
}

Overlap::Overlap(const FailureDomains& domains, const Map& map, bool with_halves)
    : shape_(map.shape()),
      has_disks_(domains.has_disks),
      machines_(groups(shape_, domains.machines, domains.has_disks)),
      racks_(groups(shape_, domains.racks, domains.has_disks)),
      planned_(groups(shape_, domains.planned, domains.has_disks)),
      cut_offs_(map,
                {domains.machines, Placement::row_on_each_machine(shape_),
                 Placement::blocks(shape_, shape_.rows, 1)},
                with_halves, keeps_needed(domains, map)),
      cut_offs_by_racks_(map, {domains.racks}, with_halves, keeps_needed(domains, map)) {}

std::vector<std::size_t> Overlap::groups(const Shape& shape, const Placement& placement,
                                         bool avoids_large_ones) {
  std::vector<std::size_t> sizes(placement.machines());
  std::vector<std::size_t> groups(shape.size());
  for (std::size_t node = 0; node < shape.size(); ++node) {
    groups[node] = placement.machine(node_id(node));
    ++sizes[groups[node]];
  }
  const std::size_t largest = avoids_large_ones ? shape.size() - 1 : shape.size() / 2;
  for (std::size_t node = 0; node < shape.size(); ++node) {
    if (sizes[groups[node]] > largest) groups[node] = sizes.size() + node;
  }
  return groups;
}

std::vector<std::vector<std::size_t>> Overlap::regions(std::span<const NodeId> nodes) const {
  std::map<std::array<std::vector<std::uint64_t>, 2>, std::size_t> numbers;
  std::vector<std::vector<std::size_t>> regions;
  for (std::size_t at = 0; const NodeId node : nodes) {
    const auto [number, is_new] =
        numbers.try_emplace({cut_offs_.fate(node), cut_offs_by_racks_.fate(node)}, regions.size());
    if (is_new) regions.emplace_back();
    regions[number->second].push_back(at++);
  }
  return regions;
}

// Without their places, it is as if they shared no row, column, machine or rack.
int Overlap::between(NodeId one, NodeId other, bool with_places) const {
  const auto share = [&](const std::vector<std::size_t>& groups) {
    return with_places && groups[index(one)] == groups[index(other)];
  };
  const auto without_both = [&](const CutOffs& cut_offs, std::size_t placement) {
    return with_places ? cut_offs.without_both(placement, one, other) : std::nullopt;
  };
  const std::optional<Aftermath> machine = without_both(cut_offs_, 0);
  const std::optional<Aftermath> row = without_both(cut_offs_, 1);
  const std::optional<Aftermath> column = without_both(cut_offs_, 2);
  const std::optional<Aftermath> rack = without_both(cut_offs_by_racks_, 0);
  using enum Aftermath;
  const int sure = cut_offs_.that_take(one, other, goes_on);
  const int possible = cut_offs_.that_take(one, other, may_go_on);
  const int later = cut_offs_.that_take(one, other, goes_on_if_spares_die);
  // The worst comes first, and outweighs all the rest.
  int overlap = 0;
  for (const bool is_shared :
       {with_places && one == other, has_disks_ && share(machines_),
        // The job goes on without both.
        machine == goes_on, row == goes_on, column == goes_on, sure > 1, sure > 0,
        // It may.
        machine >= may_go_on, row >= may_go_on, column >= may_go_on, possible > 1, possible > 0,
        // Likewise for racks.
        rack >= may_go_on || share(racks_), cut_offs_by_racks_.that_take(one, other, goes_on) > 0,
        cut_offs_by_racks_.that_take(one, other, may_go_on) > 0,
        // The wishes.
        later > 1, later > 0, cut_offs_by_racks_.that_take(one, other, goes_on_if_spares_die) > 0,
        share(machines_), row.has_value(), column.has_value(), share(planned_)}) {
    overlap = 2 * overlap + (is_shared ? 1 : 0);
  }
  return overlap;
}

std::pair<int, int> Overlap::losses_of(std::span<const NodeId> nodes, Aftermath at_least) const {
  return {cut_offs_.that_take_all(nodes, at_least),
          cut_offs_by_racks_.that_take_all(nodes, at_least)};
}

std::vector<Rank> choose_partners(const RankTable& ranks, const Overlap& overlap,
                                  std::size_t ports) {
  std::vector<Rank> partners;
  partners.reserve(ranks.size());
  for (const Home partner : Matching(ranks, overlap).complete(ports)) {
    for (Slot slot = 0; slot < ranks.per_node(); ++slot)
      partners.push_back(ranks.rank_from(ranks.holders().home_numbered(partner), slot));
  }
  return partners;
}

std::vector<DiskCopy> choose_disk_copies(const RankTable& ranks, const FailureDomains& domains) {
  const Placement& machines = domains.machines;
  // Racks may name machines that share a disk.
  if (!domains.has_disks || machines.machines() == 1 || domains.racks.machines() > 1) return {};
  std::vector<std::size_t> sizes(machines.machines());
  for (std::size_t node = 0; node < ranks.shape().size(); ++node)
    ++sizes[machines.machine(node_id(node))];
  const auto largest = static_cast<std::size_t>(std::ranges::max_element(sizes) - sizes.begin());
  if (2 * sizes[largest] + (largest == 0 ? 1 : 0) <= ranks.shape().size()) return {};
  std::vector<DiskCopy> copies;
  std::vector<Rank> writers;
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    if (machines.machine(ranks.holder(rank)) == largest) {
      copies.push_back({rank});
    } else {
      writers.push_back(rank);
    }
  }
  if (writers.empty() || copies.size() <= writers.size()) return {};
  for (std::size_t at = 0; at < copies.size(); ++at)
    copies[at].writer = writers[at % writers.size()];
  return copies;
}

}  // namespace gridcast
