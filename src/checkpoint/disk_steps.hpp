// Checkpoints on disk. A thread writes the images that a rank holds in memory anyway, its own and
// the copies. The ranks compare progress in each save, and move on once all have finished a phase:
//
//   idle ---> writing ------------> recording -------------> confirmed, and idle again
//             all parts are synced  a record is synced on    whatever is older is removed
//                                   every rank's disk, and on
//                                   a majority of the voters
//
// A death or a refusal ends the phase. If that leaves a record unconfirmed, then *claiming* comes
// before the next write. It is like writing with no parts, and leads to the same record again.
//
// The messages are ordinary collectives of the world. If a disk fails, its rank refuses the next.
//
//   poll    allreduce  whether any thread is busy, any rank is new, or any disk has lost its parts
//   tell    broadcast  the record, to ranks that are new, or from the disk that has the newest
//   names   broadcast  what the record is to say of the job's names, if any is spent
//   disks   allgather  which disk each rank wrote to
//   idle    broadcast  what rank 0 has heard of the disks of machines without ranks, if there are
//   any
//
// A job's first restore opens the run (disk_restore.cpp). It *surveys* the disks, *loads* the
// newest record's checkpoint, *claims* the next attempt on every disk, and records that checkpoint
// again as its own. If the disks are not as the checkpoint left them, it ends with a flush. A later
// restore only loads, and only if memory has lost some rank's image.
// In a named run the launchers have claimed the attempt already, and the ranks repeat that claim.
//
// Invariants, which tests/model/disks.pml checks, and tests/storage by cutting the power:
//
// 1. A record is written only once all its parts are synced. So the newest that is found anywhere
//    is whole, and lacking parts are a loss to report. No older one takes its place.
// 2. Nothing that a record may name is removed until a later record is confirmed.
// 3. A record is written, or trusted to be the newest, only by a job that has a majority of each of
//    the last record's sets of disks. A new set first appears beside the old, as in Raft's joint
//    consensus. A copy or a backup of a disk may be stale, so it counts only if none of the set is
//    missing. It then takes a name of its own, since there may be other copies. Only merged
//    folders answer for two disks of one set, and as copies.
// 4. A writer syncs its record and then looks for a newer claim. A new attempt syncs its claim and
//    then looks for a newer record. On the disk that their majorities share, one sees the other.
// 5. Until a checkpoint has been loaded whole, nothing on any disk is changed.
// 6. A checkpoint is replaced only by ranks that have all restored or written it, and have had no
//    restore refused since.
// 7. A disk joins a set only once it has a record, or before the first checkpoint. A flush succeeds
//    only if each rank's disk has that rank's parts.
// 8. Parts are written only under a confirmed record, and after all other checkpoints are removed.
//    Those that are kept lie apart from all this (disk_keeping.cpp).
#pragma once

#include "checkpoint/checkpoint_store.hpp"
#include "checkpoint/post_step.hpp"
#include "checkpoint/state_image.hpp"
#include "os/poller.hpp"
#include "storage/disk_verdict.hpp"

namespace gridcast::checkpoint {

struct RanksDisk {
  storage::FolderNames names;
  std::uint64_t machine = 0;
  std::uint64_t machines = 0;  // Of the job, or 0 if the rank can send no errands.
};

// For one call of the program's, on the world of a job that uses disks. Each of these makes at
// least one collective, and returns the request of the last, which has its outcome.
class DiskSteps {
 public:
  DiskSteps(CommHandle& world, Collective whole);

  // First in each save. It waits for no disk, unless the run has yet to be opened.
  Request advance();
  // After advance() has succeeded, and without a collective. It does nothing unless all disks are
  // ready for more.
  void write_if_due();
  // Likewise, but with a collective if it is due. Its failure is left for a later call to tell.
  void send_copies_if_due();
  Request flush();

  // First in each restore.
  Request meet() { return poll(Patience::none); }
  bool is_open() const { return state_.record.has_value(); }
  // Makes the checkpoint on disk the one in memory, if there is any, and opens the run if need be.
  // With no `wanted` state, the job is beginning afresh, so to find a checkpoint is an error.
  Request load(const RankState* wanted);
  // Last in each restore. It makes collectives only if that has opened the run, and succeeded.
  void end_restore(const Outcome& outcome);

 private:
  enum class Patience : std::uint8_t { none, until_overdue, waits };
  // The maximum over all ranks.
  struct Progress {
    std::uint64_t is_new = 0;
    std::uint64_t teller = 0;  // 1 + a rank that has the record.
    std::uint64_t record_size = 0;
    std::uint64_t names_size = 0;  // Of rank 0's.
    std::uint64_t phase = 0;
    std::uint64_t inverse_phase = 0;
    std::uint64_t is_busy = 0;
    std::uint64_t is_due = 0;
    std::uint64_t has_unwritten_checkpoint = 0;
    std::uint64_t has_lost_parts = 0;
    std::uint64_t has_not_restored = 0;
    std::uint64_t confirmed_call = 0;
    std::uint64_t objects_to_keeping = 0;
    std::uint64_t objects_to_archiving = 0;
    storage::UnixSeconds now = 0;  // So all go by one clock.
    storage::UnixSeconds archived_at = 0;
    std::uint64_t last_request = 0;
    storage::Stamp resumed_from;  // Ranks that know it all have the same.
  };
  struct Survey;
  struct Loading;

