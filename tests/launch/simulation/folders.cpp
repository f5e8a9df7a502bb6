#include "folders.hpp"

namespace gridcast::launch::simulation {

using Kind = DiskTask::Kind;

struct Folders::Running {
  std::size_t machine = 0;
  DiskTask task;
  std::weak_ptr<void> process;
  std::function<void(DiskView)> done;
  int step = 0;
  DiskView view = {};
  const Folder* folder = nullptr;  // That it has opened.
};

DiskReport Folder::report(bool lists_parts) const {
  DiskReport report{
      .is_read = true,
      .listing = {.disk = disk, .run = run, .newest_claim = claim, .checkpoints = parts.size()}};
  report.paused = paused;
  if (lists_parts) {
    report.parts.emplace();
    for (const auto& [checkpoint, ranks] : parts) report.parts->add(checkpoint, ranks);
  }
  if (record) {
    report.listing.newest_record = record->stamp;
    report.has_record = true;
    report.brief = *record;
    report.brief.disk_sets.clear();
    report.last_fruitful = record->checkpoint.value_or(storage::Stamp()).attempt.number;
  }
  if (run_record) {
    report.listing.newest_run_record = run_record->stamp;
    report.is_provisional = provisional.contains(run_record->stamp);
    report.command = checksum_of(run_record->command);
    report.machines = run_record->machines;
  }
  return report;
}

Folders::Folders(World& world, const storage::RunCommand& command)
    : world_(world), disks_(world.scene.machines()), mount_points_(world.scene.machines()) {
  const std::uint64_t run = world.draw();
  const storage::AttemptId created{0, run};
  claim(0, run, created);
  disks_[0].record = {.run = run, .stamp = {created}, .disk_sets = {{disks_[0].disk}}};
  disks_[0].run_record = {run, stamp_of(created, storage::RunState::open), command};
}

Folder& Folders::seen_by(std::size_t machine) {
  return world_.has(machine, Blow::unmount_disk) ? mount_points_[machine]
                                                 : disks_[number_of(machine)];
}

const Folder* Folders::named(storage::DiskName disk) const {
  for (const std::vector<Folder>* folders : {&disks_, &mount_points_}) {
    if (const auto found = std::ranges::find(*folders, disk, &Folder::disk);
        found != folders->end())
      return &*found;
  }
  return nullptr;
}

std::string Folders::trouble_in_writing(std::size_t machine) const {
  if (world_.has(machine, Blow::break_disk)) return "Input/output error";
  return world_.has(machine, Blow::fill_disk) ? "No space left on device" : "";
}

std::string Folders::claim(std::size_t machine, std::uint64_t run,
                           const storage::AttemptId& attempt) {
  Folder& folder = seen_by(machine);
  if (folder.claim > attempt) return "a newer job has claimed the folder";
  if (std::string trouble = trouble_in_writing(machine); !trouble.empty()) return trouble;
  if (folder.disk == 0) folder.disk = world_.draw();
  folder.run = run;
  folder.claim = attempt;
  return "";
}

void Folders::run(std::size_t machine, const DiskTask& task, const std::weak_ptr<void>& process,
                  std::function<void(DiskView)> done) {
  const auto running = std::make_shared<Running>(Running{machine, task, process, std::move(done)});
  world_.after(world_.up_to(world_.scene.latency), [this, running] { take_step(running); });
}

// The steps are: to claim, to mark, to record, and to take the mark away.
std::string Folders::write(const Running& running) {
  const DiskTask& task = running.task;
  Folder& folder = seen_by(running.machine);
  const storage::RunRecord& run = task.run_record;
  if (std::string trouble = trouble_in_writing(running.machine); !trouble.empty()) return trouble;
  if (&folder != running.folder) return "the folder has gone";
  if (task.kind == Kind::confirm_finish) return folder.provisional.erase(run.stamp), "";
  if (task.kind == Kind::record_voters) {
    if (folder.disk != task.disk || folder.claim > task.record.stamp.attempt)
      return "it was replaced";
    if (!folder.record || folder.record->stamp < task.record.stamp) folder.record = task.record;
    return "";
  }
  if (folder.disk == 0) folder.disk = world_.draw();
  if (task.kind < Kind::claim) return "";
  if (std::string why = claim(running.machine, run.run, run.stamp.attempt); !why.empty())
    return why;
  const bool is_newer = !folder.run_record || folder.run_record->stamp < run.stamp;
  if (running.step == 1 && task.is_provisional && is_newer) folder.provisional.insert(run.stamp);
  if (running.step == 2 && is_newer) folder.run_record = run;
  if (running.step == 2)
    std::erase_if(folder.paused,
                  [&](const auto& it) { return it.second < run.stamp.attempt.number; });
  for (const std::uint64_t life : task.lives) folder.paused[life] = run.stamp.attempt.number;
  if (running.step == 3) folder.provisional.erase(run.stamp);
  return "";
}

void Folders::take_step(const std::shared_ptr<Running>& running) {
  const auto go_on = [&](Duration delay) {
    world_.after(delay, [this, running] { take_step(running); });
  };
  if (running->process.expired()) return;
  const std::size_t machine = running->machine;
  if (hangs(machine) || world_.is_launcher_paused(machine))
    return go_on(std::chrono::milliseconds(250));
  const DiskTask& task = running->task;
  Folder& folder = seen_by(machine);
  if (running->folder == nullptr) running->folder = &folder;
  const bool only_reads = task.kind == Kind::read ||
                          (task.kind == Kind::probe && task.is_before_run && folder.run == 0);
  const int steps = task.kind == Kind::record_end ? 4 : task.kind == Kind::record_run ? 3 : 1;
  DiskView& view = running->view;
  if (!only_reads) view.failure = write(*running);
  if (view.failure.empty() && ++running->step < steps)
    return go_on(world_.up_to(world_.scene.latency));
  if (world_.has(machine, Blow::break_disk))
    return running->done({.failure = trouble_in_writing(machine)});
  if (task.keeps_alive != 0) ++folder.claim_touched;
  view.report = folder.report(task.is_before_run);
  view.report.is_writable = task.kind != Kind::probe && !only_reads && view.failure.empty();
  view.record = folder.record;
  view.run_record = folder.run_record;
  view.claim_touched = folder.claim_touched;
  view.device = world_.scene.shares_folder ? 0 : 1;
  running->done(std::move(view));
}

}  // namespace gridcast::launch::simulation
