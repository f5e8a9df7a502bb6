#include "bench/conductor.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <ostream>

#include "bench/diary.hpp"
#include "bench/inquiry.hpp"

namespace gridcast::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWatchPeriod = 250ms;
constexpr std::size_t kMostMessages = 10;

// Generous, since a false alarm is worse than a late one.
Duration patience_for(const Production& production) {
  const Workload& workload = production.workload;
  constexpr Duration kSlack = 30s;
  constexpr double kSlowestHost = 100e6;  // Bytes a second, for all ranks together.
  const int slowdown = production.algorithms.empty() ? 10 : 100;
  Duration longest_call{};
  for (const Step& step : workload.steps) {
    const std::size_t bytes = footprint(step, 1).each_rank;
    const Duration ideal =
        workload.speed.transmission(bytes) + workload.speed.latency * workload.map.shape().size();
    const std::chrono::duration<double> copying(static_cast<double>(bytes * workload.processes()) /
                                                kSlowestHost / slowdown);
    longest_call = std::max(
        longest_call, step.time + slowdown * ideal + std::chrono::duration_cast<Duration>(copying));
  }
  Duration longest_fault{};
  for (const ScheduledFault& scheduled : workload.faults) {
    longest_fault = std::max(longest_fault, scheduled.after + scheduled.fault.duration);
  }
  return kSlack + 5 * production.timeouts.suspicion + longest_call + longest_fault;
}

void note_substitutes(const Production& production, Result& result) {
  std::set<std::string> notices;
  for (const TimestepResult& timestep : result.timesteps) {
    for (std::size_t at = 0; at < timestep.steps.size(); ++at) {
      const Collective collective = production.script.steps[at].collective();
      const auto asked = production.algorithms.find(collective);
      const std::string& used = timestep.steps[at].algorithm;
      if (asked == production.algorithms.end() || asked->second == used || used == "none") continue;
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

Conductor::Conductor(const Production& production, Controls& controls, std::size_t machine)
    : production_(production),
      controls_(controls),
      chronicle_(production.timeouts),
      ledger_(production.workload, production.script, machine, chronicle_,
              std::cref(production.progress)),
      patience_(production.patience.value_or(patience_for(production))),
      last_sign_of_life_(controls.now() + production.timeouts.start) {
  for (const ScheduledFault& scheduled : production.workload.faults) unstruck_.insert(&scheduled);
  controls_.after(kWatchPeriod, [this] { watch(); });
}

void Conductor::hear(Report report) {
  const Time now = controls_.now();
  if (!report.history.empty()) return record(report.history);
  if (!report.problems.empty() && rest_.problems.empty()) {
    controls_.after(1s, [this] { controls_.stop(); });
  }
  if (report.notices.empty() && report.killed.empty()) last_sign_of_life_ = now;
  for (const auto& [timestep, when] : std::exchange(report.began, {})) begin(timestep, when);
  if (!report.killed.empty()) striking({.nodes = std::exchange(report.killed, {})});
  for (auto& [number, tally] : std::exchange(report.parts, {})) {
    ledger_.add(number, std::move(tally), now);
  }
  rest_.add(std::move(report));
}

void Conductor::begin(std::uint32_t timestep, Time when) {
  if (!begun_.insert(timestep).second) return;
  if (timestep == 0 && production_.random_faults) {
    controls_.strike_at_random(*production_.random_faults, production_.random_fault_count);
  }
  // Faults that are due at the same moment strike in the file's order.
  std::map<Duration, std::vector<const ScheduledFault*>> due;
  for (const ScheduledFault& scheduled : production_.workload.faults) {
    if (scheduled.timestep == timestep) due[scheduled.after].push_back(&scheduled);
  }
  for (auto& [after, faults] : due) {
    const Duration wait = std::max(Duration(), when + after - controls_.now());
    controls_.after(wait, [this, faults = std::move(faults)] {
      if (ledger_.reached_the_end()) return;
      for (const ScheduledFault* scheduled : faults) {
        being_struck_ = scheduled;
        controls_.strike(scheduled->fault);
        being_struck_ = nullptr;
        unstruck_.erase(scheduled);
      }
    });
  }
}

void Conductor::striking(const launch::Fault& fault) {
  Strike strike{fault, production_.script.timestep(ledger_.parts_closed()), {}, controls_.now()};
  if (being_struck_ != nullptr) {
    strike.timestep = being_struck_->timestep;
    strike.after = being_struck_->after;
  }
  production_.on_strike(strike);
  if (fault.kind != launch::FaultKind::pause || fault.duration >= production_.timeouts.suspicion) {
    const std::vector<NodeId> here = controls_.running_nodes();
    for (const NodeId node : fault.nodes) {
      if (std::ranges::count(here, node) == 0) continue;
      record(struck_line(node, production_.workload.ranks_per_node));
    }
  }
  chronicle_.struck(std::move(strike));
}

void Conductor::record(const std::string& lines) const {
  if (production_.history != nullptr) *production_.history << lines << std::flush;
}

void Conductor::watch() {
  if (ledger_.reached_the_end()) {
    wind_down();
  } else if (controls_.now() - last_sign_of_life_ > patience_) {
    give_up(fmt::format(
        "a hang: no collective has succeeded for {:.0f} s, in timestep {}. Is a majority left?",
        seconds(patience_), production_.script.timestep(ledger_.parts_closed())));
  }
  controls_.after(kWatchPeriod, [this] { watch(); });
}

// Nodes outside the last map may be cut off, or waiting to join a job that has ended.
void Conductor::wind_down() {
  const Duration quiet = controls_.now() - last_sign_of_life_;
  const std::vector<NodeId> running = controls_.running_nodes();
  const auto member =
      std::ranges::find_if(running, [&](NodeId node) { return ledger_.map().live(node); });
  if (member == running.end()) {
    if (!running.empty() && quiet > (ledger_.complete() ? 1s : 20s)) controls_.stop();
  } else if (quiet > patience_ + production_.timeouts.start) {
    give_up(fmt::format("a hang: {} has not left after the last timestep",
                        ledger_.map().shape().describe(*member)));
  }
}

void Conductor::give_up(std::string problem) {
  if (rest_.problems.empty()) rest_.problems.push_back(std::move(problem));
  controls_.stop();
}

Result Conductor::conclude(Venue venue) {
  Result result = ledger_.conclude();
  result.venue = std::move(venue);
  chronicle_.conclude(result);
  result.venue.emulated = production_.emulated;
  result.venue.algorithms = production_.algorithms;
  result.loads = std::move(rest_.loads);
  result.problems = std::move(rest_.problems);
  result.notices = std::move(rest_.notices);
  if (!ledger_.reached_the_end() && result.problems.empty()) {
    result.problems.push_back(fmt::format("the job ended after {} of {} timesteps",
                                          result.timesteps.size(), production_.script.timesteps));
  }
  for (const ScheduledFault* scheduled : unstruck_) {
    result.notices.push_back(
        fmt::format("the job ended before a fault was due: {}", scheduled->fault.describe()));
  }
  result.slow_timesteps = explain(production_.workload, result);
  note_substitutes(production_, result);
  abridge(result.problems);
  abridge(result.notices);
  return result;
}

}  // namespace gridcast::bench
