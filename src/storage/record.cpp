#include "storage/record.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::storage {

std::string lack_of_majority(const DiskRecord& record, const Votes& votes) {
  const auto is_original = [&](DiskName disk) {
    return votes.originals.contains(disk) || (!record.checkpoint && votes.blank.contains(disk));
  };
  const auto is_copy = [&](DiskName disk) {
    return !is_original(disk) && (votes.copies.contains(disk) || votes.blank.contains(disk));
  };
  for (const DiskSet& recorded : record.disk_sets) {
    const std::size_t present = std::ranges::count_if(recorded, is_original);
    const std::size_t copies = std::ranges::count_if(recorded, is_copy);
    const bool are_all_here = std::ranges::all_of(recorded, [&](DiskName disk) {
      return is_original(disk) || is_copy(disk) || votes.unused.contains(disk);
    });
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
