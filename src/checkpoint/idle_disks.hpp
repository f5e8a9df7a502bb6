// Rank 0's share of storage/disk_errand.hpp. A copy of it may go to the disk's thread.
#pragma once

#include <functional>

#include "base/time.hpp"
#include "storage/disk_errand.hpp"

namespace gridcast::checkpoint {

using DiskReplies = std::vector<storage::DiskReply>;  // One for each of an errand's machines.

struct IdleDisks {
  using Test = std::function<bool(const DiskReplies&)>;

  // As far as they have come.
  DiskReplies replies_to(const storage::DiskErrand& errand) const;
  // Sends the errand, and waits until the replies `suffice`, or no more can come. Machines that are
  // `expected` get a moment more.
  DiskReplies ask(const storage::DiskErrand& errand, const Test& suffice,
                  const std::set<std::uint64_t>& expected, Duration longest) const;

  storage::MachinesNote machines;  // It has no names unless errands can be sent.
  std::function<bool(const storage::DiskErrand&)> send;  // Returns whether it could.
  std::function<DiskReplies()> read_replies;
};

}  // namespace gridcast::checkpoint
