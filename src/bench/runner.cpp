#include "bench/runner.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <ostream>
#include <ranges>

#include "bench/rank/history_writer.hpp"
#include "bench/results/slow_timestep_analysis.hpp"
#include "bench/results/takeovers.hpp"

namespace gridcast::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWatchPeriod = 250ms;
constexpr Duration kShortestPause = 1s;
constexpr std::size_t kMostMessages = 10;

// Generous, since a false alarm is worse than a late one.
Duration patience_for(const BenchConfig& config) {
  const workload::Workload& workload = config.workload;
  constexpr Duration kSlack = 30s;
  constexpr double kSlowestHost = 100e6;  // Bytes a second, for all ranks together.
  const int slowdown = config.algorithms.empty() ? 10 : 100;
  Duration longest_call{};
  for (const workload::WorkloadStep& step : workload.steps) {
    const std::size_t bytes = workload::footprint(step, 1).each_rank;
    const Duration ideal =
        workload.speed.transmission(bytes) + workload.speed.latency * workload.map.shape().size();
    const std::chrono::duration<double> copying(static_cast<double>(bytes * workload.processes()) /
                                                kSlowestHost / slowdown);
    longest_call = std::max(
        longest_call, step.time + slowdown * ideal + std::chrono::duration_cast<Duration>(copying));
  }
  const std::size_t state = workload.checkpoints.value_or(workload::Checkpoints()).bytes;
  const Duration longest_save = 3 * slowdown * workload.speed.transmission(state);
  Duration longest_fault{};
  for (const workload::ScheduledFault& scheduled : workload.faults) {
    longest_fault = std::max(longest_fault, scheduled.after + scheduled.fault.duration);
  }
  return kSlack + 5 * config.timeouts.suspicion + longest_call + longest_save + longest_fault;
}

void note_substitutes(const BenchConfig& config, Result& result) {
  std::set<std::string> notices;
  for (const TimestepResult& timestep : result.timesteps) {
    for (std::size_t at = 0; at < timestep.steps.size(); ++at) {
      const Collective collective = config.script.steps[at].collective();
      const auto asked = config.algorithms.find(collective);
      const std::string& used = timestep.steps[at].algorithm;
      if (asked == config.algorithms.end() || asked->second == used || used == "none") continue;
      notices.insert(
          fmt::format("{} ran as {} where {} could not", name(collective), used, asked->second));
    }
  }
  result.notices.insert(result.notices.end(), notices.begin(), notices.end());
}

void abridge(std::vector<std::string>& messages) {
  if (messages.size() <= kMostMessages) return;
  const std::size_t more = messages.size() - kMostMessages;
  messages.resize(kMostMessages);
  messages.push_back(fmt::format("and {} more", more));
}

}  // namespace

RankReport conflicts_in(const engine::Status& spare) {
  RankReport report;
  for (const engine::Status::Neighbour& link : spare.neighbours)
    report.loads.conflicts_of_spares[spare.node] += link.sent.conflicts;
  return report;
}

BenchRunner::BenchRunner(const BenchConfig& config, JobControls& controls, std::size_t machine)
    : config_(config),
      controls_(controls),
      timeline_(config.timeouts),
      results_(config.workload, config.script, machine, timeline_, std::cref(config.progress)),
      patience_(config.patience.value_or(patience_for(config))),
      last_sign_of_life_(controls.now() + config.timeouts.start),
      watched_at_(controls.now()) {
  for (const workload::ScheduledFault& scheduled : config.workload.faults)
    unstruck_.insert(&scheduled);
  controls_.after(kWatchPeriod, [this] { watch(); });
}

void BenchRunner::hear(RankReport report) {
  const Time now = controls_.now();
  if (!report.history.empty()) return record(report.history);
  judge(report);
  if (!report.problems.empty() && rest_.problems.empty()) {
    controls_.after(1s, [this] { controls_.stop(); });
  }
  if (report.notices.empty() && report.killed.empty()) last_sign_of_life_ = now;
  for (const auto& [timestep, when] : std::exchange(report.began, {})) begin(timestep, when);
  if (!report.killed.empty()) striking({.nodes = std::exchange(report.killed, {})});
  for (const auto& [node, after] : std::exchange(report.moved, {}))
    timeline_.moved(node, after, now);
  results_.resume_at(report.resumed_at);
  for (auto& [number, totals] : std::exchange(report.parts, {})) {
    results_.add(number, std::move(totals), now);
  }
  rest_.add(std::move(report));
  ask_spares();
}

