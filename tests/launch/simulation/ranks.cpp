#include "ranks.hpp"

#include <csignal>
#include <numeric>

#include "promises.hpp"

namespace gridcast::launch::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 200ms;
constexpr Duration kBetweenSaves = 1s;
constexpr Duration kSuspicion = 1s;

storage::AttemptId attempt_of(const ModelProcess& process) {
  return {process.attempt.number, process.attempt.nonce};
}

}  // namespace

RankModel::RankModel(World& world, Folders& folders, Promises& promises)
    : world_(world), folders_(folders), promises_(promises) {
  tick();
}

void RankModel::start(const std::shared_ptr<ModelProcess>& process) {
  process->answer = {node_id(process->place), Health::has_no_member};
  jobs_[process->attempt.nonce].processes.push_back(process);
}

bool RankModel::is_member(std::size_t place, RunId run, std::size_t asker) const {
  const auto job = jobs_.find(static_cast<std::uint64_t>(run));
  return job != jobs_.end() &&
         std::ranges::any_of(awake_in(job->second.members), [&](ModelProcess* it) {
           return it->place == place && world_.are_connected(it->machine, asker);
         });
}

void RankModel::tick() {
  for (auto& [nonce, job] : jobs_) {
    for (const std::weak_ptr<ModelProcess>& weak : job.processes) {
      const std::shared_ptr<ModelProcess> it = weak.lock();
      if (it && !it->exit_code && world_.now() >= it->lives_until) it->exit_code = 128 + SIGKILL;
    }
    std::erase_if(job.processes,
                  [](const auto& it) { return it.expired() || it.lock()->exit_code; });
    if (!job.processes.empty()) step(job);
  }
  world_.after(kStep, [this] { tick(); });
}

RankModel::Processes RankModel::awake_in(
    const std::vector<std::weak_ptr<ModelProcess>>& processes) const {
  Processes awake;
  for (const std::weak_ptr<ModelProcess>& weak : processes) {
    ModelProcess* process = weak.lock().get();
    if (process != nullptr && !process->exit_code && !world_.has(process->machine, Blow::pause))
      awake.push_back(process);
  }
  return awake;
}

RankModel::Processes RankModel::beside(const ModelProcess& one, Processes others) const {
  std::erase_if(others,
                [&](ModelProcess* it) { return !world_.are_connected(one.machine, it->machine); });
  return others;
}

void RankModel::step(Job& job) {
  const Processes awake = awake_in(job.processes);
  if (job.members.empty()) return make_first_map(job, awake);
  const Processes members = awake_in(job.members);
  if (job.has_finished || job.stop) {
    // Each member has heard of it, and exits in its own time. The rest are too late.
    for (ModelProcess* process : awake) {
      if (world_.one_in(2)) continue;
      const bool is_member = std::ranges::count(members, process) > 0;
      process->saw_finish = is_member && job.has_finished;
      if (is_member) process->order = job.stop;
      process->exit_code = 0;
    }
    return;
  }
  Processes majority;
  for (const ModelProcess* member : members) {
    if (Processes side = beside(*member, members); 2 * side.size() > job.members.size())
      majority = side;
  }
  for (ModelProcess* process : awake) {
    const bool is_in_majority = std::ranges::count(majority, process) > 0;
    const bool is_left_out = !is_in_majority && !majority.empty() &&
                             world_.are_connected(process->machine, majority[0]->machine);
    if (is_left_out) process->answer.health = Health::has_no_member;
    if (process->answer.health != Health::has_no_member)
      process->answer.health = is_in_majority ? Health::well : Health::lacks_majority;
  }
  if (world_.scene.prepare) run_mpi_program(job, awake, majority);
  if (majority.empty()) return;
  // A node that was left out is restarted, and so is a newcomer. A map has one node in each place.
  Processes next = majority;
  for (ModelProcess* newcomer : beside(*majority[0], awake)) {
    if (std::ranges::count(next, newcomer->place, &ModelProcess::place) == 0)
      next.push_back(newcomer);
  }
  const bool is_whole = majority.size() == job.members.size();
  job.unsettled_for = is_whole && next == majority ? 0s : job.unsettled_for + kStep;
  if (job.unsettled_for >= kSuspicion) return make_map(job, next, {});
  if (is_whole && majority.size() >= ranks_ && !world_.scene.prepare) compute(job, majority);
}

