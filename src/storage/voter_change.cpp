#include "storage/voter_change.hpp"

#include <algorithm>

#include "storage/disk_verdict.hpp"

namespace gridcast::storage {
namespace {

VoterChange to_voters_among(const DiskRecord& newest, const DiskSet& names) {
  std::vector<DiskSet> both = newest.disk_sets;
  if (names.empty()) return {};
  const DiskSet voters = choose_voters({.others = names}, both.empty() ? names : both.back());
  std::erase(both, voters);
  both.push_back(voters);
  return {names, {both, {voters}}};
}

}  // namespace

VoterChange after_a_move(const DiskRecord& newest, std::span<const SeenDisk* const> disks) {
  if (newest.disk_sets.empty()) return {};
  DiskSet last = newest.disk_sets.back();
  last.erase(std::ranges::unique(last).begin(), last.end());
  if (last.size() == 1) return {};  // Machines that are away may have further copies.
  Votes votes;
  std::set<DiskName> places;
  std::set<DiskName> names;
  bool has_moved = false;
  for (const SeenDisk* disk : disks) {
    const Listing& listing = disk->listing;
    const DiskName place = listing.names().place_in(last);
    if (place == 0 || listing.newest_record == Stamp()) continue;
    listing.add_to(votes);
    places.insert(place);
    names.insert(listing.disk);
    const bool is_half_recorded = listing.copy_of != 0 && newest.disk_sets.size() > 1;
    has_moved = has_moved || listing.is_copy || is_half_recorded;
  }
  if (!has_moved || places.size() != last.size() || names.size() != last.size() ||
      !lack_of_majority(newest, votes).empty()) {
    return {};
  }
  return to_voters_among(newest, {names.begin(), names.end()});
}

VoterChange before_any_checkpoint(const DiskRecord& newest,
                                  std::span<const SeenDisk* const> disks) {
  std::map<DiskName, std::set<std::string>> hosts;
  bool all_have_it = true;
  bool any_is_copy = false;
  for (const SeenDisk* disk : disks) {
    const Listing& listing = disk->listing;
    hosts[listing.disk].insert(disk->host);
    all_have_it = all_have_it && listing.newest_record == newest.stamp;
    any_is_copy = any_is_copy || listing.is_copy;
  }
  DiskSet names;
  std::size_t shared = 0;
  for (const auto& [name, users] : hosts) {
    names.push_back(name);
    shared += users.size() > 1 ? 1 : 0;
  }
  // Beside one shared folder, any other may be a bare mount point.
  if (shared == 1 || (all_have_it && newest.disk_sets == std::vector<DiskSet>{names})) return {};
  // Two voters would need both. The second disk still gets the record, for --lost-disks. But a copy
  // that wrote one would no longer show that an attempt may have gone on from others.
  if (names.size() < 3) return any_is_copy ? VoterChange() : VoterChange{names, {newest.disk_sets}};
  VoterChange change = to_voters_among(newest, names);
  if (!all_have_it) change.steps.insert(change.steps.begin(), newest.disk_sets);
  return change;
}

}  // namespace gridcast::storage
