#include "storage/disk_errand.hpp"

#include <algorithm>

namespace gridcast::storage {
namespace {

// Such a disk can only become a voter through rank 0, which must know its name for that.
bool is_new_to_the_run(const Listing& found, const DiskRecord& record) {
  const auto has_it = [&](const DiskSet& set) { return found.names().place_in(set) != 0; };
  return found.newest_record == Stamp() && std::ranges::none_of(record.disk_sets, has_it);
}

}  // namespace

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
  // Rank 0 might confirm a checkpoint before it heard of a disk that this had filled. An empty
  // listing makes its next save send another errand, and wait for that.
  if (!errand.is_awaited && errand.record && errand.record->checkpoint &&
      is_new_to_the_run(folder.require_run(errand.run), *errand.record)) {
    folder.prove_writable();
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