void RankModel::make_first_map(Job& job, const Processes& awake) {
  Processes founders = awake;
  std::erase_if(founders, [](ModelProcess* it) { return !it->is_founder; });
  if (founders.empty()) return;
  const ModelProcess& first = *founders[0];
  if (beside(first, founders).size() + first.attempt.absent.size() < world_.scene.hosts) return;
  make_map(job, founders, first.seats);
  if (!world_.scene.prepare) return;
  for (std::size_t rank = 0; rank < ranks_; ++rank) {
    const auto seat = first.seats.find(node_id(rank));
    if (job.holders[rank] != (seat == first.seats.end() ? rank : index(seat->second)))
      world_.complain("the first map gave an MPI rank to another node than its launcher did");
  }
  for (const std::weak_ptr<ModelProcess>& member : job.members) {
    if (std::ranges::count(job.holders, member.lock()->place) > 0) job.mpi_ranks.push_back(member);
  }
  if (!prepared_.contains(attempt_of(first))) world_.complain("ranks began unprepared");
  job.done = prepared_[attempt_of(first)];
}

std::optional<std::uint64_t> RankModel::prepare(const storage::AttemptId& attempt) {
  // Even one that is paused, or that waits for the others, may write at any moment.
  const auto lives = [&](const std::weak_ptr<ModelProcess>& weak) {
    const std::shared_ptr<ModelProcess> rank = weak.lock();
    return rank && !rank->exit_code && world_.now() < rank->lives_until &&
           attempt_of(*rank) < attempt;
  };
  for (const auto& [nonce, job] : jobs_) {
    if (std::ranges::any_of(job.mpi_ranks, lives))
      world_.complain("a rank lived after the next attempt was prepared");
  }
  if (++prepares_ <= world_.scene.failed_prepares) return std::nullopt;
  if (!prepared_.emplace(attempt, in_restart_files_).second)
    world_.complain("an attempt was prepared twice");
  return in_restart_files_ / 1ms;
}

// The provider is far slower to give up than the real one, so that launchers have to notice.
void RankModel::run_mpi_program(Job& job, const Processes& awake, const Processes& majority) {
  const auto is_here = [&](const std::weak_ptr<ModelProcess>& rank) {
    return std::ranges::count(majority, rank.lock().get()) > 0;
  };
  if (!std::ranges::all_of(job.mpi_ranks, is_here)) {
    job.lacks_a_rank_for += kStep;
    if (!majority.empty() && job.lacks_a_rank_for > 20s)
      majority[0]->order = {MpiAttempt::kLostANode, "a rank aborted"};
    return;
  }
  job.lacks_a_rank_for = {};
  if (prepared_.rbegin()->first > attempt_of(*awake[0]))
    world_.complain("an attempt computed after the next was prepared");
  if (job.since_save >= kBetweenSaves) {
    job.since_save = {};
    in_restart_files_ = job.done;
  }
  if (!std::exchange(job.has_restored, true)) world_.tell("the program computes");
  work(job, {});
}

void RankModel::make_map(Job& job, const Processes& members, const Holders::Moves& seats) const {
  std::vector<NodeId> dead;
  for (std::size_t place = 0; place < world_.scene.hosts; ++place) {
    if (std::ranges::count(members, place, &ModelProcess::place) == 0)
      dead.push_back(node_id(place));
  }
  job.holders.resize(ranks_);
  std::iota(job.holders.begin(), job.holders.end(), 0);
  for (const auto& [home, spare] : seats) job.holders[index(home)] = index(spare);
  for (const ModelProcess* spare : members) {
    const auto orphan = std::ranges::find_if(job.holders, [&](std::size_t place) {
      return std::ranges::count(dead, node_id(place)) > 0;
    });
    if (spare->place >= ranks_ && orphan != job.holders.end() &&
        std::ranges::count(job.holders, spare->place) == 0)
      *orphan = spare->place;
  }
  job.members = job.processes;
  std::erase_if(job.members,
                [&](const auto& it) { return std::ranges::count(members, it.lock().get()) == 0; });
  job.unsettled_for = {};
  ++job.epoch;
  for (ModelProcess* member : members) {
    member->answer = {node_id(member->place), Health::well, Epoch{job.epoch}, dead};
    member->has_joined = true;
  }
}

