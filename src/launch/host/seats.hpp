// Which ranks begin on spares, so that every disk with a part of the checkpoint has a reader.
// storage/disk_verdict.hpp says which disks those are. The ranks go home in the next save.
#pragma once

#include "launch/layout.hpp"
#include "storage/disk_verdict.hpp"

namespace gridcast::launch {

struct SeatingTerms {
  RankTable ranks;
  std::vector<NodeId> nodes;                 // Less those that were declared dead.
  std::vector<std::size_t> machine_of_node;  // Its place among the disks.
  // Other machines may lack its standard input. So it then moves only if nothing else will do.
  bool rank_0_has_input = true;
  // But these have the same as its home's. It may go back to one of them that has its part.
  std::set<std::size_t> machines_with_input = {};
};

// If ranks are too few for all of the verdict's seats, the first come first.
Holders::Moves seat_ranks(const storage::DiskVerdict& verdict,
                          std::span<const storage::SeenDisk> disks,
                          const storage::DiskRecord& record, const SeatingTerms& terms);

}  // namespace gridcast::launch
