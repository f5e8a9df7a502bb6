// A run's archive is a folder that all its machines share, with checkpoints that need no other
// disk. In a *round*, each rank copies its own part of one confirmed checkpoint there. Whichever
// finds all parts lists it, and thins the older ones out. Ranks send no message for this, so one
// that dies or hangs only leaves its round partial. tests/model/archive.pml checks that:
//
// 1. A checkpoint that is listed has every rank's part.
// 2. Once one is listed, there always is one, even while an old attempt's round goes on.
#pragma once

#include "base/time.hpp"
#include "storage/kept_checkpoints.hpp"

namespace gridcast::storage {

struct ArchiveRound {
  std::filesystem::path disk;
  std::filesystem::path archive;
  DiskRecord confirmed;  // Its stamp names the round.
  std::uint64_t rank = 0;
  std::size_t most = 1;  // That the archive holds.
  Duration interval{};   // It does nothing if the archive's newest is younger.
};

// Whether less than `interval` has passed. A time that is far ahead is of a clock that was wrong.
bool is_recent(UnixSeconds time, Duration interval);

// Returns when the newest was archived, as far as this rank has seen, or 0. It may block, and
// throws std::runtime_error.
UnixSeconds archive_part(const ArchiveRound& round);

}  // namespace gridcast::storage
