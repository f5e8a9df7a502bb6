// What says that a checkpoint is on disk. These fields are stored: see docs/checkpoint-format.md.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

namespace gridcast::storage {

// A run is all the jobs that go on from one another's checkpoints, and each job is an attempt.
struct AttemptId {
  std::uint64_t number = 0;  // From 1.
  std::uint64_t nonce = 0;   // Orders two jobs that took one number at the same time.

  auto operator<=>(const AttemptId&) const = default;
  auto fields() { return std::tie(number, nonce); }
};

// Orders all that a run writes. No two things have the same.
struct Stamp {
  AttemptId attempt;
  std::uint64_t call = 0;  // The number of a collective of that attempt's world.

  auto operator<=>(const Stamp&) const = default;
  auto fields() { return std::tie(attempt, call); }
};

std::string text_of(const Stamp& stamp);               // As in the names of files.
std::string checkpoint_name(const Stamp& checkpoint);  // Its folder's, by which people know it.

// A folder's random name. Ranks that see the same one share a disk.
using DiskName = std::uint64_t;
using DiskSet = std::vector<DiskName>;  // Ascending. One that is there twice has two votes.

// A folder that was copied has a name of its own, and for a while that of its original too.
struct FolderNames {
  DiskName name = 0;
  DiskName copy_of = 0;
  // If several were merged into it, the sum of the other originals' names. Those are random, so a
  // sum shows whether any of a set is missing.
  std::uint64_t merged = 0;

  // The one disk of the set for which it answers, or 0.
  DiskName place_in(const DiskSet& set) const;
  auto operator<=>(const FolderNames&) const = default;
};

struct DiskRecord {
  std::uint64_t run = 0;
  Stamp stamp;
  std::optional<Stamp> checkpoint;  // None until the run's first.
  std::uint64_t ranks = 0;
  std::uint64_t layout = 0;  // A checksum of where their homes are.
  // The next record needs a majority of each. There are several only while the disks change.
  std::vector<DiskSet> disk_sets;
  // The checkpoint's engine::StoredNames. A file leaves out even their length if there are none.
  std::vector<std::byte> names = {};

  bool operator==(const DiskRecord&) const = default;
  auto fields() { return std::tie(run, stamp, checkpoint, ranks, layout, disk_sets, names); }
};

// The disks that a job has.
struct Votes {
  std::set<DiskName> originals;
  // These too. But a copy or a backup may lack what the disk itself has confirmed.
  std::set<FolderNames> folders;
  // These hold no record and no parts, so they have no seal. Once there is a checkpoint, a disk
  // joins a set only with a record. Such a one is then a backup from before it joined.
  std::set<DiskName> blank;
  // A process that has lived since it wrote to these can tell that they have forgotten nothing.
  std::set<DiskName> watched = {};
};

// The disks that may be the next voters.
struct Candidates {
  std::vector<DiskName> holders = {};  // These have the parts, or will. Rank 0's is the first.
  std::vector<DiskName> others = {};
  bool is_any_away = false;  // Some machine's disk is not among them.
};

// All the candidates, with three exceptions. A disk that has all parts votes alone. One with no
// parts is left out if it would make them even, since it would only raise the majority. And two
// equal voters could lose neither: so a third of the `last` stays while a machine is away, or else
// one of the two gets a second vote.
DiskSet choose_voters(const Candidates& here, const DiskSet& last);

// Empty if the job has, of each of the record's sets, a majority of the originals. Copies
// count too if no disk of that set is missing, but the senior's only if the junior is a copy too.
//
// The senior's second vote counts only for a job that `is_live`, and so knows the newest record by
// itself, or if the senior is watched. Otherwise it may be a snapshot, which only the junior can
// show.
std::string lack_of_majority(const DiskRecord& record, const Votes& votes, bool is_live = false);

}  // namespace gridcast::storage
