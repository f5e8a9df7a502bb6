#include "check/check_run.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "base/printable.hpp"
#include "check/probe.hpp"
#include "config/quantities.hpp"
#include "launch/launcher.hpp"
#include "launch/layout.hpp"
#include "os/cores.hpp"

namespace gridcast::check {
namespace {

// Beyond a phase's own time, for a machine that is slow to start a thousand processes.
constexpr Duration kPatience = std::chrono::seconds(20);

// A launcher publishes one of these when all its probes have finished a phase, or one has failed.
struct Progress {
  std::size_t phases = 0;
  std::vector<NodeMeasurement> nodes;
  std::string trouble;
  auto fields() { return std::tie(phases, nodes, trouble); }
};

launch::JobSpec with_probes(launch::JobSpec job, Duration load_time) {
  job.ranks_per_node = 1;
  job.settings["ranks-per-node"] = "1";
  job.settings["transport"] = "tcp";
  // These are compared instead of the probes' arguments, which differ from machine to machine.
  job.terms = fmt::format("check {}", config::time_text(load_time));
  const launch::JobLayout layout(job);
  const auto host = [](const launch::Machine& machine) { return machine.address.host; };
  const auto first = std::ranges::find(layout.machines, host(layout.machines[layout.self]), host);
  const auto tasks = std::ranges::count(layout.machines, host(*first), host);
  job.program.insert(
      job.program.end(),
      {std::filesystem::read_symlink("/proc/self/exe"), kProbeCommand,
       std::to_string(first - layout.machines.begin()), std::to_string(tasks * layout.ranks.size()),
       std::to_string(os::available_cores()), config::time_text(load_time)});
  return job;
}

class Surveyor final : public launch::LauncherObserver {
 public:
  Surveyor(launch::JobSpec job, Duration load_time)
      : load_time_(load_time),
        found_{.map = job.map},
        launcher_(with_probes(std::move(job), load_time), *this),
        finished_(launcher_.machines()) {
    for (std::size_t machine = 0; machine < launcher_.machines(); ++machine) {
      found_.machine_names.push_back(launcher_.machine_name(machine));
    }
  }

  CheckRun run() {
    launcher_.after({}, [this] { begin_phase(); });
    const launch::Ending ending = launcher_.run();
    if (!ending.trouble().empty()) found_.troubles.push_back(ending.trouble());
    if (found_.troubles.empty() && found_.nodes.size() < found_.map.live_count()) {
      found_.troubles.emplace_back("another machine stopped the check");
    }
    return {std::move(found_), ending.signal, launcher_.reports(), launcher_.placement()};
  }

  // New probes cannot catch up, since the others have gone through their phases.
  void beginning(bool job_is_new) override {
    if (job_is_new) return;
    give_up(fmt::format("{} was started again during the check. Run it afresh on every machine",
                        launcher_.machine_name(launcher_.machine())));
  }

  void started(const launch::ProcessInfo& process) override { probes_.insert(process.pid); }

  void wrote(const launch::ProcessInfo& process, launch::OutputStream stream,
             std::string_view line) override {
    if (stream == launch::OutputStream::error) {
      last_words_[process.node] = line.substr(line.starts_with("gridcast: ") ? 10 : 0);
      return;
    }
    if (auto node = base::from_printable<NodeMeasurement>(line)) own_.push_back(std::move(*node));
    ++probes_done_;
    publish_if_done();
  }

  void ended(const launch::ProcessInfo& process, const launch::Exit& exit) override {
    probes_.erase(process.pid);
    if (exit.expected || (exit.code == 0 && exit.signal == 0)) return;
    const std::string& why = last_words_[process.node];
    give_up(fmt::format("{} on {} failed: {}", found_.map.shape().describe(process.node),
                        launcher_.machine_name(launcher_.machine()),
                        why.empty() ? "its process was killed" : why));
  }

  void heard(std::size_t machine, std::string_view line) override {
    Progress progress = base::from_printable<Progress>(line).value_or(Progress{
        .trouble = launcher_.machine_name(machine) + " is running something else than this check"});
    if (!progress.trouble.empty()) {
      if (std::ranges::count(found_.troubles, progress.trouble) == 0) {
        found_.troubles.push_back(progress.trouble);
      }
      return launcher_.stop();
    }
    for (NodeMeasurement& node : progress.nodes) found_.nodes[node.node] = std::move(node);
    finished_[machine] = progress.phases;
    if (std::ranges::min(finished_) <= phase_ || ++phase_ == kPhases) return;
    for (const int probe : probes_) ::kill(probe, SIGUSR1);
    begin_phase();
  }

 private:
  void begin_phase() {
    launcher_.after(kPatience + 3 * load_time_, [this, phase = phase_] {
      if (phase_ != phase || !found_.troubles.empty()) return;
      std::vector<std::string> late;
      for (std::size_t machine = 0; machine < finished_.size(); ++machine) {
        if (finished_[machine] <= phase) late.push_back(launcher_.machine_name(machine));
      }
      give_up(fmt::format("these machines stopped answering: {}", fmt::join(late, ", ")));
    });
    // A machine whose nodes are all dead has no probe to wait for.
    if (launcher_.nodes().empty()) publish_if_done();
  }

  void publish_if_done() {
    if (probes_done_ < launcher_.nodes().size()) return;
    probes_done_ = 0;
    launcher_.publish(base::to_printable(Progress{phase_ + 1, own_}));
  }

  void give_up(std::string why) {
    launcher_.publish(base::to_printable(Progress{.trouble = std::move(why)}));
  }

  Duration load_time_;
  Measurements found_;
  launch::Launcher launcher_;
  std::vector<std::size_t> finished_;  // Phases, by machine.
  std::size_t phase_ = 0;
  std::set<int> probes_;  // This machine's, by process id.
  std::size_t probes_done_ = 0;
  std::vector<NodeMeasurement> own_;
  std::map<NodeId, std::string> last_words_;
};

}  // namespace

CheckRun take_survey(launch::JobSpec job, Duration load_time) {
  return Surveyor(std::move(job), load_time).run();
}

}  // namespace gridcast::check