// Between two parts, when the clock is stopped.
void BenchRunner::ask_spares() {
  const std::pair now(results_.parts_closed(), controls_.now());
  if (now.first == asked_spares_.first || now.second - asked_spares_.second < 1s) return;
  asked_spares_ = now;
  if (config_.emulated) controls_.ask_spares(results_.map().idle_nodes());
}

void BenchRunner::judge(RankReport& report) const {
  const std::vector<NodeId> unjoined = std::exchange(report.unjoined, {});
  if (begun_.empty() || results_.reached_the_end()) return;
  if (std::ranges::none_of(unjoined, [this](NodeId node) { return had_a_way_in(node); })) return;
  for (std::string& why : std::exchange(report.notices, {}))
    report.problems.push_back(std::move(why));
}

// A node gives up after the start timeout, so faults that had ended by then explain nothing.
bool BenchRunner::had_a_way_in(NodeId node) const {
  const Time since = controls_.now() - config_.timeouts.start;
  const auto was_sound = [since](const auto& harmed_until, auto part) {
    const auto found = harmed_until.find(part);
    return found == harmed_until.end() || found->second <= since;
  };
  return was_sound(paused_until_, node) && std::ranges::any_of(kDirections, [&](Direction side) {
           const std::optional<NodeId> neighbour = config_.workload.map.across(node, side);
           if (!neighbour || !results_.map().live(*neighbour)) return false;
           const Link link = std::minmax(node, *neighbour);
           return was_sound(paused_until_, *neighbour) && was_sound(links_harmed_until_, link) &&
                  !unhealed_.contains(link);
         });
}

void BenchRunner::begin(std::uint32_t timestep, Time when) {
  if (!begun_.insert(timestep).second) return;
  if (timestep == 0 && config_.random_faults) {
    controls_.strike_at_random(*config_.random_faults, config_.random_fault_count, when);
  }
  // Faults that are due at the same moment strike in the file's order.
  std::map<Duration, std::vector<const workload::ScheduledFault*>> due;
  for (const workload::ScheduledFault& scheduled : config_.workload.faults) {
    if (scheduled.timestep == timestep) due[scheduled.after].push_back(&scheduled);
  }
  for (auto& [after, faults] : due) {
    const Duration wait = std::max(Duration(), when + after - controls_.now());
    controls_.after(wait, [this, when, faults = std::move(faults)] {
      if (results_.reached_the_end()) return;
      for (const workload::ScheduledFault* scheduled : faults) {
        being_struck_ = scheduled;
        controls_.strike(scheduled->fault, when + scheduled->after);
        being_struck_ = nullptr;
        unstruck_.erase(scheduled);
      }
    });
  }
}

bool BenchRunner::has_restart_due() const {
  return std::ranges::any_of(unstruck_, [&](const workload::ScheduledFault* scheduled) {
    return scheduled->fault.kind == launch::FaultKind::restart &&
           begun_.contains(scheduled->timestep);
  });
}

InjectedFault BenchRunner::injected(const launch::Fault& fault) const {
  InjectedFault strike{
      fault, config_.script.timestep(results_.parts_closed()), {}, controls_.now()};
  if (being_struck_ != nullptr) {
    strike.timestep = being_struck_->timestep;
    strike.after = being_struck_->after;
  }
  return strike;
}

void BenchRunner::note_harm(const launch::Fault& fault) {
  const Time until = controls_.now() + (launch::passes(fault.kind) ? fault.duration : Duration());
  for (const NodeId node : fault.nodes) {
    if (fault.kind == launch::FaultKind::pause)
      paused_until_[node] = std::max(paused_until_[node], until);
  }
  for (const auto& [from, to] : fault.links) {
    const Link link = std::minmax(from, to);
    links_harmed_until_[link] = std::max(links_harmed_until_[link], until);
    if (fault.kind == launch::FaultKind::heal) {
      unhealed_.erase(link);
    } else if (!launch::passes(fault.kind)) {
      unhealed_.insert(link);
    }
  }
}

