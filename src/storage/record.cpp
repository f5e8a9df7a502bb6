#include "storage/record.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace gridcast::storage {
namespace {

bool are_all_here(const std::set<FolderNames>& folders, const DiskSet& recorded) {
  std::map<DiskName, std::uint64_t> merged;
  for (const FolderNames& folder : folders) merged[folder.place_in(recorded)] = folder.merged;
  std::uint64_t missing = 0;
  std::uint64_t found = 0;
  for (const DiskName disk : std::set(recorded.begin(), recorded.end())) {
    merged.contains(disk) ? found += merged[disk] : missing += disk;
  }
  return missing == 0 || missing == found;
}

}  // namespace

std::string text_of(const Stamp& stamp) {
  return fmt::format("{}-{:016x}-{}", stamp.attempt.number, stamp.attempt.nonce, stamp.call);
}

std::string checkpoint_name(const Stamp& checkpoint) { return "checkpoint-" + text_of(checkpoint); }

DiskName FolderNames::place_in(const DiskSet& set) const {
  if (std::ranges::binary_search(set, name)) return name;
  return std::ranges::binary_search(set, copy_of) ? copy_of : 0;
}

DiskSet choose_voters(const Candidates& here, const DiskSet& last) {
  std::set<DiskName> disks(here.holders.begin(), here.holders.end());
  const std::size_t holders = disks.size();
  DiskSet idle;
  for (const DiskName other : here.others) {
    if (holders != 1 && disks.insert(other).second) idle.push_back(other);
  }
  const auto votes_so_far = [&](DiskName disk) { return std::ranges::count(last, disk); };
  if (holders > 1 && !idle.empty() && disks.size() % 2 == 0)
    disks.erase(std::ranges::min(idle, {}, votes_so_far));
  DiskSet voters(disks.begin(), disks.end());
  if (voters.size() != 2) return voters;
  disks.insert(last.begin(), last.end());
  if (here.is_any_away && disks.size() == 3) return {disks.begin(), disks.end()};
  // A disk that has just come may be a bare mount point.
  const auto seniority = [&](DiskName disk) {
    return std::pair(votes_so_far(disk), !here.holders.empty() && disk == here.holders.front());
  };
  const DiskName senior = std::ranges::max(voters, {}, seniority);
  return {voters.front(), senior, voters.back()};
}

std::string lack_of_majority(const DiskRecord& record, const Votes& votes, bool is_live) {
  const auto is_original = [&](DiskName disk) {
    return votes.originals.contains(disk) || (!record.checkpoint && votes.blank.contains(disk));
  };
  for (DiskSet recorded : record.disk_sets) {
    // The senior of two may have gone on alone, so the junior cannot vouch for a copy of it.
    const auto senior = std::ranges::adjacent_find(recorded);
    const bool has_a_senior = senior != recorded.end();
    if (has_a_senior && !is_live && !votes.watched.contains(*senior)) recorded.erase(senior);
    const std::size_t present = std::ranges::count_if(recorded, is_original);
    if (2 * present > recorded.size()) continue;
    if (are_all_here(votes.folders, recorded)) {
      if (!has_a_senior || present == 0) continue;
      return "the senior of the run's two disks is here only as a copy or a backup, which may be "
             "old. If it is not, start the job with --lost-disks";
    }
    std::set<DiskName> here;
    for (const FolderNames& folder : votes.folders) here.insert(folder.place_in(recorded));
    here.erase(0);
    const std::size_t copies = here.size() - std::ranges::count_if(here, is_original);
    return fmt::format(
        "only {} of the run's {} disks are here{}, and the others may hold a newer checkpoint. "
        "Bring "
        "them back, or if they are gone for good, start the job with --lost-disks",
        here.size(), std::set(recorded.begin(), recorded.end()).size(),
        copies == 0 ? "" : fmt::format(", {} of them as a copy or a backup", copies));
  }
  return {};
}

}  // namespace gridcast::storage
