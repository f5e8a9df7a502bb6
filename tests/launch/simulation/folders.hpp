// The machines' checkpoint folders, as storage/checkpoint_folder.hpp describes them, but in memory.
#pragma once

#include "world.hpp"

namespace gridcast::launch::simulation {

struct Folder {
  storage::DiskName disk = 0;
  std::uint64_t run = 0;
  storage::AttemptId claim;
  std::int64_t claim_touched = 0;
  std::optional<storage::DiskRecord> record;
  std::optional<storage::RunRecord> run_record;
  std::set<storage::Stamp> provisional;
  storage::PausedLives paused;
  std::map<storage::Stamp, std::set<std::uint64_t>> parts;

  DiskReport report(bool lists_parts) const;
};

class Folders {
 public:
  // The run is created on the first machine.
  Folders(World& world, const storage::RunCommand& command);

  Folder& seen_by(std::size_t machine);
  const Folder& mounted_on(std::size_t machine) const { return disks_[number_of(machine)]; }
  const Folder* named(storage::DiskName disk) const;  // Null if it has been replaced.
  void replace(std::size_t machine) { disks_[number_of(machine)] = {}; }
  bool hangs(std::size_t machine) const { return world_.has(machine, Blow::hang_disk); }

  // These give why they have failed, or nothing.
  std::string trouble_in_writing(std::size_t machine) const;
  std::string claim(std::size_t machine, std::uint64_t run, const storage::AttemptId& attempt);

  // It goes step by step, for as long as its `process` lives. So a power cut may leave it half
  // done.
  void run(std::size_t machine, const DiskTask& task, const std::weak_ptr<void>& process,
           std::function<void(DiskView)> done);

 private:
  struct Running;

  std::size_t number_of(std::size_t machine) const {
    return world_.scene.shares_folder ? 0 : machine;
  }
  void take_step(const std::shared_ptr<Running>& running);
  std::string write(const Running& running);

  World& world_;
  std::vector<Folder> disks_;
  std::vector<Folder> mount_points_;  // What a machine sees while its disk is unmounted.
};

}  // namespace gridcast::launch::simulation
