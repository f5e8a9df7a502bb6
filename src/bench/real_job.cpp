#include "bench/real_job.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <deque>

#include "bench/results/core_history.hpp"
#include "config/quantities.hpp"
#include "config/settings.hpp"
#include "launch/files/spool.hpp"
#include "launch/launcher.hpp"
#include "os/cores.hpp"
#include "os/resource_usage.hpp"
#include "workload/field.hpp"

namespace gridcast::bench {
namespace {

using namespace std::chrono_literals;

// All that is published is kept, so what can wait is gathered up first.
constexpr Duration kPublishPeriod = 100ms;
constexpr Duration kLoadsPeriod = 20s;
// By which one rank may begin a part before another that reported it sooner.
constexpr Duration kLongestLag = 10s;

// SIGKILL is a fault from outside, which the job must survive. Any other end is Gridcast's own bug.
RankReport report_of(const launch::ProcessInfo& process, const launch::Exit& exit) {
  if (exit.signal == SIGKILL) return {.killed = {process.node}};
  const std::string how = exit.signal == 0 ? fmt::format("exited with code {}", exit.code)
                                           : fmt::format("crashed: {}", strsignal(exit.signal));
  return {.problems = {fmt::format("{} {}", process.name(), how)}};
}

// Machines may keep the same data in different places.
void name_by_content(std::string& data) {
  if (!data.empty()) data = std::to_string(workload::Field::of(data).checksum());
}

class RealJob final : public launch::LauncherObserver, public JobControls {
 public:
  RealJob(const BenchConfig& config, const launch::JobSpec& job)
      : config_(config), launcher_(job, *this), runner_(config, *this, launcher_.machine()) {}

  MachineShare share() const {
    return {launcher_.nodes().size() * config_.workload.ranks_per_node, launcher_.reports(),
            launcher_.placement()};
  }

  Result run() {
    if (launcher_.machines() > 1) publish_regularly();
    if (config_.script.measures_delays) sample_cores_regularly();
    const os::HostLoad load;
    const launch::Ending ending = launcher_.run();
    if (!config_.is_attempt && (!ending.never_came.empty() || ending.too_late))
      throw std::runtime_error(ending.trouble());
    if (!ending.lost.empty() || ending.order) runner_.hear({.notices = {ending.trouble()}});
    std::vector<std::string> names(launcher_.machines());
    for (std::size_t at = 0; at < names.size(); ++at) names[at] = launcher_.machine_name(at);
    Result result = runner_.conclude({.processes = config_.workload.processes(),
                                      .machines = launcher_.machines(),
                                      .cores = os::available_cores(),
                                      .others_share = load.others_share(),
                                      .machine_names = std::move(names),
                                      .machine_of_node = launcher_.machine_of_node()});
    if (ending.signal != 0) result.interrupted = launch::Exit{.signal = ending.signal}.status();
    if (ending.order) result.interrupted = ending.order->code;
    result.ending = ending;
    result.has_finished = has_finished();
    return result;
  }

  Time now() const override { return std::chrono::steady_clock::now(); }
  void after(Duration delay, std::function<void()> action) override {
    launcher_.after(delay, std::move(action));
  }
  void strike(const launch::Fault& fault, Time due) override { launcher_.strike(fault, due); }
  void strike_at_random(const launch::FaultMix& mix, std::size_t count, Time from) override {
    launcher_.strike_at_random(mix, count, from - launcher_.run_began());
  }
  std::vector<NodeId> running_nodes() const override { return {running_.begin(), running_.end()}; }
  void ask_spares(const std::vector<NodeId>& nodes) override {
    launcher_.ask_status(nodes, [this](const engine::Status& spare) { take(conflicts_in(spare)); });
  }
  void stop() override { launcher_.stop(); }

  void started(const launch::ProcessInfo& process) override { running_.insert(process.node); }
  void beginning(bool job_is_new) override { config_.on_begin(job_is_new); }
  void striking(const launch::Fault& fault) override { runner_.striking(fault); }
  void missed(const launch::Fault& fault) override { runner_.missed(fault); }
  bool has_restart_due() const override { return runner_.has_restart_due(); }
  bool has_finished() const override { return runner_.finishing() && running_.empty(); }
  void idle() override { publish(true); }

  // What ranks write to standard output is reports, which are not passed on.
  bool has_room(launch::OutputStream stream) const override {
    return stream == launch::OutputStream::out || launch::spool_has_room(STDERR_FILENO);
  }

  void wrote(const launch::ProcessInfo& process, launch::OutputStream stream,
             std::string_view line) override {
    std::optional<RankReport> report;
    if (stream == launch::OutputStream::out) report = report_from_line(line);
    if (report) return take(std::move(*report));
    fmt::print(stderr, "[{}] {}\n", process.label(), line);
  }

  void ended(const launch::ProcessInfo& process, const launch::Exit& exit) override {
    if (!exit.expected && (exit.code != 0 || exit.signal != 0)) take(report_of(process, exit));
    running_.erase(running_.find(process.node));
  }

  void heard(std::size_t machine, std::string_view line) override {
    // This launcher's own reports were counted as they came, but not those of an earlier one here.
    if (machine == launcher_.machine() && !unechoed_.empty() && unechoed_.front() == line) {
      return unechoed_.pop_front();
    }
    std::optional<RankReport> report = report_from_line(line);
    if (!report) return runner_.hear({.problems = {"another machine sent a garbled report"}});
    for (auto& [timestep, when] : report->began) {
      when = launcher_.catching_up() ? launcher_.run_began() + when.time_since_epoch() : now();
    }
    runner_.hear(std::move(*report));
  }

