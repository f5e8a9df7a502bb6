// What docs/named-runs.md and the table of exit codes promise, judged by what truly happened. These
// must hold at every moment. play.cpp has those that say what must happen in time.
//
// 1. An attempt starts ranks only once a majority of the run's disks has its claim.
// 2. It restores the newest confirmed checkpoint. So a run never begins afresh, and never goes
// back.
// 3. If nothing has changed since shortly before its offer, an attempt can restore.
// 4. Once an attempt has started ranks, no older one confirms a checkpoint.
// 5. Once a majority of the disks has the run's end, no newer attempt begins.
// 6. A host exits with 0 only if the program has finished, and a majority of the disks says so.
// 7. It exits with 143 only after `gridcast stop`, and with 75 or 69 only if asked to stop at a
//    checkpoint. With 75, all that its ranks have computed since its signal is saved.
// 8. It exits with 2 only if no machine showed the run's record, and with 1 only if a disk is lost,
//    or if an MPI run has failed as often as --attempts allows.
#pragma once

#include "folders.hpp"

namespace gridcast::launch::simulation {

class Promises {
 public:
  Promises(World& world, Folders& folders) : world_(world), folders_(folders) { keep_looking(); }

  void note_blow(Blow blow, std::size_t machine);
  void note_start(const storage::AttemptId& attempt, Time offered_at);
  void note_restore(const storage::AttemptId& attempt, std::optional<Duration> work);
  void note_save(const storage::DiskRecord& record, Duration work);
  void note_work(std::size_t machine);
  void note_finish();
  void note_exit(std::size_t machine, int code);
  void note_new_command(std::size_t machine);

  storage::RunState recorded_state() const;  // By a majority of the disks.
  // Whether the run could not go on even with all its disks back.
  bool is_beyond_repair() const;
  bool has_finished() const { return has_finished_; }
  bool has_had(Blow blow) const { return blows_.contains(blow); }

 private:
  void look();
  void keep_looking();
  std::optional<storage::DiskRecord> newest_record() const;
  bool is_on_a_majority(const std::function<bool(const Folder&)>& has_it) const;

  World& world_;
  Folders& folders_;
  std::set<Blow> blows_;
  std::map<storage::AttemptId, Time> offered_at_;  // Of those that have started ranks.
  std::map<std::size_t, Time> lacked_record_at_;   // By machine.
  std::set<std::size_t> exited_;
  Duration saved_{};
  bool has_finished_ = false;
  std::set<std::size_t> signalled_;
  std::set<std::size_t> unsaved_;  // Those of them that have worked since, and not saved.
};

}  // namespace gridcast::launch::simulation
