#include "storage/disk_errand.hpp"

namespace gridcast::storage {

DiskReply run_errand(const DiskErrand& errand, const CheckpointFolder& folder) {
  DiskReply reply{errand.name, DiskReply::State::done};
  Listing& found = reply.listing;
  if (errand.run == 0) {
    found = folder.examine();
    if (found.newest_record == Stamp()) return reply;
    const std::optional<Stamp> checkpoint = folder.read_record(found.newest_record).checkpoint;
    reply.last_fruitful = checkpoint.value_or(Stamp()).attempt.number;
    return reply;
  }
  if (errand.is_founding) folder.note_founding(errand.run, errand.attempt);
  found = folder.claim(errand.run, errand.attempt);
  if (!errand.record) return reply;
  if (found.newest_record <= errand.record->stamp) folder.write_record(*errand.record, found.disk);
  if (errand.confirmed) folder.remove_all_before(*errand.confirmed, 0);
  found = folder.examine();
  return reply;
}

}  // namespace gridcast::storage