void BenchRunner::missed(const launch::Fault& fault) {
  note_harm(fault);
  timeline_.struck(injected(fault));
}

void BenchRunner::striking(const launch::Fault& fault) {
  InjectedFault strike = injected(fault);
  config_.on_strike(strike);
  note_harm(fault);
  if (!launch::strikes_links(fault.kind) &&
      (fault.kind != launch::FaultKind::pause || fault.duration >= config_.timeouts.suspicion)) {
    const std::vector<NodeId> here = controls_.running_nodes();
    for (const NodeId node : fault.nodes) {
      if (std::ranges::count(here, node) == 0) continue;
      record(struck_line(node, config_.workload.ranks()));
    }
  }
  timeline_.struck(std::move(strike));
}

void BenchRunner::record(const std::string& lines) const {
  if (config_.history != nullptr) *config_.history << lines << std::flush;
}

void BenchRunner::watch() {
  const Time now = controls_.now();
  // While this process was paused, it could hear no sign of life.
  const Duration pause = now - std::exchange(watched_at_, now) - kWatchPeriod;
  if (pause >= kShortestPause) {
    last_sign_of_life_ = std::max(last_sign_of_life_, std::min(now, last_sign_of_life_ + pause));
  }
  const Duration quiet = now - last_sign_of_life_;
  if (results_.reached_the_end()) {
    wind_down(quiet);
  } else if (quiet > patience_) {
    give_up(fmt::format(
        "a hang: no collective has succeeded for {:.0f} s, in timestep {}. Is a majority left?",
        seconds(patience_), config_.script.timestep(results_.parts_closed())));
  }
  controls_.after(kWatchPeriod, [this] { watch(); });
}

// Nodes outside the last map may be cut off, or waiting to join a job that has ended.
void BenchRunner::wind_down(Duration quiet) {
  const std::vector<NodeId> running = controls_.running_nodes();
  const auto member =
      std::ranges::find_if(running, [&](NodeId node) { return results_.map().live(node); });
  if (member == running.end()) {
    if (!running.empty() && quiet > (results_.complete() ? 1s : 20s)) controls_.stop();
  } else if (quiet > patience_ + config_.timeouts.start) {
    give_up(fmt::format("a hang: {} has not left after the last timestep",
                        results_.map().shape().describe(*member)));
  }
}

void BenchRunner::give_up(std::string problem) {
  if (rest_.problems.empty()) rest_.problems.push_back(std::move(problem));
  controls_.stop();
}

Result BenchRunner::conclude(RunInfo run_info) {
  if (rest_.has_foreign_checkpoint) {
    throw std::invalid_argument(
        "--checkpoint-folder holds a checkpoint of another seed or workload. Give that one, or "
        "another folder");
  }
  Result result = results_.conclude();
  result.run_info = std::move(run_info);
  const auto& checkpoints = config_.workload.checkpoints;
  timeline_.conclude(result, checkpoints && checkpoints->replay);
  result.takeovers = find_takeovers(result, config_.workload);
  result.run_info.emulated = config_.emulated;
  result.run_info.algorithms = config_.algorithms;
  result.loads = std::move(rest_.loads);
  for (const auto& [node, conflicts] : result.loads.conflicts_of_spares) {
    result.counters.link_conflicts += conflicts;
    if (std::ranges::count(config_.algorithms | std::views::values, "naive") == 0)
      result.forbidden_conflicts += conflicts;
  }
  result.problems = std::move(rest_.problems);
  result.notices = std::move(rest_.notices);
  const std::uint32_t first = config_.script.timestep(rest_.resumed_at);
  if (first > 0)
    result.notices.push_back(fmt::format("the job went on from disk, at timestep {}", first));
  if (!results_.reached_the_end() && result.problems.empty()) {
    (config_.is_attempt ? result.notices : result.problems)
        .push_back(fmt::format("the job ended after {} of {} timesteps",
                               first + result.timesteps.size(), config_.script.timesteps));
  }
  for (const workload::ScheduledFault* scheduled : unstruck_) {
    result.notices.push_back(
        fmt::format("the job ended before a fault was due: {}", scheduled->fault.describe()));
  }
  result.slow_timesteps = explain(config_.workload, result);
  note_substitutes(config_, result);
  abridge(result.problems);
  abridge(result.notices);
  return result;
}

}  // namespace gridcast::bench
