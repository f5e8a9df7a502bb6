// How a newcomer redoes a dead rank's timesteps alone, while the others wait in their open call.
//
// While all ranks have declared their timesteps replayable, idle spares hear the results that all
// share, and each rank keeps a record (replay_record.hpp). A takeover then holds the world
// (engine/replay.hpp), and all holders make these steps on the side communicator:
//
//   survey     allreduce  who has which image, as in a restore
//   tally      allreduce  how long the record is, and which ranks have something for each newcomer
//   details    allreduce  unless it is empty: who keeps whose digests, and each sender's bytes
//   records    exchange   newcomers get the record's calls, their digests and their blocks, and a
//                         batch's short results. Keepers get the digests that they lack.
//   at home    exchange   only if ranks have gone home: their node gives them their images
//   fetch      exchange   as in a restore. A newcomer's restore() returns after this, and its
//                         program goes through the record (replayer.hpp).
//   remake     exchange   as in a restore, but it writes no state and closes no name
//   caught up  barrier    a newcomer joins once it has had the record's last outcome. Its success
//                         frees the world.
//   redo       the calls  of an open batch that have had their results (batch_redo.hpp)
//
// A further takeover fails the open step, and all begin again. An open step of begin_timestep()'s
// save is withdrawn, and that save is made again once the world is free (timesteps.cpp).
//
// Invariants, which tests/model/replay.pml checks:
//
// 1. A replayed call has the dead rank's input and gets its outcome, from the dead rank's state.
// 2. Only timesteps that all ranks declared are replayed, from a save of begin_timestep()'s.
// 3. Whichever rank finds that the replay cannot be proved right spoils its record, and so asks
//    that all go back. The world is never freed without that rank.
// 4. A rank that has its image has its record, and the world is free only once every image and
//    every digest has its copy again.
#pragma once

#include "checkpoint/checkpoint_settings.hpp"
#include "checkpoint/replayer.hpp"
#include "checkpoint/step_sequence.hpp"

namespace gridcast::checkpoint {

// Its members are guarded by the session's lock.
class Replay final : public client::ReplayLayer {
 public:
  enum class Newcomer : std::uint8_t { no, lacks_image, has_image, has_restored };

  explicit Replay(const CheckpointSettings& settings)
      : record(*settings.record_memory, settings.timing), settings_(settings) {}

  void on_call(const PendingCall& pending, engine::CollectiveArgs& call) noexcept override;
  void on_finished(PendingCall& pending, engine::Finished& finished) noexcept override;
  void on_wait(bool has_begun) noexcept override;
  void on_takeover(bool is_newcomer) noexcept override;
  void on_new_era() noexcept override;
  void spoil(std::string_view cause) noexcept override { record.spoil(cause); }
  const std::string& why_spoilt() const noexcept override { return record.why_spoilt(); }
  const engine::ReplayOutlook* take_new_outlook() override;
  bool is_behind() const noexcept override { return newcomer != Newcomer::no; }
  PendingCall* begin_steps(std::unique_ptr<CommHandle> side,
                           std::shared_ptr<const engine::TakeoverNews> news) noexcept override;
  PendingCall* go_on() noexcept override;
  PendingCall* say_caught_up() noexcept override;
  void drop_steps() noexcept override;

  // All ranks call these three at the same place.
  void begin_record(Sequence call, Rank self, const std::vector<Rank>& kept);
  void stop_recording(std::string_view cause) noexcept;
  void note_restore() noexcept;
  void note_progress_of_newcomer();

  ReplayRecord record;
  // Whether the world's calls are recorded. It changes only by outcomes, so it is alike on all.
  bool is_recording = false;
  bool has_begun_timesteps = false;
  Sequence base = 0;
  bool wants_base = true;  // No begin_timestep() has saved since the last restore.
  bool is_saving = false;  // This rank waits to make a begin_timestep()'s save again.
  bool is_moving = false;  // It waits at the end of one, for ranks that move.
  Newcomer newcomer = Newcomer::no;
  std::optional<Replayer> replayer;
  std::int64_t takeovers = 0;
  std::optional<std::int64_t> capacity;  // The least of all ranks' records, as last agreed.
  Duration waited{};  // For calls of the world, since the base. A newcomer would be spared that.

 private:
  void record_call(const PendingCall& pending, engine::CollectiveArgs& call);

  const CheckpointSettings& settings_;
  std::optional<Time> waits_since_;
  std::optional<engine::ReplayOutlook> outlook_;
  // Only the thread that makes the steps uses these.
  std::unique_ptr<CommHandle> side_;
  std::optional<StepSequence> steps_;
};

}  // namespace gridcast::checkpoint
