// A run's archive is a folder that all its machines share, with checkpoints that need no other
// disk. In a *round*, each rank copies its own part of one confirmed checkpoint there. Whichever
// finds all parts lists it, and thins the older ones out. Ranks send no message for this, so one
// that dies or hangs only leaves its round partial. tests/model/archive.pml checks that:
//
// 1. A checkpoint that is listed has every rank's part.
// 2. Once one is listed, there always is one, even while an old attempt's round goes on.
// 3. A checkpoint goes only for one that was listed after its round began, whatever their stamps.
//
// No rank asks its own clock, so all decide alike whether a round is due.
#pragma once

#include "base/time.hpp"
#include "storage/kept_checkpoints.hpp"

namespace gridcast::storage {

// Whether less than `interval` has passed. A time that is far ahead is of a clock that was wrong.
bool is_recent(UnixSeconds time, Duration interval, UnixSeconds now = unix_seconds_now());

// One rank's share of a round.
struct ArchiveRound {
  std::string disk;
  std::string archive;
  std::uint64_t rank = 0;
  std::string part = {};             // Its file within `disk`.
  std::optional<Stamp> copied = {};  // The checkpoint of its last round, if it copied its part.
  // The rest is the same on all ranks.
  DiskRecord confirmed;            // Its stamp names the round.
  Stamp resumed_from;              // The checkpoint with which this attempt began.
  std::uint64_t last_request = 0;  // As in Listing, on any rank's disk.
  std::size_t most = 1;            // That the archive holds.
  Duration interval{};             // It does nothing if the archive's last is younger.
  UnixSeconds now = 0;

  auto fields() {
    return std::tie(disk, archive, rank, part, copied, confirmed, resumed_from, last_request, most,
                    interval, now);
  }
};

struct ArchiveReport {
  UnixSeconds archived_at = 0;  // Of the archive's last, if it is of the state that the run has.
  bool has_copied = false;
  bool was_left_partial = false;  // The round of `copied`.
  std::string failure = {};

  auto fields() { return std::tie(archived_at, has_copied, was_left_partial, failure); }
};

// It may block, and on a file system that hangs not even a signal ends it.
ArchiveReport archive_part(const ArchiveRound& round);

}  // namespace gridcast::storage
