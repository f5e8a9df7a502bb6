#include "engine/stored_names.hpp"

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"

namespace gridcast::engine {
namespace {

// The families that have one of these names, each for the ranks that no later one took from it.
Families holders_of(const NameSet& names, const Families& families) {
  Families holders;
  for (const auto& [id, family] : families) {
    if (names.contains(family.split_record.path)) holders.emplace(id, family);
  }
  settle_names(holders);
  std::erase_if(holders, [](const auto& entry) { return entry.second.children.empty(); });
  return holders;
}

// Ids differ between attempts, so a split is known by what it means.
std::uint64_t checksum_of(const Family& family) {
  const SplitRecord& split_record = family.split_record;
  std::vector<std::vector<Rank>> lists{split_record.divided.expand(), family.superseded.expand()};
  for (const RankList& roster : split_record.rosters) lists.push_back(roster.expand());
  return base::checksum(base::encode(std::pair(split_record.path, lists)));
}

}  // namespace

// A stamp may be newer than a save that was left open, so no stamped split vouches for its teams.
StoredNames StoredNames::of(const Families& families, const NameHistory& history) {
  StoredNames names{.spent = history.spent_or_closed()};
  for (const auto& [id, family] : holders_of(names.spent, families)) {
    if (family.changed_at == 0) names.steady.push_back(checksum_of(family));
  }
  std::ranges::sort(names.steady);
  return names;
}

const base::Bytes& StoredNames::unknown() {
  static const base::Bytes encoded = base::encode(StoredNames{.steady = {0}});
  return encoded;
}

std::vector<CommunicatorId> StoredNames::outdated_among(const Families& families) const {
  std::vector<CommunicatorId> outdated;
  for (const auto& [id, family] : holders_of(spent, families)) {
    if (std::ranges::binary_search(steady, checksum_of(family))) continue;
    std::ranges::copy(families.at(id).children | std::views::keys, std::back_inserter(outdated));
  }
  return outdated;
}

}  // namespace gridcast::engine
