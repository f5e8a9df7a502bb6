#include "launch/voter_change.hpp"

#include <algorithm>

namespace gridcast::launch {

VoterChange after_a_move(const storage::DiskRecord& newest, const storage::DiskSet& names) {
  std::vector<storage::DiskSet> both = newest.disk_sets;
  if (names.empty()) return {};
  const storage::DiskSet voters =
      storage::choose_voters({.others = names}, both.empty() ? names : both.back());
  std::erase(both, voters);
  both.push_back(voters);
  return {names, {both, {voters}}};
}

VoterChange before_any_checkpoint(const storage::DiskRecord& newest,
                                  std::span<const Founder> founders) {
  std::map<storage::DiskName, std::set<std::string>> hosts;
  bool all_have_it = true;
  bool any_is_copy = false;
  for (const auto& [host, listing] : founders) {
    if (listing.newest_record > newest.stamp) return {};
    hosts[listing.disk].insert(host);
    all_have_it = all_have_it && listing.newest_record == newest.stamp;
    any_is_copy = any_is_copy || listing.is_copy;
  }
  storage::DiskSet names;
  std::size_t shared = 0;
  for (const auto& [name, users] : hosts) {
    names.push_back(name);
    shared += users.size() > 1 ? 1 : 0;
  }
  // Beside one shared folder, any other may be a bare mount point.
  if (shared == 1 || (all_have_it && newest.disk_sets == std::vector<storage::DiskSet>{names}))
    return {};
  // Two voters would need both. The second disk still gets the record, for --lost-disks. But a copy
  // that wrote one would no longer show that an attempt may have gone on from others.
  if (names.size() < 3) return any_is_copy ? VoterChange() : VoterChange{names, {newest.disk_sets}};
  VoterChange change = after_a_move(newest, names);
  if (!all_have_it) change.steps.insert(change.steps.begin(), newest.disk_sets);
  return change;
}

}  // namespace gridcast::launch
