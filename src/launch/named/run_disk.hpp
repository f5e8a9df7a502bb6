// A launcher's use of its own disk of a named run. The disk may hang, so nothing here waits for it.
#pragma once

#include "launch/launcher_context.hpp"
#include "storage/disk_thread.hpp"

namespace gridcast::launch {

std::uint64_t checksum_of(const storage::RunCommand& command);

// Whether that launcher was heard just now. That is over long before it counts as lost.
bool is_in_reach(const GossipLog& gossip, std::size_t machine);

// Why that record's checkpoint is not of the grid that the command gives. Empty if it is.
std::string misfit(const storage::DiskRecord& record, const JobSpec& job);

// The disks as the launchers have reported them. Those of all other `machines` are away.
std::vector<storage::SeenDisk> disks_of(const LauncherContext& launcher,
                                        const std::vector<bool>& machines);

// What those mean to a launcher, and which ranks must then begin on spares. Only ranks know their
// grid for certain, so it is not compared.
struct LaunchVerdict : storage::DiskVerdict {
  Holders::Moves moves;
};
LaunchVerdict judge_launch(const LauncherContext& launcher,
                           std::span<const storage::SeenDisk> disks,
                           const storage::DiskRecord& newest);
void note_seats(const LauncherContext& launcher, const Holders::Moves& moves);

class RunDisk {
 public:
  struct View {
    DiskReport report;
    std::optional<storage::DiskRecord> record;
    std::optional<storage::RunRecord> run_record;
    std::string failure;             // Of the last task.
    std::string damage;              // Why a record cannot be read.
    std::int64_t claim_touched = 0;  // See CheckpointFolder::time_of_claim().
  };

  explicit RunDisk(const LauncherContext& launcher);

  // Whether the last task has finished. Its result is then in view().
  bool is_idle();
  const View& view() const { return view_; }
  std::uint64_t machines() const { return machines_; }  // As in storage::RunRecord.

  // The tasks. Each ends by reading the folder afresh.
  void read();
  void prove_writable();
  void claim(std::uint64_t run, const storage::AttemptId& attempt);
  void record(std::uint64_t run, const storage::AttemptId& attempt, storage::RunState state);
  void record(const storage::DiskRecord& record);
  void record_pause(const std::set<std::uint64_t>& lives);  // Of this launcher's attempt.
  void confirm_finish();                                    // The one in view().

  // Whether these machines' disks may speak for the run, by this disk's record and whatever parts
  // they have. It gives why not, or nothing.
  std::string lack_of_majority(const std::vector<bool>& machines, bool lost_disks,
                               bool is_live) const;

 private:
  void post(std::function<void(const storage::CheckpointFolder&)> write);

  const LauncherContext& launcher_;
  const std::uint64_t machines_;
  storage::DiskThread thread_;
  std::shared_ptr<View> next_;
  View view_;
};

// It may block, and throw std::runtime_error.
void read_into(RunDisk::View& view, const storage::CheckpointFolder& folder, const NamedRun* named,
               bool lists_parts);

}  // namespace gridcast::launch
