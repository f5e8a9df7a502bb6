// The records by which an attempt's founders make their disks the run's voters. The ranks would,
// but a program may take long to reach its restore, and until then one lost disk could strand the
// run.
//
// Invariants (tests/model/seats.pml): a disk has a record before it is a voter, and new voters
// first appear beside the old. So each record is begun only once all writers have synced the one
// before.
#pragma once

#include "storage/checkpoint_folder.hpp"

namespace gridcast::launch {

struct VoterChange {
  storage::DiskSet writers;
  std::vector<std::vector<storage::DiskSet>> steps;  // Each record's sets. The rest stays as it is.
};

struct Founder {
  std::string host;
  storage::Listing listing;  // From after its claim.
};

// Copies vote only if none is missing. `names` are their own.
VoterChange after_a_move(const storage::DiskRecord& newest, const storage::DiskSet& names);

// A run is created on one disk.
VoterChange before_any_checkpoint(const storage::DiskRecord& newest,
                                  std::span<const Founder> founders);

}  // namespace gridcast::launch
