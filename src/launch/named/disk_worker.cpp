#include "launch/named/disk_worker.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include "launch/input/input_mark.hpp"
#include "os/kernel_counters.hpp"
#include "storage/kept_checkpoints.hpp"

namespace gridcast::launch {
namespace {

using storage::CheckpointFolder;
using Kind = DiskTask::Kind;

dev_t device_that_counts_a_write_in(const CheckpointFolder& folder) {
  if (!folder.files().has({})) folder.prove_writable();
  const std::optional<struct stat> status = folder.files().status({});
  const dev_t device = status ? status->st_dev : 0;
  const std::optional<std::uint64_t> before = os::writes_completed(device);
  folder.prove_writable();
  return os::writes_completed(device) == before ? 0 : device;
}

// The room that is needed takes long to work out, so what is known serves while that is left.
void require_room(const CheckpointFolder& folder, std::optional<std::uintmax_t>& needed,
                  const storage::OnProgress& on_progress = {}) {
  const auto is_short = [&] { return folder.files().available_bytes() < needed; };
  if (!needed || is_short()) needed = folder.room_for_next_checkpoint(on_progress);
  if (!is_short()) return;
  const storage::KeptCheckpoints kept(folder.files(), folder.list().run);
  if (kept.dispensable_bytes() + folder.files().available_bytes() < needed)
    throw std::runtime_error(folder.path().string() + " has no room for the next checkpoint");
}

void write(const DiskTask& task, const CheckpointFolder& folder) {
  const storage::RunRecord& run = task.run_record;
  if (task.goes_back) storage::hold_source(task.record.checkpoint.value(), folder, task.record.run);
  if (task.kind == Kind::record_voters) return folder.write_record(task.record, task.disk);
  if (task.kind == Kind::record_pause)
    return folder.write_pause(run.run, run.stamp.attempt, task.lives);
  if (task.kind == Kind::confirm_finish) return folder.set_provisional(run.stamp, false);
  if (task.kind == Kind::prove_writable || task.kind == Kind::prove_room) {
    folder.prove_writable();
    if (std::optional<std::uintmax_t> needed; task.kind == Kind::prove_room)
      require_room(folder, needed);
    return;
  }
  const storage::DiskName disk = folder.claim(run.run, run.stamp.attempt).disk;
  if (task.is_provisional) folder.set_provisional(run.stamp, true);
  if (task.kind != Kind::claim) folder.write_run_record(run, disk);
  if (task.kind == Kind::record_end) folder.set_provisional(run.stamp, false);
}

void bring_up_to_date(storage::RunCommand& recorded, const NamedRun& named) {
  if (recorded.program == named.program_in_first_form) recorded.program = named.command.program;
  if (recorded == named.command_in_first_form) recorded = named.command;
}

void read(DiskView& view, const DiskTask& task, const CheckpointFolder& folder,
          const NamedRun* named) {
  const auto records_in = [](const storage::Listing& listing) {
    return std::pair(listing.newest_record, listing.newest_run_record);
  };
  if (task.keeps_alive != 0 && folder.list().run == task.keeps_alive) folder.touch_lasting_files();
  read_into(view, folder, named, task.is_before_run);
  // A rank may have replaced the record, and its parts, between the listing and the reading.
  while ((task.is_before_run || !view.damage.empty()) &&
         records_in(folder.list()) != records_in(view.report.listing)) {
    view = {.report = {.is_writable = view.report.is_writable}, .failure = view.failure};
    read_into(view, folder, named, task.is_before_run);
  }
  view.claim_touched = folder.time_of_claim(view.report.listing.newest_claim);
}

void run(const DiskTask& task, const CheckpointFolder& folder, const NamedRun* named,
         DiskView& view, const storage::OnProgress& on_progress) {
  const auto try_to = [&](auto step) {
    try {
      step();
    } catch (const std::exception& error) {
      view.failure = error.what();
    }
  };
  if (task.kind == Kind::probe) {
    return try_to([&] {
      view.room_needed = task.room_needed;
      read_into(view, folder, named, task.is_before_run);
      if (named == nullptr || (task.is_before_run && view.report.listing.run == 0)) return;
      view.device = device_that_counts_a_write_in(folder);
      require_room(folder, view.room_needed, on_progress);
    });
  }
  if (task.kind != Kind::read) try_to([&] { write(task, folder); });
  view.report.is_writable = task.kind != Kind::read && view.failure.empty();
  try_to([&] { read(view, task, folder, named); });
}

}  // namespace

void read_into(DiskView& view, const CheckpointFolder& folder, const NamedRun* named,
               bool lists_parts) {
  DiskReport& report = view.report;
  report.listing = folder.examine();
  if (lists_parts) report.parts = folder.list_parts();
  if (named != nullptr) report.input = InputMark::read(folder.files());
  if (named != nullptr) report.paused = folder.read_pause();
  if (named != nullptr) report.requests = storage::requests_on(folder);
  report.is_read = true;
  const auto try_to = [&](std::string_view kind, const storage::Stamp& stamp, auto read) {
    try {
      if (stamp != storage::Stamp()) read(stamp);
    } catch (const std::runtime_error& error) {
      view.damage =
          fmt::format("the newest `{}` file in {} {}", kind, folder.path().string(), error.what());
    }
  };
  try_to("confirmed-", report.listing.newest_record, [&](const storage::Stamp& stamp) {
    view.record = folder.read_record(stamp);
    report.has_record = true;
    report.brief = *view.record;
    report.brief.disk_sets.clear();
    report.brief.names.clear();
    report.last_fruitful = view.record->checkpoint.value_or(storage::Stamp()).attempt.number;
  });
  try_to("named-", report.listing.newest_run_record, [&](const storage::Stamp& stamp) {
    view.run_record = folder.read_run_record(stamp);
    report.is_provisional = folder.is_provisional(stamp);
    if (named != nullptr) bring_up_to_date(view.run_record->command, *named);
    report.command = checksum_of(view.run_record->command);
    report.machines = view.run_record->machines;
  });
}

void DiskWorker::start(const DiskTask& task) {
  Lane& lane = lanes_[task.kind == Kind::probe ? 1 : 0];
  lane = {{}, task.kind, std::make_shared<DiskView>()};
  lane.thread.post([task, view = lane.view, path = folder_, named = named_, progress = progress_] {
    run(task, CheckpointFolder(path), named.get(), *view, [&] { ++*progress; });
  });
}

void DiskWorker::report_to(DiskWatch& watch, Time now) {
  for (Lane& lane : lanes_) {
    if (lane.view && lane.thread.wait({})) watch.finish(lane.kind, *std::exchange(lane.view, {}));
  }
  const auto writes = watch.device() == 0 ? 0 : os::writes_completed(watch.device()).value_or(0);
  watch.tick(now, *progress_ + writes);
}

}  // namespace gridcast::launch
