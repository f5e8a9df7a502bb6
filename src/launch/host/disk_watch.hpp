// What a host knows of its own disk. That may hang, so the driver runs each task on a thread, and
// nothing waits for one. Probes have a lane of their own: to size a large shared folder takes long,
// and must not hold up a claim.
#pragma once

#include "launch/host/named_run.hpp"

namespace gridcast::launch {

enum class Fitness : std::uint8_t { unfit, unknown, fit };  // Unfit: it hangs, fails or is full.

struct DiskCondition {
  DiskReport report = {};
  Fitness fitness = Fitness::fit;

  bool operator==(const DiskCondition&) const = default;
  auto fields() { return std::tie(report, fitness); }
};

// Each ends by reading the folder afresh, or for a probe begins so.
struct DiskTask {
  enum class Kind : std::uint8_t {
    probe,  // It writes in a named run's folder, and sees whether the next checkpoint would fit.
    read,
    prove_writable,
    prove_room,      // That, and with room for the next checkpoint.
    claim,           // For the run and the attempt of `run_record`.
    record_run,      // It claims too. Of a finish, it leaves the mark `is_provisional` as it is.
    record_end,      // Likewise, but takes that mark away.
    confirm_finish,  // It only takes the mark of `run_record` away.
    record_pause,    // Of `lives`, for the same run and attempt.
    record_voters    // `record`, if the folder is still `disk`.
  };

  Kind kind = Kind::read;
  storage::RunRecord run_record = {};
  bool is_provisional = false;
  storage::DiskRecord record = {};
  storage::DiskName disk = 0;
  bool goes_back = false;  // To the checkpoint of `record`, which is then held.
  std::set<std::uint64_t> lives = {};
  // No run has begun. So parts are listed, and a probe writes only to a folder that has a run.
  bool is_before_run = false;
  std::uint64_t keeps_alive =
      0;  // The files of this run, which a machine of spares would not touch.
  std::optional<std::uintmax_t> room_needed = {};  // As the last probe found it.
};

struct DiskView {
  DiskReport report;  // `is_writable` if this task has written.
  std::optional<storage::DiskRecord> record = {};
  std::optional<storage::RunRecord> run_record = {};
  std::string failure = {};
  std::string damage = {};         // Why a record cannot be read.
  std::int64_t claim_touched = 0;  // See CheckpointFolder::time_of_claim().
  // The rest is from probes. The device is 0 unless the kernel has counted the probe's write.
  std::optional<std::uintmax_t> room_needed = {};
  std::uint64_t device = 0;
};

class DiskWatch {
 public:
  // `start` gives the driver a task. It drops any earlier one in that lane, which may never end.
  // With no `timeout`, the job uses no disk.
  DiskWatch(std::shared_ptr<NamedRun> named, std::optional<Duration> timeout,
            std::function<void(const DiskTask&)> start);

  // `activity` changes whenever the device, a rank or a probe has got something written.
  void tick(Time now, std::uint64_t activity);
  void finish(DiskTask::Kind kind, DiskView view);
  void forget();  // After a launcher has used it.

  // Call it a few times a second. It `is_wanted` once a run has begun.
  const DiskCondition& probe(bool is_wanted);
  // In its place while ranks use the disk. A short write may wait long behind their checkpoints. So
  // it has all of `disk-timeout`, unless neither they nor the device complete any write at all.
  bool hangs();
  // An early sign of that, as of the last probe. If all disks pause at once, each host has heard
  // this of the others by the time that its own hangs.
  bool stalls() const;
  std::uint64_t device() const { return probed_.device; }

  // The other lane. Once it is idle, view() has the last task's result.
  bool is_idle() const { return !is_busy_; }
  const DiskView& view() const { return view_; }
  void start(const DiskTask& task);

 private:
  const std::shared_ptr<NamedRun> named_;
  const std::optional<Duration> timeout_;
  const std::function<void(const DiskTask&)> start_;
  Time now_;
  DiskView view_;
  bool is_busy_ = false;
  DiskView probed_;
  DiskCondition condition_;
  bool is_probing_ = false;
  std::optional<Time> asked_at_;
  std::uint64_t activity_ = 0;
  Time counted_at_;
  int idle_counts_ = 0;  // In a row, while a probe waited.
};

}  // namespace gridcast::launch
