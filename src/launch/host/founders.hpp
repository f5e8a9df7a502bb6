// With which machines a run may begin, by their nodes and their disks. Sets of machines have a flag
// for each.
#pragma once

#include "launch/host/held_place.hpp"

namespace gridcast::launch {

// The nodes of all other machines, less those that were declared dead.
std::vector<NodeId> nodes_outside(const std::vector<bool>& machines, const JobSpec& job,
                                  const JobLayout& layout);

// Why these machines cannot hold every rank between them. Empty if they can.
std::string lack_of_nodes(const std::vector<bool>& machines, const JobSpec& job,
                          const JobLayout& layout);

std::size_t home_of_rank_0(const JobSpec& job, const JobLayout& layout);  // A machine.

// Why that record's checkpoint is not of the grid that the command gives. Empty if it is.
std::string misfit(const storage::DiskRecord& record, const JobSpec& job, bool any_grid,
                   bool was_torus = true);

// The disks as the launchers have reported them. Those of all other `machines` are away.
std::vector<storage::SeenDisk> disks_of(const LauncherView& launcher,
                                        const std::vector<bool>& machines);

// What those mean to a launcher, and which ranks must then begin on spares. Only ranks know their
// grid for certain, so it is not compared.
struct LaunchVerdict : storage::DiskVerdict {
  Holders::Moves moves;
};
LaunchVerdict judge_launch(const LauncherView& launcher, std::span<const storage::SeenDisk> disks,
                           const storage::DiskRecord& newest);

// Whether these machines' disks may speak for the run, by this disk's record and whatever parts
// they have. It gives why not, or nothing.
std::string lack_of_majority(const HeldPlace& launcher, const std::vector<bool>& machines,
                             bool lost_disks, bool is_live);

}  // namespace gridcast::launch
