#include "launch/host/meant_run.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

namespace gridcast::launch {

std::uint64_t meant_run(std::span<const DiskReport> disks) {
  struct Sighting {
    storage::Stamp newest_record;
    std::uint64_t attempts = 0;
    std::size_t disks = 0;
  };
  std::map<std::uint64_t, Sighting> runs;
  for (const DiskReport& disk : disks) {
    const storage::Listing& listing = disk.listing;
    if (listing.newest_run_record == storage::Stamp()) continue;
    Sighting& run = runs[listing.run];
    run.newest_record = std::max(run.newest_record, listing.newest_run_record);
    run.attempts = std::max(run.attempts, listing.newest_claim.number);
    ++run.disks;
  }
  const auto standing = [&](const auto& entry) {
    const Sighting& run = entry.second;
    const auto state = static_cast<storage::RunState>(run.newest_record.call);
    return std::tuple(2 * run.disks > disks.size(), state == storage::RunState::open, run.attempts,
                      run.disks);
  };
  return runs.empty() ? 0 : std::ranges::max_element(runs, {}, standing)->first;
}

bool hold_no_second_run(std::span<const DiskReport> disks) {
  std::set<std::uint64_t> runs;
  for (const DiskReport& disk : disks) {
    if (!disk.is_read) return false;
    if (disk.listing.run != 0) runs.insert(disk.listing.run);
  }
  return runs.size() <= 1;
}

std::string another_run(const NamedRun& named) {
  return fmt::format(
      "{} holds another run than the other machines' folders. A run is created on one machine "
      "only, and the others begin with empty folders",
      named.folder.string());
}

bool ends_run_on(const DiskReport& own, const std::optional<DiskReport>& senders) {
  return senders && senders->state() != storage::RunState::open &&
         own.listing.run == senders->listing.run &&
         own.listing.newest_claim <= senders->listing.newest_run_record.attempt;
}

}  // namespace gridcast::launch
