#include "storage/record.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::storage {
namespace {

std::set<DiskName> places_of(const std::set<FolderNames>& folders, const DiskSet& set) {
  std::set<DiskName> places;
  for (const FolderNames& folder : folders) places.insert(folder.place_in(set));
  places.erase(0);
  return places;
}

}  // namespace

DiskName FolderNames::place_in(const DiskSet& set) const {
  if (std::ranges::binary_search(set, name)) return name;
  return std::ranges::binary_search(set, copy_of) ? copy_of : 0;
}

std::string lack_of_majority(const DiskRecord& record, const Votes& votes) {
  const auto is_original = [&](DiskName disk) {
    return votes.originals.contains(disk) || (!record.checkpoint && votes.blank.contains(disk));
  };
  for (const DiskSet& recorded : record.disk_sets) {
    std::set<DiskName> here = places_of(votes.folders, recorded);
    const std::size_t present = std::ranges::count_if(recorded, is_original);
    const std::size_t copies = here.size() - std::ranges::count_if(here, is_original);
    here.merge(places_of(votes.unused, recorded));
    const bool are_all_here = here.size() == recorded.size();
    if (2 * (present + (are_all_here ? copies : 0)) > recorded.size()) continue;
    return fmt::format(
        "only {} of the run's {} disks are here{}, and the others may hold a newer checkpoint. "
        "Bring "
        "them back, or if they are gone for good, start the job with --lost-disks",
        present + copies, recorded.size(),
        copies == 0 ? "" : fmt::format(", {} of them as a copy or a backup", copies));
  }
  return {};
}

}  // namespace gridcast::storage
