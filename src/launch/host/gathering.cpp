#include "launch/host/gathering.hpp"

#include <fmt/format.h>

#include "launch/host/founders.hpp"

namespace gridcast::launch {
namespace {

using Outcome = StartVerdict::Outcome;

// When to say which machines are awaited: after 2 s, and then every 20.
constexpr std::size_t kFirstReminderTick = 40;
constexpr std::size_t kReminderTicks = 400;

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

// Ranks could not read a disk that fails or hangs either, so the job does not wait long for it.
void Gathering::look_at_disk() const {
  LauncherStatus& own = launcher_.own;
  if (launcher_.layout.machines.size() == 1) own.has_tried_disk = true;  // Its ranks will.
  if (own.has_tried_disk) return;
  const DiskCondition& found = launcher_.disk.probe(false);
  own.named.disk = found.report;
  own.named.had_no_input = launcher_.facts.has_no_input;
  own.named.own_input = launcher_.facts.own_input;
  own.has_tried_disk = found.fitness != Fitness::unknown;
}

// No founder's report changes once it has tried its disk, so all work out the same seats. It is for
// the ranks to count votes, and to refuse a restore.
void Gathering::seat_ranks_at_their_disks() const {
  const std::vector<LauncherStatus>& statuses = launcher_.statuses();
  const auto disks = disks_of(launcher_, std::vector(statuses.size(), true));
  const std::optional<std::size_t> teller = teller_among(disks, 0);
  if (!teller) return;
  const storage::DiskRecord& newest = statuses[*teller].named.disk.brief;
  if (!misfit(newest, launcher_.job, /*any_grid=*/true).empty()) return;  // The program may say so.
  launcher_.actions.note_start(std::nullopt, judge_launch(launcher_, disks, newest).moves);
}

StartVerdict Gathering::tick() {
  look_at_disk();
  GossipLog& gossip = launcher_.gossip;
  launcher_.own.refused_by.assign(gossip.refused_by().begin(), gossip.refused_by().end());
  gossip.stand(launcher_.own);
  const Time due_before = give_up_at_;
  StartVerdict verdict = launcher_.layout.rejoin == RunId::none ? found() : rejoin();
  if (verdict.outcome != Outcome::waiting) return verdict;
  if (is_out_of_patience()) return {Outcome::given_up, verdict.why};
  if (++ticks_ % kReminderTicks == kFirstReminderTick) {
    const auto left = std::chrono::ceil<std::chrono::seconds>(give_up_at_ - launcher_.now);
    const std::string limit =
        give_up_at_ == due_before ? fmt::format(" up to {} s more", left.count()) : "";
    launcher_.tell(fmt::format("waiting{}, because {}", limit, verdict.why));
  }
  return verdict;
}

bool Gathering::is_out_of_patience() const {
  return launcher_.layout.machines.size() > 1 &&
         (launcher_.own.stopped || launcher_.now >= give_up_at_);
}

StartVerdict Gathering::found() {
  GossipLog& gossip = launcher_.gossip;
  const bool all_have_come = launcher_.machines_that(has_not_come).empty();
  if (const std::string why = launcher_.differences([](auto) { return true; });
      all_have_come && !why.empty()) {
    return {Outcome::refused, why};
  }
  const auto gone =
      launcher_.machines_that([&](const auto&, auto at) { return gossip.has_gone(at); });
  const auto reading =
      launcher_.machines_that([](const auto& it, auto) { return !it.has_tried_disk; });
  if (all_have_come && reading.empty() && gone.empty() && !is_out_of_patience()) {
    launcher_.own.has_met_all = true;
    gossip.stand(launcher_.own);
  }
  const RunId run = run_of_lives(launcher_.statuses());
  const std::map<RunId, std::size_t> runs = gossip.runs_of_peers();
  const auto unready =
      launcher_.machines_that([](const auto& it, auto) { return !it.has_met_all; });
  if (runs.contains(run) || (unready.empty() && gone.empty())) {
    seat_ranks_at_their_disks();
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
    if (!launcher_.job.cluster.patience_given)
      give_up_at_ = launcher_.now + launcher_.job.cluster.patience;
    const auto& [earlier, machine] = *runs.begin();
    return {.why = fmt::format(
                "the launcher on {0} is of an earlier run, and this command founds a new one. To "
                "return to that run, interrupt this command and add `--rejoin {1}`. If it is over, "
                "end it there with `gridcast stop`",
                launcher_.layout.machines[machine].name, run_text(earlier))};
  }
  if (!all_have_come) return {.why = absence()};
  if (!reading.empty())
    return {.why = "the checkpoints' folder has not answered on " + first_few(reading)};
  return {.why = fmt::format("the launcher on {} has come, but has not heard of all the others",
                             first_few(unready))};
}

StartVerdict Gathering::rejoin() const {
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

std::string Gathering::absence() const {
  std::set<std::size_t> refusers;
  for (const LauncherStatus& it : launcher_.statuses()) {
    refusers.insert(it.refused_by.begin(), it.refused_by.end());
  }
  const auto refusing = launcher_.machines_that(
      [&](const LauncherStatus& it, auto at) { return it.beat == 0 && refusers.contains(at); });
  if (!refusing.empty()) {
    return fmt::format(
        "the launcher on {} answers, but has another key or version of Gridcast, or other --hosts, "
        "--port or --job-name. A running job keeps the key that it began with, as "
        "{}/gridcast-*/key on each machine",
        first_few(refusing), launcher_.facts.temporary_folder);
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
      launcher_.now < give_up_at_ ? "have not come yet" : "never came",
      first_few(launcher_.machines_that(has_not_come)),
      launcher_.layout.machines.front().address.port);
}

}  // namespace gridcast::launch
