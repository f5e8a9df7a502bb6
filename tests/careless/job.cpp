// careless-job [--no-faults] SEED PROGRAM...: runs one job of careless ranks under faults, and
// judges it.
//
// It prints all that happens, and last its verdict as a line of JSON. A rank's line that starts
// with WRONG is a complaint. The first word of any other is counted, and one that starts with
// "quits" excuses that process's exit code. Whatever the ranks do, the job must end.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <set>

#include "config/quantities.hpp"
#include "harsh_faults.hpp"
#include "launch/launcher.hpp"

namespace gridcast::careless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestSilence = 40s;
constexpr Duration kLongestJob = 300s;

launch::JobSpec draw_job(sim::Random& random, std::vector<std::string> program) {
  Shape shape = random.pick(std::array<Shape, 6>{{{1, 2}, {1, 3}, {2, 2}, {2, 3}, {2, 3}, {3, 3}}});
  shape.wrap = random.percent(50);
  launch::JobSpec job{.map = Map(shape),
                      .ranks_per_node = shape.size() < 9 && random.percent(30) ? 2 : 1,
                      .program = std::move(program),
                      .settings = {{"bandwidth", "400Mbit/s"},
                                   {"heartbeat", "50ms"},
                                   {"suspicion-timeout", config::time_text(kSuspicionTimeout)},
                                   {"isolation-timeout", config::time_text(kIsolationTimeout)},
                                   {"start-timeout", "12s"}},
                      .restarts = random.between(0, 1)};
  if (random.percent(25)) job.settings["transport"] = "tcp";
  if (random.percent(25)) job.settings["emulate"] = "false";
  return job;
}

class Referee final : public launch::LauncherObserver {
 public:
  Referee(const launch::JobSpec& job, std::vector<launch::TimedFault> faults)
      : ranks_(job.map.shape().size() * job.ranks_per_node),
        faults_(std::move(faults)),
        launcher_(job, *this) {}

  bool run() {
    watch_for_silence();
    launcher_.after(kLongestJob, [this] { give_up("the job goes on for ever"); });
    launcher_.run();
    if (joined_.size() < ranks_) complaints_.emplace_back("the job never started");
    const nlohmann::json verdict = {{"complaints", complaints_}, {"tally", tally_}};
    fmt::print("{}\n", verdict.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    return complaints_.empty();
  }

  void wrote(const launch::ProcessInfo& process, launch::OutputStream stream,
             std::string_view line) override {
    const std::string labelled = fmt::format("rank {}: {}", process.rank, line);
    log(labelled);
    if (stream == launch::OutputStream::error) {
      for (const char* sign : {"Sanitizer:", "runtime error:", "bug at", "Exception in thread"}) {
        if (line.find(sign) != std::string_view::npos) complaints_.push_back(labelled);
      }
      return;
    }
    heard_ = true;
    if (line.starts_with("WRONG")) return complaints_.push_back(labelled);
    ++tally_[std::string(line.substr(0, line.find(' ')))];
    if (line.starts_with("quits")) quitters_.insert(process.pid);
    if (line.starts_with("joins") && joined_.insert(process.rank).second &&
        joined_.size() == ranks_) {
      for (const auto& [after, fault] : faults_) {
        launcher_.after(after, [this, fault = fault] { launcher_.strike(fault); });
      }
    }
  }

  void striking(const launch::Fault& fault) override {
    log(fault.describe());
    ++tally_[fmt::format("faults.{}", launch::kFaultKindNames.at(static_cast<int>(fault.kind)))];
  }

  // The library ends a node's other ranks with SIGKILL. Python passes SIGINT on as it ends.
  void ended(const launch::ProcessInfo& process, const launch::Exit& exit) override {
    const std::string line = fmt::format("rank {} ended with code {} and signal {}", process.rank,
                                         exit.code, exit.signal);
    log(line);
    const bool quit =
        quitters_.contains(process.pid) && (exit.signal == 0 || exit.signal == SIGINT);
    if (exit.expected || quit || exit.signal == SIGKILL || exit.code + exit.signal == 0) return;
    complaints_.push_back(line);
  }

 private:
  void log(std::string_view line) const {
    const std::chrono::duration<double> time = std::chrono::steady_clock::now() - began_;
    fmt::print("{:7.3f} {}\n", time.count(), line);
    std::fflush(stdout);
  }

  void watch_for_silence() {
    launcher_.after(kLongestSilence, [this] {
      std::exchange(heard_, false) ? watch_for_silence() : give_up("the job hangs");
    });
  }

  void give_up(std::string complaint) {
    complaints_.push_back(std::move(complaint));
    launcher_.stop();
  }

  std::size_t ranks_;
  std::vector<launch::TimedFault> faults_;
  launch::Launcher launcher_;
  Time began_ = std::chrono::steady_clock::now();
  std::set<Rank> joined_;
  std::set<int> quitters_;
  bool heard_ = false;
  std::vector<std::string> complaints_;
  std::map<std::string, std::size_t> tally_;
};

}  // namespace
}  // namespace gridcast::careless

int main(int count, char** arguments) {
  using namespace gridcast;
  const bool strikes = count < 2 || arguments[1] != std::string_view("--no-faults");
  if (!strikes) --count, ++arguments;
  if (count < 3) {
    std::fputs("usage: careless-job [--no-faults] SEED PROGRAM...\n", stderr);
    return 2;
  }
  std::vector<std::string> program(arguments + 2, arguments + count);
  program.emplace_back(arguments[1]);
  sim::Random random(std::stoull(arguments[1]));
  const launch::JobSpec job = careless::draw_job(random, std::move(program));
  fmt::print("{}, {} ranks a node, {} restarts, {}\n", job.map.shape().describe(),
             job.ranks_per_node, job.restarts, job.settings);
  std::vector<launch::TimedFault> faults;
  if (strikes) faults = careless::draw_faults(job.map.shape(), random);
  return careless::Referee(job, std::move(faults)).run() ? 0 : 1;
}
