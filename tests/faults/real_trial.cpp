#include "real_trial.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "alibis.hpp"

namespace gridcast::faults {
namespace {

using launch::FaultKind;
using namespace std::chrono_literals;

constexpr Duration kPatience = 90s;
// A pause that is no longer is no reason to drop a link.
constexpr Duration kShortPause = 1s;
// The suspicion timeout, which a cut beside the death may cost, and as much again.
constexpr Duration kTakeover = 6s;

std::map<std::string, std::string> settings_of(const RealTrial& trial) {
  std::map<std::string, std::string> settings = trial.settings;
  if (trial.judges_links) settings.emplace("log", "info");
  return settings;
}

Map map_of(const RealTrial& trial) {
  Map map(trial.shape);
  map.set_holders(trial.spares);
  return map;
}

class Referee final : public launch::LauncherObserver {
 public:
  explicit Referee(const RealTrial& trial)
      : trial_(trial),
        ranks_(RankTable(map_of(trial), trial.ranks_per_node).size()),
        stop_file_(std::filesystem::temp_directory_path() /
                   fmt::format("gridcast-stop-{}", getpid())),
        faults_(Map(trial.shape), trial.mix, trial.faults),
        alibis_(Map(trial.shape)),
        launcher_({.map = map_of(trial),
                   .ranks_per_node = trial.ranks_per_node,
                   .program = command(),
                   .settings = settings_of(trial)},
                  *this) {
    if (!trial.history.empty()) history_.open(trial.history);
  }

  Verdict run() {
    watch_for_hang();
    launcher_.run();
    if (!std::filesystem::remove(stop_file_)) {
      verdict_.complaints.emplace_back("the job did not come through all its faults");
    }
    verdict_.add(checker_);
    std::ranges::copy(alibis_.complaints(), std::back_inserter(verdict_.complaints));
    return verdict_;
  }

  void wrote(const launch::ProcessInfo& process, launch::OutputStream stream,
             std::string_view line) override {
    if (stream == launch::OutputStream::error) {
      if (trial_.judges_links && !is_ending_ && alibis_.read(process.node, line))
        ++verdict_.tally["links.found_at_fault"];
      return record(fmt::format("# {}: {}", process.rank, line));
    }
    record(line);
    last_lines_[process.rank] = line;
    progressed_ = progressed_ || line.starts_with("returned");
    if (!line.starts_with("opened") || line.find(" comm=world ") == std::string_view::npos) return;
    if (!dead_.contains(process.node)) admitted_.insert(process.number);
    if (process.node != RankTable(map_of(trial_), trial_.ranks_per_node).home(process.rank))
      ++verdict_.tally["ranks.taken_over"];
    if (admitted_.size() == ranks_ && !std::exchange(striking_, true)) strike_next();
    stop_if_whole();
  }

  void ended(const launch::ProcessInfo& process, const launch::Exit& exit) override {
    admitted_.erase(process.number);
    if (exit.expected || (exit.code == 0 && exit.signal == 0)) return;
    verdict_.complaints.push_back(fmt::format("rank {} ended by itself, with code {} and signal {}",
                                              process.rank, exit.code, exit.signal));
    stop_if_whole();
  }

 private:
  std::vector<std::string> command() const {
    std::vector<std::string> words = trial_.wrapper;
    words.insert(words.end(), {GRIDCAST_RANDOM_CLIENT, std::to_string(trial_.mix.seed),
                               std::to_string(trial_.most_bytes), stop_file_});
    if (trial_.exchanges) words.emplace_back("exchanges");
    if (trial_.batches) words.emplace_back("batches");
    if (trial_.messages) words.emplace_back("messages");
    return words;
  }

  void record(std::string_view line) {
    if (history_.is_open()) history_ << line << '\n';
    if (!line.starts_with('#')) checker_.read(line);
  }

