// A run's archive is a folder that all its machines share, with checkpoints that need no other
// disk. In a *round*, each rank copies its own part of one confirmed checkpoint there. Whichever
// finds all parts lists it, and thins the older ones out. Ranks send no message for this, so one
// that dies or hangs only leaves its round partial. tests/model/archive.pml checks that:
//
// 1. A checkpoint that is listed has every rank's part.
// 2. Once one is listed, there always is one, even while an old attempt's round goes on.
#pragma once

#include <atomic>
#include <functional>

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

// What one rank knows from its earlier rounds.
struct ArchiveProgress {
  std::atomic<UnixSeconds> archived_at = 0;  // Of the newest, or 0. Any thread may read it.
  std::optional<Stamp> copied;               // The checkpoint of the last, if it copied its part.
};

// It calls `on_partial` if its last round was left so. It may block, and throws std::runtime_error.
void archive_part(const ArchiveRound& round, ArchiveProgress& progress,
                  const std::function<void()>& on_partial);

}  // namespace gridcast::storage
