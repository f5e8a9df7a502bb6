#include "promises.hpp"

#include <fmt/format.h>

namespace gridcast::launch::simulation {

using namespace std::chrono_literals;
using bootstrap::StopOrder;
using storage::RunState;

// What a machine showed last still counts while it cannot be heard.
void Promises::look() {
  for (std::size_t at = 0; at < world_.scene.machines(); ++at) {
    Time& lacked_at = lacked_record_at_[at];
    const bool is_silent = world_.is_down(at) || world_.is_launcher_paused(at) ||
                           world_.has(at, Blow::cut) || world_.has(at, Blow::shut_down) ||
                           world_.has(at, Blow::lack_port) || folders_.hangs(at) ||
                           exited_.contains(at);
    if (!folders_.seen_by(at).run_record || (is_silent && lacked_at > world_.now() - 3s))
      lacked_at = world_.now();
  }
}

void Promises::keep_looking() {
  look();
  world_.after(100ms, [this] { keep_looking(); });
}

std::optional<storage::DiskRecord> Promises::newest_record() const {
  std::optional<storage::DiskRecord> newest;
  for (std::size_t machine = 0; machine < world_.scene.machines(); ++machine) {
    const std::optional<storage::DiskRecord>& record = folders_.mounted_on(machine).record;
    if (record && (!newest || record->stamp > newest->stamp)) newest = record;
  }
  return newest;
}

bool Promises::is_on_a_majority(const std::function<bool(const Folder&)>& has_it) const {
  const std::optional<storage::DiskRecord> newest = newest_record();
  if (!newest) return false;
  return std::ranges::all_of(newest->disk_sets, [&](const storage::DiskSet& voters) {
    const std::size_t votes = std::ranges::count_if(voters, [&](storage::DiskName voter) {
      const Folder* folder = folders_.named(voter);
      return folder != nullptr && has_it(*folder);
    });
    return 2 * votes > voters.size();
  });
}

RunState Promises::recorded_state() const {
  for (const RunState state : {RunState::finished, RunState::stopped}) {
    if (is_on_a_majority(
            [=](const Folder& it) { return it.run_record && it.run_record->state() == state; }))
      return state;
  }
  return RunState::open;
}

bool Promises::is_beyond_repair() const {
  const std::optional<storage::DiskRecord> newest = newest_record();
  std::vector<storage::SeenDisk> disks;
  bool has_run_record = false;
  for (std::size_t machine = 0; machine < world_.scene.machines(); ++machine) {
    disks.push_back(folders_.mounted_on(machine).report(true).seen(""));
    disks.back().host = std::to_string(machine);
    if (world_.is_gone(machine)) disks.back().reach = storage::Reach::away;
    has_run_record =
        has_run_record || (folders_.mounted_on(machine).run_record && !world_.is_gone(machine));
  }
  return !newest || !has_run_record ||
         !judge_disks(disks, newest, {newest->run, newest->ranks, newest->layout}).may_begin();
}

void Promises::note_blow(Blow blow, std::size_t machine) {
  blows_.insert(blow);
  look();
  if (blow == Blow::signal) signalled_.insert(machine);
}

void Promises::note_start(const storage::AttemptId& attempt, Time offered_at) {
  if (!offered_at_.emplace(attempt, offered_at).second) return;
  ++world_.tally["attempts"];
  if (!is_on_a_majority([&](const Folder& it) { return it.claim >= attempt; }))
    world_.complain("an attempt started ranks without a majority of the disks");
  const auto has_ended_before = [&](const Folder& it) {
    return it.run_record && it.run_record->state() != RunState::open &&
           it.run_record->stamp.attempt < attempt;
  };
  if (is_on_a_majority(has_ended_before)) world_.complain("an attempt began after the run's end");
}

void Promises::note_restore(const storage::AttemptId& attempt, std::optional<Duration> work) {
  if (work && *work < saved_) world_.complain("the run went back behind a confirmed checkpoint");
  // What a launcher knows of a disk may be some seconds old.
  if (!work && world_.changed_at < offered_at_.at(attempt) - 3s)
    world_.complain("an attempt could not restore, though nothing had changed since its offer");
  if (work > Duration()) ++world_.tally["restores from disk"];
}

void Promises::note_save(const storage::DiskRecord& record, Duration work) {
  if (record.stamp.attempt < offered_at_.rbegin()->first)
    world_.complain("an attempt confirmed a checkpoint after a newer one had begun");
  saved_ = work;
  unsaved_.clear();
}

void Promises::note_work(std::size_t machine) {
  if (signalled_.contains(machine)) unsaved_.insert(machine);
}

void Promises::note_finish() {
  world_.tell("the program finishes");
  has_finished_ = true;
}

void Promises::note_new_command(std::size_t machine) {
  exited_.erase(machine);
  signalled_.erase(machine);
  unsaved_.erase(machine);
}

void Promises::note_exit(std::size_t machine, int code) {
  look();
  exited_.insert(machine);
  ++world_.tally[fmt::format("exits with {}", code)];
  const bool was_asked_to_save = has_had(Blow::signal) || has_had(Blow::stop_at_checkpoint);
  const bool may_lack_disks = has_had(Blow::unmount_disk) || has_had(Blow::replace_disk);
  const bool may_gain_nothing =
      world_.scene.prepare &&
      world_.tally["blows: crash"] + world_.scene.failed_prepares >= world_.scene.attempts;
  const auto has_just_lacked = [this](const auto& it) { return it.second > world_.now() - 10s; };
  const std::map<int, bool> is_due{
      {0, has_finished_ && (recorded_state() == RunState::finished || has_had(Blow::replace_disk))},
      {1, (may_lack_disks && is_beyond_repair()) || may_gain_nothing},
      {2, std::ranges::all_of(lacked_record_at_, has_just_lacked)},
      {StopOrder::kUnavailable, was_asked_to_save},
      {StopOrder::kSaved, was_asked_to_save && !unsaved_.contains(machine)},
      {StopOrder::kStopped, has_had(Blow::stop)}};
  if (!is_due.contains(code) || !is_due.at(code))
    world_.complain(fmt::format("a host exited with {} without its reason", code));
  if (code == 2) lacked_record_at_[machine] = world_.now();  // That is what it showed last.
}

}  // namespace gridcast::launch::simulation
