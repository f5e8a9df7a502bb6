#include "engine/families.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/checksum.hpp"

namespace gridcast::engine {
namespace {

std::set<Rank> set_of(const RankList& list) {
  const std::vector<Rank> ranks = list.expand();
  return {ranks.begin(), ranks.end()};
}

void supersede_for(Family& family, const std::set<Rank>& ranks) {
  if (ranks.empty()) return;
  std::set<Rank> all = set_of(family.superseded);
  for (const Rank rank : family.split_record.divided.expand()) {
    if (ranks.contains(rank)) all.insert(rank);
  }
  family.superseded = RankList({all.begin(), all.end()});
}

// For each rank that the split divided, a hash of its team, or 0 if it was left out.
std::map<Rank, std::uint64_t> teams_of(const SplitRecord& split_record) {
  std::map<Rank, std::uint64_t> teams;
  for (const Rank rank : split_record.divided.expand()) teams[rank] = 0;
  for (const RankList& roster : split_record.rosters) {
    const std::vector<Rank> team = roster.expand();
    const std::uint64_t hash = base::checksum(std::as_bytes(std::span(team)));
    for (const Rank rank : team) teams[rank] = hash;
  }
  return teams;
}

}  // namespace

Family Family::of(const SplitRecord& split_record) {
  Family family{split_record};
  // A split that gives no rank a communicator takes its name too, so it needs an entry to end.
  for (std::size_t i = 0; i < std::max<std::size_t>(split_record.rosters.size(), 1); ++i) {
    family.children[split_record.child(i)] = State::vacant;
  }
  return family;
}

bool Family::are_all(State state) const {
  return std::ranges::all_of(children, [&](const auto& child) { return child.second == state; });
}

bool Family::add_drop(CommunicatorId child, const Drop& drop) {
  const auto [known, is_first] = drops.try_emplace(child, drop);
  if (!is_first && !drop.outranks(known->second)) return false;
  known->second = drop;
  return true;
}

void NameSet::insert_hash(std::uint64_t hash) {
  const auto place = std::ranges::lower_bound(hashes_, hash);
  if (hashes_.size() <= kMostNames && (place == hashes_.end() || *place != hash))
    hashes_.insert(place, hash);
}

void NameSet::insert(std::string_view path) { insert_hash(base::checksum(path)); }

bool NameSet::contains(std::string_view path) const {
  return hashes_.size() > kMostNames || std::ranges::binary_search(hashes_, base::checksum(path));
}

void NameSet::add(const NameSet& other) {
  if (hashes_ == other.hashes_) return;
  for (const std::uint64_t hash : other.hashes_) insert_hash(hash);
}

NameSet NameHistory::spent_or_closed() const {
  NameSet both = closed_;
  both.add(spent);
  return both;
}

void NameHistory::add(const NameHistory& other) {
  applied.save = std::max(applied.save, other.applied.save);
  applied.restore = std::max(applied.restore, other.applied.restore);
  spent.add(other.spent);
  closed_.add(other.closed_);
}

void intersect(Families& families, const Families& others) {
  std::erase_if(families, [&](const auto& entry) { return !others.contains(entry.first); });
  for (auto& [id, family] : families) {
    const Family& other = others.at(id);
    const auto& theirs = other.children;
    std::erase_if(family.children, [&](const auto& own) { return !theirs.contains(own.first); });
    for (auto& [child, state] : family.children) state = std::max(state, theirs.at(child));
    if (family.superseded != other.superseded) supersede(family, other.superseded);
    for (const auto& [child, drop] : other.drops) family.add_drop(child, drop);
    family.changed_at = std::max(family.changed_at, other.changed_at);
  }
}

void supersede(Family& family, const RankList& divided) { supersede_for(family, set_of(divided)); }

// Splits that ran at once, on different threads, may have one generation.
bool is_later(const Family* one, const Family* other) {
  return std::pair(one->split_record.generation, one->split_record.child(0)) >
         std::pair(other->split_record.generation, other->split_record.child(0));
}

void settle_names(Families& families) {
  std::map<std::string_view, std::vector<Family*>> by_path;
  for (auto& [id, family] : families) by_path[family.split_record.path].push_back(&family);
  for (auto& [path, namesakes] : by_path) {
    std::ranges::sort(namesakes, is_later);
    std::set<Rank> taken;
    for (std::size_t i = 1; i < namesakes.size(); ++i) {
      taken.merge(set_of(namesakes[i - 1]->split_record.divided));
      supersede_for(*namesakes[i], taken);
    }
  }
  for (auto& [id, family] : families) {
    const std::set<Rank> superseded = set_of(family.superseded);
    const SplitRecord& split_record = family.split_record;
    for (std::size_t i = 0; i < split_record.rosters.size() && !superseded.empty(); ++i) {
      if (std::ranges::all_of(split_record.rosters[i].expand(),
                              [&](Rank rank) { return superseded.contains(rank); })) {
        family.children.erase(split_record.child(i));
      }
    }
  }
}

bool has_name(const Families& families, const SplitRecord& split_record, CommunicatorId child,
              Rank rank) {
  const auto family = families.find(split_record.child(0));
  return family != families.end() && family->second.children.contains(child) &&
         !std::ranges::binary_search(family->second.superseded.expand(), rank);
}

AncestorsByPath splits_without(const Families& families, Rank rank) {
  const auto has_rank = [&](const RankList& list) {
    return std::ranges::count(list.expand(), rank) > 0;
  };
  AncestorsByPath splits;
  for (const auto& [id, family] : families) {
    const SplitRecord& split_record = family.split_record;
    if (has_rank(split_record.divided) && !has_rank(family.superseded) &&
        std::ranges::none_of(split_record.rosters, has_rank)) {
      splits[split_record.path] = split_record.ancestors;
    }
  }
  return splits;
}

// Each rank's team is compared with the one that it had from the latest split of that name.
NameChange change_by(const SplitRecord& split_record, const Families& families,
                     const NameHistory& history) {
  std::vector<const Family*> namesakes;
  for (const auto& [id, family] : families) {
    if (family.split_record.path == split_record.path && id != split_record.child(0))
      namesakes.push_back(&family);
  }
  std::ranges::sort(namesakes, is_later);
  std::map<Rank, std::uint64_t> uncompared = teams_of(split_record);
  for (const Family* const older : namesakes) {
    const std::set<Rank> superseded = set_of(older->superseded);
    for (const auto& [rank, team] : teams_of(older->split_record)) {
      if (superseded.contains(rank)) continue;
      const auto now = uncompared.extract(rank);
      if (now && now.mapped() != team) return {true, split_record.last_save};
    }
  }
  if (uncompared.empty()) return {};
  if (history.has_been_closed(split_record.path)) return {.stamp = split_record.last_save};
  return {.stamp = history.spent.contains(split_record.path) ? Moment::kBeginning : 0};
}

void stamp_name(Families& families, NameHistory& history, const SplitRecord& split_record,
                NameChange change) {
  if (change.regroups) history.spent.insert(split_record.path);
  if (split_record.last_save == 0) return;
  std::vector<Family*> namesakes;
  for (Family& family : families | std::views::values) {
    if (family.split_record.path != split_record.path) continue;
    namesakes.push_back(&family);
    change.stamp = std::max(change.stamp, family.changed_at);
  }
  for (Family* const family : namesakes) family->changed_at = change.stamp;
}

}  // namespace gridcast::engine