 private:
  void take(RankReport report) {
    runner_.judge(report);
    for (auto& [number, totals] : report.parts) {
      totals.delays.place(launcher_.machine(), launcher_.machine_of_node());
      auto timing = totals.timings.extract(0);
      if (!timing) continue;
      for (auto& [own, delays] : totals.delays.machines)
        delays.cores = use_of_cores(timing.mapped().timed);
      totals.timings[launcher_.machine()] = std::move(timing.mapped());
    }
    if (launcher_.machines() > 1 && report.history.empty()) {
      if (!unpublished_) unpublished_.emplace();
      unpublished_->add(report);
    }
    runner_.hear(std::move(report));
  }

  void sample_cores_regularly() {
    cores_.add(now(), os::core_times());
    after(CoreHistory::kPeriod, [this] { sample_cores_regularly(); });
  }

  CoreUse use_of_cores(Interval timed) {
    if (timed.from == kNever) return {};
    if (!cores_.reaches(timed.to)) cores_.add(now(), os::core_times());
    cores_.forget_before(timed.from - kLongestLag);
    return cores_.during(timed);
  }

  void publish_regularly() {
    publish(now() - loads_published_ > kLoadsPeriod);
    after(kPublishPeriod, [this] { publish_regularly(); });
  }

  void publish(bool with_loads) {
    if (launcher_.machines() == 1 || (!unpublished_ && !with_loads)) return;
    const bool has_news = unpublished_.has_value();
    RankReport report = std::exchange(unpublished_, std::nullopt).value_or(RankReport());
    held_loads_.add(std::exchange(report.loads, {}));
    if (with_loads) {
      report.loads = std::exchange(held_loads_, {});
      loads_published_ = now();
    }
    if (!has_news && report.loads.memory.empty()) return;
    // Machines share no clock, so these go as times since the run began.
    for (auto& [timestep, when] : report.began) when = Time(when - launcher_.run_began());
    launcher_.publish(unechoed_.emplace_back(to_line(report)));
  }

  const BenchConfig& config_;
  launch::Launcher launcher_;
  BenchRunner runner_;
  std::multiset<NodeId> running_;
  std::optional<RankReport> unpublished_;
  std::deque<std::string> unechoed_;  // Published, and not yet heard.
  CoreHistory cores_{os::cores_of_this_thread()};
  Loads held_loads_;
  Time loads_published_ = now();
};

}  // namespace

launch::JobSpec job_of_benchmark(launch::JobSpec job, const BenchConfig& config) {
  const workload::Workload& workload = config.workload;
  job.map = workload.map;
  job.ranks_per_node = workload.ranks_per_node;
  job.settings["forwarding"] = name(workload.forwarding);
  job.settings["ports"] = std::to_string(ports_of(workload.forwarding));
  job.settings["bandwidth"] = config::rate_text(workload.speed.bytes_per_second);
  job.settings["compress"] = workload.compresses ? "auto" : "off";
  job.settings["latency"] = config::time_text(workload.speed.latency);
  job.settings["machine-bandwidth"] =
      config::rate_text(workload.placement.bytes_per_second(workload.speed));
  if (!config.is_attempt && config::given_text(job.settings, "checkpoints") != "disk")
    job.settings["checkpoints"] = workload.checkpoints ? "memory" : "none";
  if (workload.shared_buffers) job.settings["save-shared-results"] = "false";
  if (const double share = config.timeouts.retire_below; share > 0)
    job.settings["retire-below"] = fmt::format("{:.0f}%", 100 * share);
  if (const std::optional<Duration> window = config.timeouts.checkpoint_window)
    job.settings["checkpoint-window"] = config::time_text(*window);
  if (config.script.times_saves()) {
    const std::uint32_t every = workload.checkpoints.value().every;
    job.settings["timestep-window"] = workload.window ? config::time_text(*workload.window) : "off";
    job.settings["save-every"] = every != 0 ? std::to_string(every) : "off";
    if (workload.scale != 1) job.settings["record-size"] = std::to_string(workload.record_bytes);
  }
  job.program.insert(job.program.end(), {std::filesystem::read_symlink("/proc/self/exe"),
                                         kRankCommand, to_line(config.script)});
  // Ranks that drew their inputs from different scripts would take each other's sums for wrong.
  workload::Script shared = config.script;
  shared.keeps_history = false;
  for (workload::WorkloadStep& step : shared.steps) name_by_content(step.data);
  if (shared.checkpoints) name_by_content(shared.checkpoints->data);
  job.terms = fmt::format("{} {}", to_line(shared), job.settings["bandwidth"]);
  for (const workload::ScheduledFault& due : workload.faults) job.terms += due.fault.describe();
  if (config.random_faults) job.terms += std::to_string(config.random_faults->seed);
  return job;
}

Result run_on_processes(const BenchConfig& config, const launch::JobSpec& job,
                        const std::function<void(const MachineShare&)>& ready) {
  RealJob real(config, job);
  ready(real.share());
  Result result = real.run();
  result.is_to_report = real.share().reports;
  return result;
}

}  // namespace gridcast::bench