// All disks vote, but only ranks read parts.
bool RankModel::restore(Job& job, const Processes& members) {
  std::vector<storage::SeenDisk> disks;
  std::optional<storage::DiskRecord> newest;
  for (const ModelProcess* member : members) {
    if (!folders_.claim(member->machine, member->attempt.run, attempt_of(*member)).empty())
      continue;
    const Folder& folder = folders_.seen_by(member->machine);
    storage::SeenDisk& disk = disks.emplace_back(folder.report(true).seen(""));
    if (std::ranges::count(job.holders, member->place) == 0) disk.parts.emplace();
    if (folder.record && (!newest || folder.record->stamp > newest->stamp)) newest = folder.record;
  }
  const bool is_whole =
      newest &&
      judge_disks(disks, newest, {newest->run, newest->ranks, newest->layout, false, true})
          .may_begin();
  if (is_whole) job.record = *newest;
  if (is_whole) job.done = newest->checkpoint ? work_in_.at(*newest->checkpoint) : 0s;
  promises_.note_restore(attempt_of(*members[0]),
                         is_whole ? std::optional(job.done) : std::nullopt);
  return is_whole;
}

bool RankModel::save(Job& job, const Processes& members) {
  const storage::AttemptId attempt = attempt_of(*members[0]);
  storage::Votes votes;
  storage::Candidates candidates{.is_any_away = members.size() < world_.scene.hosts};
  std::map<std::size_t, Folder*> folders;  // By place.
  for (const ModelProcess* member : members) {
    const bool has_rank = std::ranges::count(job.holders, member->place) > 0;
    if (!folders_.claim(member->machine, job.record.run, attempt).empty()) {
      if (has_rank) return false;
      continue;
    }
    Folder& folder = *(folders[member->place] = &folders_.seen_by(member->machine));
    folder.report(false).listing.add_to(votes);
    (has_rank ? candidates.holders : candidates.others).push_back(folder.disk);
  }
  if (!lack_of_majority(job.record, votes, /*is_live=*/true).empty()) return false;
  const std::uint64_t call = job.record.stamp.attempt == attempt ? job.record.stamp.call + 1 : 10;
  const storage::Stamp stamp{attempt, call};
  job.record = {job.record.run, stamp, stamp,
                ranks_,         0,     {choose_voters(candidates, job.record.disk_sets.back())}};
  for (const auto& [place, folder] : folders) {
    folder->record = job.record;
    folder->parts.clear();
  }
  for (std::size_t rank = 0; rank < ranks_; ++rank) {
    for (const std::size_t keeper : {rank, (rank + 1) % ranks_})
      folders.at(job.holders[keeper])->parts[stamp].insert(rank);
  }
  work_in_[stamp] = job.done;
  promises_.note_save(job.record, job.done);
  return true;
}

void RankModel::compute(Job& job, const Processes& members) {
  const auto is_stuck = [this](ModelProcess* it) { return folders_.hangs(it->machine); };
  const bool uses_disks = !job.has_restored || job.since_save >= kBetweenSaves;
  if (uses_disks && std::ranges::any_of(members, is_stuck)) return;
  if (!std::exchange(job.has_restored, true) && !restore(job, members))
    return void(job.stop = bootstrap::StopOrder::mishap("its restore was refused"));
  if (job.since_save >= kBetweenSaves) {
    job.since_save = {};
    if (save(job, members) && std::ranges::any_of(members, &ModelProcess::is_asked_to_stop))
      return void(job.stop = bootstrap::StopOrder::at_checkpoint());
  }
  work(job, members);
}

void RankModel::work(Job& job, const Processes& members) {
  job.done += kStep;
  job.since_save += kStep;
  computed_at_ = world_.now();
  for (const ModelProcess* member : members) promises_.note_work(member->machine);
  job.has_finished = job.done >= world_.scene.work;
  if (job.has_finished) promises_.note_finish();
}

}  // namespace gridcast::launch::simulation
