#include "storage/record.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::storage {

std::string lack_of_majority(const DiskRecord& record, const DiskSet& disks) {
  for (const DiskSet& recorded : record.disk_sets) {
    const std::size_t present = std::ranges::count_if(
        recorded, [&](DiskName disk) { return std::ranges::binary_search(disks, disk); });
    if (2 * present > recorded.size()) continue;
    return fmt::format(
        "only {} of the run's {} disks are here, and the others may hold a newer checkpoint. Bring "
        "them back, or if they are gone for good, start the job with --lost-disks",
        present, recorded.size());
  }
  return {};
}

}  // namespace gridcast::storage
