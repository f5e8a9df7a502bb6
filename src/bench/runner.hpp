// Follows a running benchmark, real or simulated: strikes its faults, notices a hang, and draws up
// the result. Each machine of a job has one, and all hear the same reports.
#pragma once

#include "bench/results/result_builder.hpp"
#include "launch/faults/random_faults.hpp"
#include "observe/survey.hpp"

namespace gridcast::bench {

// All that a run needs, but for the machines.
struct BenchConfig {
  workload::Workload workload;
  workload::Script script;
  Timeouts timeouts;
  std::map<Collective, std::string> algorithms;
  bool emulated = true;
  bool is_attempt = false;  // Of a named run, so that another may finish it.
  std::optional<launch::FaultMix> random_faults;
  std::size_t random_fault_count = SIZE_MAX;
  // The job counts as hung once no collective has succeeded for this long.
  std::optional<Duration> patience;
  std::ostream* history = nullptr;
  std::function<void(bool job_is_new)> on_begin = [](bool) {};
  ProgressCallback progress = [](workload::PartNumber, const TimestepResult&) {};
  std::function<void(const InjectedFault&)> on_strike = [](const InjectedFault&) {};
};

// What a conductor can do to the job.
class JobControls {
 public:
  virtual ~JobControls() = default;
  virtual Time now() const = 0;
  virtual void after(Duration delay, std::function<void()> action) = 0;
  // Must lead to BenchRunner::striking, or to `missed` if it was due before this machine came back.
  virtual void strike(const launch::Fault& fault, Time due) = 0;
  virtual void strike_at_random(const launch::FaultMix& mix, std::size_t count, Time from) = 0;
  // Those of this machine that have a rank running.
  virtual std::vector<NodeId> running_nodes() const = 0;
  // An idle spare has no rank to report for it. Must lead to conflicts_in() being heard.
  virtual void ask_spares(const std::vector<NodeId>& nodes) = 0;
  virtual void stop() = 0;
};

RankReport conflicts_in(const engine::Status& spare);

class BenchRunner {
 public:
  BenchRunner(const BenchConfig& config, JobControls& controls, std::size_t machine = 0);

  // RankReport::began must be on this machine's clock.
  void hear(RankReport report);
  // Of this machine's own ranks, before other machines hear of it: a restarted or evicted node that
  // could not join is a problem, unless the faults explain it.
  void judge(RankReport& report) const;
  void striking(const launch::Fault& fault);
  void missed(const launch::Fault& fault);
  bool finishing() const { return results_.reached_the_end(); }
  bool has_restart_due() const;
  Result conclude(RunInfo run_info);

 private:
  InjectedFault injected(const launch::Fault& fault) const;
  void note_harm(const launch::Fault& fault);
  void begin(std::uint32_t timestep, Time when);
  void record(const std::string& lines) const;
  bool had_a_way_in(NodeId node) const;
  void watch();
  void ask_spares();
  void wind_down(Duration quiet);
  void give_up(std::string problem);

  const BenchConfig& config_;
  JobControls& controls_;
  FaultTimeline timeline_;
  ResultBuilder results_;
  Duration patience_;
  Time last_sign_of_life_;
  Time watched_at_;
  std::pair<workload::PartNumber, Time> asked_spares_;  // After so many parts, and when.
  std::set<std::uint32_t> begun_;
  std::set<const workload::ScheduledFault*> unstruck_;
  const workload::ScheduledFault* being_struck_ = nullptr;
  std::map<NodeId, Time> paused_until_;
  std::map<Link, Time> links_harmed_until_;  // Each has its lower node first.
  std::set<Link> unhealed_;
  RankReport rest_;  // All but the parts.
};

}  // namespace gridcast::bench
