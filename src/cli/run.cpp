#include <fmt/format.h>

#include <cstring>

#include "bench/workload.hpp"
#include "cli/commands.hpp"
#include "cli/job_options.hpp"
#include "launch/event_log.hpp"
#include "observe/story.hpp"
#include "runtime/quantities.hpp"
#include "runtime/settings.hpp"

namespace gridcast::cli {
namespace {

struct RunOptions {
  launch::Job job;
  RandomFaultOptions random;
  std::filesystem::path faults;
  std::filesystem::path event_log;
  bool unlabelled = false;
  bool fail_fast = false;
};

class Run : public launch::Observer {
 public:
  explicit Run(const RunOptions& options)
      : options_(options), log_(options.event_log), launcher_(options.job, *this) {}

  int run() {
    if (!options_.faults.empty()) {
      for (const auto& due : bench::read_fault_file(options_.faults, options_.job.map)) {
        launch::require_possible(due.fault.kind, emulated());
        launcher_.after(due.after, [this, fault = due.fault] { launcher_.strike(fault); });
      }
    }
    if (options_.random.wanted)
      launcher_.strike_at_random(options_.random.mix_for(emulated()), options_.random.count);
    return conclude(launcher_.run());
  }

  void started(const launch::Process& process) override {
    if (!began_) began_ = std::chrono::steady_clock::now();
    log_.started(process);
  }

  void wrote(const launch::Process& process, launch::Stream stream,
             std::string_view line) override {
    std::FILE* out = stream == launch::Stream::out ? stdout : stderr;
    const std::string label = options_.unlabelled ? "" : fmt::format("[{}] ", process.rank);
    fmt::print(out, "{}{}\n", label, line);
    std::fflush(out);
  }

  void ended(const launch::Process& process, const launch::Exit& exit) override {
    log_.ended(process, exit);
    const int code = exit.signal == 0 ? exit.code : kBySignal + exit.signal;
    if (code == 0) succeeded_ = true;
    if (code == 0 || exit.expected) return;
    const std::string how = exit.signal == 0 ? fmt::format("exited with code {}", code)
                                             : fmt::format("was ended by SIG{}", signal_name(exit));
    const std::string story = fmt::format("rank {} on {} {}", process.rank,
                                          options_.job.map.shape().describe(process.node), how);
    launcher_.publish(fmt::format("{} {}", exit.restarting ? -code : code, story));
    if (exit.restarting) return say(story + ", and is being restarted");
    if (options_.fail_fast) launcher_.stop();
  }

  void striking(const launch::Fault& fault) override {
    log_.striking(fault);
    if (launcher_.reports()) say(fault.describe());
  }

  void idle() override {
    if (succeeded_) launcher_.publish("0");
  }

  // Each line is an exit code, and for a failure its story. The code is negated if the node is
  // being restarted, which is no failure of the job unless it can never be admitted again.
  void heard(std::size_t machine, std::string_view line) override {
    const int code = std::stoi(std::string(line));
    any_succeeded_ = any_succeeded_ || code == 0;
    if (code == 0) return;
    const std::string story(line.substr(line.find(' ') + 1));
    if (!first_death_) first_death_ = {std::abs(code), story};
    if (code < 0) return;
    if (failures_++ == 0) first_failure_ = {code, story};
    if (machine == launcher_.machine() && failures_ <= kFailuresTold) say(story);
  }

 private:
  bool emulated() const {
    const launch::Job& job = options_.job;
    const auto asked = job.settings.find("emulate");
    if (asked != job.settings.end()) return runtime::parse_switch(asked->second);
    return job.cluster.wiring.empty() && runtime::read_settings(job.settings).emulate;
  }

  static constexpr std::size_t kFailuresTold = 10;

  static std::string signal_name(const launch::Exit& exit) {
    const char* name = ::sigabbrev_np(exit.signal);
    return name == nullptr ? std::to_string(exit.signal) : name;
  }

  void say(const std::string& news) const {
    const Time now = std::chrono::steady_clock::now();
    const std::chrono::duration<double> elapsed = now - began_.value_or(now);
    fmt::print(stderr, "gridcast: {:.2f} s: {}\n", elapsed.count(), news);
  }

  // Temporary state folders are about to go, and the flight recordings with them.
  void begin_story() const {
    const auto lines =
        observe::tell_story(observe::load_recordings({&launcher_.state(), 1}).readable);
    for (std::size_t line = 0; line < std::min(lines.size(), kFailuresTold); ++line) {
      fmt::print(stderr, "gridcast: {}\n", lines[line]);
    }
    if (lines.size() > kFailuresTold) {
      fmt::print(stderr, "gridcast: for the whole story, use --state and then `gridcast story`\n");
    }
  }

  int conclude(const launch::Ending& ending) const {
    if (ending.signal != 0) return kBySignal + ending.signal;
    const auto fail = [this](int code, const std::string& reason) {
      if (launcher_.reports()) fmt::print(stderr, "gridcast: {}\n", reason);
      return code;
    };
    const int code = ending.trouble().empty() ? 0 : fail(1, ending.trouble());
    if (!ending.stranded.empty() && first_death_) {
      return fail(first_death_->first, "first, " + first_death_->second);
    }
    if (failures_ > 0) {
      if (options_.job.state.empty() && launcher_.reports()) begin_story();
      return fail(first_failure_.first,
                  fmt::format("{} rank{} failed; first, {}", failures_, failures_ > 1 ? "s" : "",
                              first_failure_.second));
    }
    return code != 0 || any_succeeded_ ? code : fail(1, "faults left no rank to finish");
  }

  const RunOptions& options_;
  launch::EventLog log_;
  launch::Launcher launcher_;
  std::optional<Time> began_;
  bool succeeded_ = false;  // On this machine.
  bool any_succeeded_ = false;
  std::size_t failures_ = 0;
  std::pair<int, std::string> first_failure_;
  std::optional<std::pair<int, std::string>> first_death_;  // Even if it was restarted.
};

}  // namespace

Action define_run(CLI::App& command) {
  const auto options = std::make_shared<RunOptions>();
  command.add_option("program", options->job.program, "With its arguments, after --.")->required();
  command.positionals_at_end();
  command.add_flag("--no-labels", options->unlabelled, "Do not put [RANK] before each line.");
  command.add_flag("--fail-fast", options->fail_fast, "End the job once any rank fails.");
  add_grid_options(command, options->job);
  add_job_options(command, options->job);
  command.add_option("--faults", options->faults, "A TOML file of [[fault]] tables.")
      ->group("Faults");
  add_random_fault_options(command, options->random);
  command
      .add_option("--event-log", options->event_log, "Write faults, starts and ends as JSON lines.")
      ->group("Faults");
  return [options] {
    const runtime::Settings settings = runtime::read_settings(options->job.settings);
    options->job.map = settings.first_map();
    options->job.ranks_per_node = static_cast<int>(settings.ranks_per_node);
    return Run(*options).run();
  };
}

}  // namespace gridcast::cli
