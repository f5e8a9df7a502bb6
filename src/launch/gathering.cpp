#include "launch/gathering.hpp"

#include <fmt/format.h>

#include <fstream>

#include "base/checksum.hpp"
#include "config/starters.hpp"
#include "config/variables.hpp"
#include "launch/child.hpp"
#include "os/machine.hpp"

namespace gridcast::launch {
namespace {

// When to say which machines are awaited: after 2 s, and then every 20.
constexpr std::size_t kFirstReminderTick = 40;
constexpr std::size_t kReminderTicks = 400;

// The program counts by its name and its bytes, wherever it lies.
std::uint64_t digest_less_folder(std::vector<std::string> command) {
  std::ifstream in(find_program(command.front()), std::ios::binary);
  command.front() = std::filesystem::path(command.front()).filename();
  for (std::string block(1 << 20, '\0'); in;
       command.push_back(std::to_string(base::checksum(block)))) {
    block.resize(in.read(block.data(), std::ssize(block)).gcount());
  }
  return base::checksum(fmt::to_string(fmt::join(command, "\n")));
}

bool has_not_come(const LauncherStatus& status, std::size_t /*machine*/) {
  return status.beat == 0;
}

RunId run_of_lives(const std::vector<LauncherStatus>& founders) {
  std::vector<std::uint64_t> lives;
  lives.reserve(founders.size());
  for (const LauncherStatus& founder : founders) lives.push_back(founder.life);
  return config::run_from(std::as_bytes(std::span(lives)));
}

}  // namespace

// Paths and addresses may differ from machine to machine, so they are left out of the job. So may
// the program's folder, but not from life to life of one machine.
LauncherStatus first_status(const JobSpec& job, const JobLayout& layout) {
  return {
      .job = base::checksum(fmt::format(
          "{} {} {} {} {}", job.map.shape().describe(), config::nodes_text(job.map.live_nodes()),
          config::links_text(job.map.cuts()), job.ranks_per_node, job.terms)),
      .command =
          job.terms.empty() ? base::checksum(fmt::to_string(fmt::join(job.program, "\n"))) : 0,
      .command_less_folder =
          job.terms.empty() && layout.machines.size() > 1 ? digest_less_folder(job.program) : 0,
      .programs_differ = layout.programs_differ,
      .port = base::checksum(fmt::format("{} {}", os::machine_identity(),
                                         layout.machines[layout.self].address.text()))};
}

std::string launchers_variables(const JobLayout& layout, const config::Key& key) {
  os::Environment own = os::first_environment();
  const os::Environment inherited = config::environment_of_task();
  if (inherited.empty()) own["PWD"] = os::current_folder();
  return config::variables_digest(own, inherited, layout.may_differ, key);
}

Gathering::Verdict Gathering::tick() {
  GossipLog& gossip = launcher_.gossip;
  launcher_.own.variables = base::checksum(gossip.variables());
  launcher_.own.refused_by.assign(gossip.refused_by().begin(), gossip.refused_by().end());
  gossip.stand(launcher_.own);
  const Time due_before = give_up_at_;
  Verdict verdict = launcher_.layout.rejoin == RunId::none ? found() : rejoin();
  if (verdict.outcome != Outcome::waiting) return verdict;
  if (is_out_of_patience()) return {Outcome::given_up, verdict.why};
  if (++ticks_ % kReminderTicks == kFirstReminderTick) {
    const auto left = std::chrono::ceil<std::chrono::seconds>(give_up_at_ - Time::clock::now());
    const std::string limit =
        give_up_at_ == due_before ? fmt::format(" up to {} s more", left.count()) : "";
    launcher_.tell(fmt::format("waiting{}, because {}", limit, verdict.why));
  }
  return verdict;
}

bool Gathering::is_out_of_patience() const {
  return launcher_.layout.machines.size() > 1 &&
         (launcher_.own.stopped || Time::clock::now() >= give_up_at_);
}

Gathering::Verdict Gathering::found() {
  GossipLog& gossip = launcher_.gossip;
  const bool all_have_come = launcher_.machines_that(has_not_come).empty();
  if (const std::string why = differences(); all_have_come && !why.empty()) {
    return {Outcome::refused, why};
  }
  const auto gone =
      launcher_.machines_that([&](const auto&, auto at) { return gossip.has_gone(at); });
  if (all_have_come && gone.empty() && !is_out_of_patience()) {
    launcher_.own.has_met_all = true;
    gossip.stand(launcher_.own);
  }
  const RunId run = run_of_lives(launcher_.statuses());
  const std::map<RunId, std::size_t> runs = gossip.runs_of_peers();
  const auto unready =
      launcher_.machines_that([](const auto& it, auto) { return !it.has_met_all; });
  if (runs.contains(run) || (unready.empty() && gone.empty())) {
    gossip.begin_run(run);
    return {Outcome::begun};
  }
  if (!gone.empty()) {
    return {Outcome::given_up,
            fmt::format("the launcher on {} gave up or ended before the run had begun, so the job "
                        "must be started again on every machine{}",
                        first_few(gone), all_have_come ? "" : "; " + absence())};
  }
  if (!runs.empty()) {
    // A script that lost its launcher is a job ahead of the other machines'. It must not get two.
    if (!launcher_.job.cluster.patience_given) begin();
    const auto& [earlier, machine] = *runs.begin();
    return {.why = fmt::format(
                "the launcher on {0} is of an earlier run, and this command founds a new one. To "
                "return to that run, interrupt this command and add `--rejoin {1}`. If it is over, "
                "end it there with `gridcast stop`",
                launcher_.layout.machines[machine].name, run_text(earlier))};
  }
  if (!all_have_come) return {.why = absence()};
  return {.why = fmt::format("the launcher on {} has come, but has not heard of all the others",
                             first_few(unready))};
}

Gathering::Verdict Gathering::rejoin() const {
  const GossipLog& gossip = launcher_.gossip;
  if (launcher_.layout.machines.size() > 1 && launcher_.machines_that(has_not_come).empty()) {
    return {Outcome::begun};  // Only the run itself tells it of the others.
  }
  const std::string run = run_text(launcher_.layout.rejoin);
  if (const std::string why = gossip.refusal(); gossip.run() == RunId::none && !why.empty()) {
    return {Outcome::refused, fmt::format("this machine cannot rejoin run {}, since {}", run, why)};
  }
  if (!gossip.refused_by().empty()) return {.why = absence()};
  return {.why =
              fmt::format("no launcher of run {} answers. If that run is over, leave --rejoin out "
                          "on every machine to found a new one",
                          run)};
}

std::string Gathering::differences() const {
  const LauncherStatus& own = launcher_.own;
  const auto other_jobs =
      launcher_.machines_that([&](const auto& it, auto) { return it.job != own.job; });
  if (!other_jobs.empty()) {
    return fmt::format(
        "the grid, the ranks on a node, or the workload and its options differ from those given "
        "on {}. Run the same command on every machine",
        first_few(other_jobs));
  }
  const auto differ_in = [&](std::uint64_t LauncherStatus::*field) {
    return launcher_.machines_that([&](const auto& it, auto) { return it.*field != own.*field; });
  };
  // One path may hold a build for each kind of machine. Different paths must hold the same bytes.
  if (const auto others = differ_in(&LauncherStatus::command_less_folder);
      !others.empty() && !differ_in(&LauncherStatus::command).empty() &&
      !std::ranges::all_of(launcher_.statuses(), &LauncherStatus::programs_differ)) {
    return fmt::format(
        "the program or its arguments differ on {}. If they are one job all the same, add "
        "--programs-differ on every machine. If not, give each job its own --job-name",
        first_few(others));
  }
  const auto others = differ_in(&LauncherStatus::variables);
  if (others.empty()) return "";
  const std::optional<std::string>& theirs = launcher_.gossip.other_variables();
  return fmt::format("this machine and {} {}", first_few(others),
                     theirs ? config::explain_variables(launcher_.gossip.variables(), *theirs)
                            : "differ in their folders or variables, which other launchers name");
}

std::string Gathering::absence() const {
  std::set<std::size_t> refusers;
  for (const LauncherStatus& it : launcher_.statuses()) {
    refusers.insert(it.refused_by.begin(), it.refused_by.end());
  }
  const auto refusing = launcher_.machines_that(
      [&](const LauncherStatus& it, auto at) { return it.beat == 0 && refusers.contains(at); });
  if (!refusing.empty()) {
    return fmt::format(
        "the launcher on {} answers, but has another key, or other --hosts, --port or --job-name. "
        "A "
        "running job keeps the key that it began with, as {}/gridcast-*/key on each machine",
        first_few(refusing), ScratchFolder::parent().string());
  }
  const auto strangers = launcher_.machines_that(
      [&](const auto&, auto at) { return launcher_.gossip.has_another_schedulers_job(at); });
  if (!strangers.empty()) {
    return fmt::format(
        "the launcher on {} is of another job of mpirun or srun. Give each job its own --port, or "
        "none",
        first_few(strangers));
  }
  return fmt::format(
      "these machines {}: {}. Run the same command there. If it runs, check that TCP ports from "
      "{} up are open, and that it is this version of Gridcast",
      Time::clock::now() < give_up_at_ ? "have not come yet" : "never came",
      first_few(launcher_.machines_that(has_not_come)),
      launcher_.layout.machines.front().address.port);
}

}  // namespace gridcast::launch