  void strike_next() {
    const std::optional<launch::TimedFault> next = faults_.next();
    if (!next) {
      // The last victims' lines may still be on their way.
      return launcher_.after(1s, [this] {
        faults_over_ = true;
        stop_if_whole();
      });
    }
    planned_ += next->after;
    launcher_.after(next->after, [this, fault = next->fault] { strike(fault); });
  }

  void strike(const launch::Fault& fault, Duration waited = {}) {
    if (fault.kind == FaultKind::restart && is_takeover_due()) {
      if (waited < kTakeover)
        return launcher_.after(50ms, [this, fault, waited] { strike(fault, waited + 50ms); });
      verdict_.complaints.emplace_back("an idle spare did not take a dead node's ranks in time");
    }
    if (fault.kind == FaultKind::kill) last_kill_ = planned_;
    if (fault.kind == FaultKind::pause)
      pauses_end_ = std::max(pauses_end_, planned_ + fault.duration);
    account_for(fault);
    launcher_.strike(fault);
    strike_next();
  }

  void account_for(const launch::Fault& fault) {
    record("# " + fault.describe());
    for (const Link& link : fault.links) alibis_.trouble(link);
    if (fault.kind != FaultKind::pause || fault.duration > kShortPause) {
      for (const NodeId node : fault.nodes) alibis_.take_away(node);
    }
    std::string_view kind = launch::kFaultKindNames.at(static_cast<std::size_t>(fault.kind));
    if (fault.kind == FaultKind::kill || fault.kind == FaultKind::restart) {
      const NodeId node = fault.nodes.front();
      const auto first = static_cast<Rank>(index(node) * trial_.ranks_per_node);
      if (dead_.erase(node) == 0) {
        record(fmt::format("struck {}={}-{} by=death",
                           trial_.spares.has_spares() ? "processes" : "ranks", first,
                           first + trial_.ranks_per_node - 1));
      } else {
        kind = "restart_of_the_dead";
      }
      if (fault.kind == FaultKind::kill) dead_.insert(node);
    }
    ++verdict_.tally[fmt::format("faults.{}", kind)];
  }

  // A node that is back before a spare has its ranks keeps them. So until there has been a
  // takeover, a dead holder's restart waits for one, unless a pause or another death holds that up.
  bool is_takeover_due() const {
    return trial_.spares.has_spares() && !verdict_.tally.contains("ranks.taken_over") &&
           dead_.size() == 1 && std::ranges::count(trial_.spares.spares(), *dead_.begin()) == 0 &&
           last_kill_ > pauses_end_;
  }

  // A rank that has ended by itself may never be back, and the others would go on for ever.
  void stop_if_whole() {
    const bool is_settled = admitted_.size() == ranks_ || !verdict_.complaints.empty();
    if (!faults_over_ || !is_settled) return;
    is_ending_ = true;
    std::ofstream(stop_file_).put('\n');
  }

  void watch_for_hang() {
    launcher_.after(kPatience, [this] {
      if (std::exchange(progressed_, false)) return watch_for_hang();
      verdict_.complaints.emplace_back("no call returned for a minute and a half");
      for (const auto& [rank, line] : last_lines_) verdict_.complaints.push_back("last: " + line);
      launcher_.stop();
    });
  }

  const RealTrial& trial_;
  std::size_t ranks_;
  std::filesystem::path stop_file_;
  launch::RandomFaults faults_;
  Alibis alibis_;
  launch::Launcher launcher_;
  history::Checker checker_;
  std::ofstream history_;
  Verdict verdict_;
  std::map<Rank, std::string> last_lines_;
  std::set<ProcessNumber> admitted_;
  std::set<NodeId> dead_;
  // By the plan of faults, from its start.
  Duration planned_{};
  Duration last_kill_{};
  Duration pauses_end_{};
  bool striking_ = false;
  bool faults_over_ = false;
  bool is_ending_ = false;
  bool progressed_ = false;
};

}  // namespace

Verdict run(const RealTrial& trial) { return Referee(trial).run(); }

}  // namespace gridcast::faults
