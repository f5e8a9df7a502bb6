// All that a launcher does only in a named run. It has one attempt at most.
#pragma once

#include "launch/named/attempt_gathering.hpp"
#include "launch/named/attempt_watch.hpp"
#include "launch/named/run_ending.hpp"
#include "launch/named/run_pause.hpp"
#include "launch/named/spoilers.hpp"

namespace gridcast::launch {

// README.md says what a launcher does in each.
enum class AttemptState : std::uint8_t { seeking, claiming, running, leaving, ending };

class NamedAttempt {
 public:
  explicit NamedAttempt(const LauncherContext& launcher);

  // Once a tick, until its ranks start.
  Gathering::Verdict gather();
  // From then on. `has_finished` is whether every rank has.
  void supervise(bool has_finished);
  // Why this machine leaves the attempt, for the next. Empty while it does not.
  const std::string& why_given_up() const { return why_given_up_; }
  // While it is, or has yet to begin, the launcher must not end by itself.
  bool is_recording_end(bool has_finished) const {
    return ending_ ? !ending_->is_over() : has_finished || pause_.is_recording();
  }
  // As the launcher ends: keeps for the next one what it was asked too late. A stop at a checkpoint
  // is kept so only where it was asked for. The others go by NamedRun::record_at_request.
  void pass_on_requests(bool has_only_heard_of_stop) const;

 private:
  AttemptState state() const;
  bool knows_an_attempt() const {
    return launcher_.gossip.offer() || launcher_.gossip.newest_offer();
  }
  void watch();
  void note_wait(const std::string& why);
  void note_start() const;
  void end_run(storage::RunState state);
  void record_finish();
  bool is_overtaken(std::uint64_t run, const storage::AttemptId& attempt) const;
  void look_at_disk();
  void answer_stop_signal();

  const LauncherContext& launcher_;
  NamedRun& named_;
  RunDisk disk_{launcher_};
  AttemptGathering gathering_{launcher_, disk_};
  AttemptWatch watch_{launcher_};
  SpoilerWatch spoilers_{launcher_};
  RunPause pause_{launcher_, disk_};
  std::optional<RunEnding> ending_;
  std::string why_given_up_;
  std::string waits_because_;
  std::size_t ticks_ = 0;
  std::size_t ticks_without_attempt_ = 0;
  bool has_read_since_request_ = false;
};

// Whether it is that of `gridcast stop`.
bool is_stop(const std::optional<bootstrap::StopOrder>& order);

}  // namespace gridcast::launch
