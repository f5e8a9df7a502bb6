// The state machine of one host, from the start of its command to its exit. README.md has the
// states on one page. It has no socket, file, process, thread or clock, so the simulator in
// tests/launch/simulation runs this very code.
//
// Its driver brings the facts up to date, passes on messages, and calls tick() every kTick. In
// three states the machine waits for the driver instead, and says so below.
#pragma once

#include "launch/host/attempt_gathering.hpp"
#include "launch/host/attempt_watch.hpp"
#include "launch/host/conclusion.hpp"
#include "launch/host/gathering.hpp"
#include "launch/host/mpi_attempt.hpp"
#include "launch/host/place_keeper.hpp"
#include "launch/host/run_ending.hpp"
#include "launch/host/run_pause.hpp"
#include "launch/host/spoilers.hpp"

namespace gridcast::launch {

enum class HostState : std::uint8_t {
  joining,  // It waits for join_pool().
  waiting,
  unavailable,
  opening,  // It waits for take_place().
  gathering,
  seeking,
  claiming,
  preparing,
  running,
  leaving,
  ending,
  closing,
  closed,     // It waits for conclude().
  displaced,  // Likewise, but the launcher is to end at once, and report nothing.
  telling,
  exited
};

class HostMachine {
 public:
  // With no `disk_timeout`, the job uses no disk. It is `impatient` under a scheduler.
  HostMachine(const JobSpec& job, const HostFacts& facts, HostActions& actions,
              std::optional<Duration> disk_timeout, bool is_impatient);

  void tick();
  void hear_stop_signal();
  void hear_nodes(const std::vector<NodeAnswer>& answers) { launch_->attempt->watch.hear(answers); }
  void hear_of_place(bool is_in_use) { standby_->hear_of_place(is_in_use); }
  DiskWatch& disk() { return disk_; }

  void join_pool(Pool pool);
  JobSpec job_in_place() const;
  // What these refer to must last for as long as ticks come, until the host is closed.
  void take_place(const LauncherView& launcher, const PlaceFacts& facts, PlaceActions& actions);
  // Before the launcher collects its processes, so that the ends that follow an abort are known to
  // be no failures of their own.
  void take_orders();
  void stop();  // Ends the job's processes, on every machine.
  // The launcher has ended with this exit code, or with kTryAgain.
  void conclude(int code);
  // No launcher or folder could be made, or one has failed. A named run waits for what `may_pass`.
  void fail(const std::string& why, bool may_pass);

  HostState state() const { return state_; }
  const PlaceKeeper* standby() const { return standby_ ? &*standby_ : nullptr; }
  // Where Slurm or mpirun joins the launchers' output, only the first one in reach reports.
  bool reports() const;
  const Ending& ending() const { return launch_->ending; }
  const std::string& refusal() const { return launch_->refusal; }
  int exit_code() const { return exit_code_; }

 private:
  // What a launcher has only in a named run. It has one attempt at most.
  struct Attempt {
    explicit Attempt(const HeldPlace& place)
        : gathering(place), watch(place), spoilers(place), pause(place) {}

    AttemptGathering gathering;
    AttemptWatch watch;
    SpoilerWatch spoilers;
    RunPause pause;
    std::optional<RunEnding> end;
    std::string waits_because;
    std::size_t ticks = 0;
  };
  // What lasts as long as one launcher.
  struct Launch {
    explicit Launch(HeldPlace held) : place(std::move(held)) {}

    const HeldPlace place;
    Gathering gathering{place};
    MpiAttempt mpi{place};
    std::optional<Attempt> attempt;
    Ending ending;
    std::string refusal;
    std::size_t ticks_with_deserter = 0;
    bool has_only_heard_of_stop = false;  // At a checkpoint, from another machine.
    bool left_untold = false;  // It has left, so a stop order would no longer reach the others.
    bool saw_the_end = false;
  };

  void enter(HostState state);
  void enter_joining();
  void enter_waiting();
  void enter_unavailable(const std::string& why);
  void enter_opening();
  void enter_seeking();
  void enter_preparing();
  void enter_running();
  void enter_leaving();
  void enter_ending(std::uint64_t run, storage::AttemptId attempt, storage::RunState state,
                    bool is_recorded);
  void enter_closing(bool saw_the_end);
  void enter_closed();
  void enter_displaced(const std::string& why);
  void enter_telling(const Parting& parting);
  void enter_exited(int code);

  // host.cpp: with no place.
  void wait_for_place();
  void sit_out();
  void tell();
  bool must_end_unsaved(bool knows_an_attempt);
  Parting end_unsaved() const { return parting_for_now(*named_, named_->end_without_a_save()); }

  // host_in_place.cpp.
  void tick_in_place();
  bool keep_place();
  void gather();
  StartVerdict gather_attempt();
  void supervise();
  void watch_attempt();
  void watch_joining();
  void pass_on_stop_at_checkpoint();
  void record_finish();
  void end_run(storage::RunState state);
  void note_wait(const std::string& why);
  void note_absent();
  bool is_recording_end() const;
  bool is_another_confirming_end() const;
  bool has_failed_attempt() const;
  bool is_farewell_over() const;
  std::optional<EndLetter> end_letter() const;
  const HeldPlace& place() const { return launch_->place; }
  bool is_mpi() const { return job_.mpi != MpiHost::none; }
  bool is_look() const { return ticks_ % 2 == 0; }

  const JobSpec& job_;
  NamedRun* const named_ = job_.named.get();
  const HostFacts& facts_;
  HostActions& actions_;
  const bool is_impatient_;
  DiskWatch disk_;
  std::optional<PlaceKeeper> standby_;
  std::optional<Launch> launch_;
  HostState state_{};
  std::size_t ticks_ = 0;
  std::size_t entered_at_ = 0;  // These two are ticks.
  std::size_t knew_attempt_at_ = 0;
  Time closing_since_;
  Duration unavailable_for_{};  // Since its last attempt.
  bool has_had_stop_signal_ = false;
  enum class Telling : std::uint8_t { failure, recording, probing, end } telling_{};
  FencedAttempt fenced_;
  DiskReport disk_at_close_;  // Of its last launcher.
  int exit_code_ = 0;
};

}  // namespace gridcast::launch
