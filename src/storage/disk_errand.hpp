// How the disk of an *idle* machine, which has no rank, votes. Rank 0 sends an errand, that
// machine's launcher does it, and rank 0 hears the reply:
//
//   rank 0  <-- notes -->  its launcher  <-- statuses -->  each idle machine's launcher
//   checkpoint/idle_disks.hpp                                  launch/named/errand_runner.hpp
//
// An errand asks only for what the ranks are doing on their own disks, or have done. So one that
// comes late, or twice, is like a rank's slow thread, and errands need no order.
#pragma once

#include "storage/checkpoint_folder.hpp"

namespace gridcast::storage {

struct DiskErrand {
  static constexpr std::string_view kNote = "disk-errand";

  std::uint64_t name = 0;                    // Random.
  std::vector<std::uint64_t> machines = {};  // That are to do it, ascending.
  std::uint64_t run = 0;                     // With 0 they only look. Otherwise they claim.
  AttemptId attempt = {};
  bool is_founding = false;
  std::optional<DiskRecord> record = {};     // To write.
  std::optional<DiskRecord> confirmed = {};  // What is older is to be removed.
  // Rank 0 waits for the replies before it chooses voters. Only such an errand gives its first
  // record to a disk that is new to the run.
  bool is_awaited = false;

  bool operator==(const DiskErrand& other) const { return name == other.name; }
  auto fields() {
    return std::tie(name, machines, run, attempt, is_founding, record, confirmed, is_awaited);
  }
};

struct DiskReply {
  enum class State : std::uint8_t { away, awaited, slow, failed, done };

  std::uint64_t errand = 0;
  State state = State::away;
  // From after the errand. While that is awaited, it is from after the one before, if there was
  // one. For a machine that is away, it is what that found as the job began.
  Listing listing = {};
  std::uint64_t last_fruitful = 0;  // The number of the attempt that wrote its newest checkpoint.

  bool operator==(const DiskReply&) const = default;
  auto fields() { return std::tie(errand, state, listing, last_fruitful); }
};

// What a launcher tells all its ranks before they start.
struct MachinesNote {
  static constexpr std::string_view kNote = "machines";

  std::string folder;  // Ranks that use another send no errands.
  std::uint64_t self = 0;
  std::vector<std::string> names = {};
  std::vector<std::size_t> machine_of_node = {};

  auto fields() { return std::tie(folder, self, names, machine_of_node); }
};

// It holds a DiskReply for each machine of the last errand.
constexpr std::string_view kRepliesNote = "disk-replies";

// It may block, and throw std::runtime_error.
DiskReply run_errand(const DiskErrand& errand, const CheckpointFolder& folder);

}  // namespace gridcast::storage