  template <class Spell>
  Request step(const char* name, Spell spell);
  Request refuse(const std::string& reason);
  template <class Task>
  auto on_disk(Task task);
  static bool has_failed(Request& finished) { return failed(finished.wait()); }
  static Call maximum(std::span<const std::byte> mine, std::span<std::byte> all);
  storage::Stamp stamp_of(const Request& step) const;

  Request poll(Patience patience);
  void check_thread(Patience patience);
  bool has_lost_parts(Patience patience);
  Request tell(Rank teller, std::size_t size, std::optional<storage::DiskRecord>& record);
  Request tell_bytes(const char* name, Rank teller, base::Bytes& bytes,
                     const std::function<void()>& prepare);
  Request tell_names();
  Request move_on(Patience patience);
  Request finish_phases();
  Request require_right_to_replace(Request polled);
  Request refuse_to_replace();
  void write_parts() noexcept;
  std::vector<DiskCopy> disk_copies() const;
  std::vector<Rank> writers_of_copies();
  void note_unsent_copies();
  bool is_unsent(Rank rank) const;
  Request send_copies();
  void write_copy(const Images& image) noexcept;
  void begin(DiskPhase phase, std::function<void()> task) noexcept;
  void log_confirmation() const noexcept;
  void give_up_phase();
  void remove_abandoned();

  bool objects_to_keeping() const;
  bool objects_to_archiving();
  std::uintmax_t room_to_leave() const;
  void archive_if_due() noexcept;
  std::function<void(const storage::CheckpointFolder&)> thinning_out() const;

  RanksDisk own_disk(const storage::FolderNames& names) const;
  static std::vector<std::uint64_t> idle_beside(const std::vector<RanksDisk>& disks);
  void note_disks(const std::vector<RanksDisk>& disks) noexcept;
  Request tell_of_idle(DiskReplies& replies, const std::function<DiskReplies()>& find);
  Request ask_idle(DiskReplies& replies, const storage::DiskErrand& errand,
                   const IdleDisks::Test& suffice);
  Request record_written();
  std::string begin_record_of_parts(const storage::Stamp& stamp,
                                    const std::vector<RanksDisk>& disks,
                                    const std::vector<Rank>& partners,
                                    const DiskReplies& idle) noexcept;
  void begin_wait_for_voters() noexcept;
  void begin_record(const storage::Stamp& stamp, const storage::DiskSet& disks) noexcept;
  std::function<void()> gathering_of_votes();
  void begin_removal() noexcept;
  // Only rank 0 calls these four.
  std::set<std::uint64_t> live_machines() const;
  DiskReplies known_replies();
  std::function<DiskReplies()> canvass(IdleDisks::Test suffice);
  std::function<DiskReplies()> errand_task(storage::DiskErrand errand, IdleDisks::Test suffice,
                                           std::set<std::uint64_t> expected);

  Request survey(Loading& loading);
  std::string objection_to(const Loading& loading) const;
  Request survey_idle(Loading& loading);
  Request judge(Loading& loading, Request surveyed);
  Request read_parts(Loading& loading, const RankState& wanted);
  Request search_for_parts(Loading& loading);
  Request deliver_parts(Loading& loading);
  Request claim(Loading& loading);
  void open(const Loading& loading, storage::DiskRecord record,
            const std::vector<storage::Listing>& claimed, const storage::DiskSet& voters) noexcept;
  storage::DiskTerms terms() const;
  // As in DiskTerms. A named run's launchers have claimed the disks before any rank starts.
  bool is_live() const { return is_open() || settings_.named_run != 0; }

  CommHandle& world_;
  CheckpointStore& store_;
  DiskWork& state_;
  const CheckpointSettings& settings_;
  const Collective whole_;
  const Rank self_;
  const int ranks_;
  Progress all_;
  storage::Stamp polled_;
  bool has_opened_ = false;
};

template <class Spell>
Request DiskSteps::step(const char* name, Spell spell) {
  Request request = post_step(world_, whole_, name, [&](PendingCall& /*pending*/) {
    // It also throws in a forked child, which has no disk thread.
    world_.session->require_no_batch("a checkpoint cannot be saved or restored");
    return spell();
  });
  if (error_of(request.wait()) == Error::refused) give_up_phase();
  return request;
}

// Returns `task(folder)`, or throws.
template <class Task>
auto DiskSteps::on_disk(Task task) {
  const auto result =
      std::make_shared<std::invoke_result_t<Task, const storage::CheckpointFolder&>>();
  state_.timed_from = os::clock_now();
  state_.thread.post(
      [=, path = settings_.folder] { *result = task(storage::CheckpointFolder(path)); });
  check_thread(Patience::waits);
  state_.thread.require_success();
  return std::move(*result);
}

}  // namespace gridcast::checkpoint
