// The records by which an attempt's founders make their disks the run's voters. The ranks would,
// but a program may take long to reach its restore, and until then one lost disk could strand the
// run. It is part of the disks' verdict, so launchers get it from judge_disks().
//
// Invariants (tests/model/seats.pml): a disk has a record before it is a voter, and new voters
// first appear beside the old. So each record is begun only once all writers have synced the one
// before.
#pragma once

#include <span>

#include "storage/record.hpp"

namespace gridcast::storage {

struct SeenDisk;

struct VoterChange {
  DiskSet writers;
  std::vector<std::vector<DiskSet>> steps;  // Each record's sets. The rest stays as it is.
};

// Both take the disks that count, and give no steps if nothing is to change.
//
// If some disks are copies, and each of the run's is there just once, with a record.
VoterChange after_a_move(const DiskRecord& newest, std::span<const SeenDisk* const> disks);
// A run is created on one disk.
VoterChange before_any_checkpoint(const DiskRecord& newest, std::span<const SeenDisk* const> disks);

}  // namespace gridcast::storage
