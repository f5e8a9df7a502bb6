#include "runtime/checkpoint_settings.hpp"

#include <atomic>
#include <csignal>

#include "base/printable.hpp"
#include "bootstrap/archive_notes.hpp"
#include "bootstrap/attempt_note.hpp"
#include "config/log.hpp"
#include "runtime/checkpoint_witness.hpp"

namespace gridcast::runtime {
namespace {

using bootstrap::Mailbox;

std::atomic<bool> has_had_stop_signal = false;

void listen_for(int signal) {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) { has_had_stop_signal = true; };
  action.sa_flags = SA_RESTART;
  ::sigaction(signal, &action, nullptr);
}

template <class Note>
Note read_note(const std::filesystem::path& mailbox, std::string_view name) {
  return base::from_printable<Note>(Mailbox(mailbox).read(name).value_or("")).value_or(Note());
}

checkpoint::IdleDisks idle_disks_of(const config::Settings& settings) {
  const std::filesystem::path& mailbox = settings.mailbox;
  auto machines = read_note<storage::MachinesNote>(mailbox, storage::MachinesNote::kNote);
  // A script or the program may have chosen another folder than the launcher's.
  std::error_code is_missing;
  if (settings.checkpoint_folder != machines.folder &&
      !std::filesystem::equivalent(settings.checkpoint_folder, machines.folder, is_missing)) {
    machines.names.clear();
  }
  return {std::move(machines),
          [mailbox](const storage::DiskErrand& errand) {
            return Mailbox(mailbox).leave(storage::DiskErrand::kNote, base::to_printable(errand));
          },
          [mailbox] { return read_note<checkpoint::DiskReplies>(mailbox, storage::kRepliesNote); }};
}

storage::ArchiveReport have_archived(const std::filesystem::path& mailbox, Rank process,
                                     const storage::ArchiveRound& round) {
  return bootstrap::ArchiveNotes(Mailbox(mailbox)).have_archived(process, round);
}

void note_time_of_archive(const std::filesystem::path& mailbox, storage::UnixSeconds at) {
  bootstrap::ArchiveNotes(Mailbox(mailbox)).note_time(at);
}

}  // namespace

checkpoint::CheckpointSettings checkpoint_settings_of(const config::Settings& settings) {
  const auto witness = std::make_shared<CheckpointWitness>(settings);
  const auto knows_of_one = std::bind_front(&CheckpointWitness::knows_of_one, witness);
  const auto on_restored = std::bind_front(&CheckpointWitness::on_confirmed, witness);
  const checkpoint::SaveTiming timing{settings.timestep_window, settings.save_every,
                                      settings.record_bytes, settings.record_bytes_in_memory};
  const Mailbox launcher(settings.mailbox);
  const auto named = bootstrap::AttemptNote::read(launcher).value_or(bootstrap::AttemptNote());
  const auto log_info = [log = config::Log(settings)](std::string_view line) { log.info(line); };
  if (!settings.checkpoints_on_disk) {
    if (settings.keeps_checkpoints && named.run != 0) {
      throw std::invalid_argument(
          "checkpoints: with `memory`, a named run would begin afresh in each attempt. Give join() "
          "that only as a default");
    }
    if (settings.stop_signal != 0)
      throw std::invalid_argument("stop-signal: only a job with checkpoints on `disk` can stop so");
    if (!settings.archive.empty())
      throw std::invalid_argument("archive: only a job with checkpoints on `disk` has one");
    return {.racks = settings.racks,
            .near_partners = settings.near_partners,
            .timing = timing,
            .saves_shared_results = settings.saves_shared_results,
            .log_info = log_info,
            .launcher_knows_of_one = knows_of_one,
            .on_restored = on_restored};
  }
  if (settings.checkpoint_folder.empty())
    throw std::invalid_argument("checkpoints: `disk` needs the setting `checkpoint-folder`");
  if (settings.stop_signal != 0) listen_for(settings.stop_signal);
  if (!launcher.read(Mailbox::kSavesToDisk)) launcher.leave(Mailbox::kSavesToDisk);
  return {
      .racks = settings.racks,
      .timing = timing,
      .saves_shared_results = settings.saves_shared_results,
      // The program may change its working directory later.
      .folder = std::filesystem::absolute(settings.checkpoint_folder),
      .disk_interval = settings.disk_interval,
      .disk_timeout = settings.disk_timeout,
      .lost_disks = settings.lost_disks || named.lost_disks,
      .any_grid = settings.any_grid,
      .keep = settings.keep,
      .keep_interval = settings.keep_interval,
      .archive = settings.archive.empty() ? "" : std::filesystem::absolute(settings.archive),
      .archive_interval = settings.archive_interval,
      .archive_part = std::bind_front(have_archived, settings.mailbox, settings.process),
      .on_archived = std::bind_front(note_time_of_archive, settings.mailbox),
      .named_run = named.run,
      .attempt = {named.number, named.nonce},
      .idle = idle_disks_of(settings),
      .on_disk_progress =
          [folder = settings.mailbox] {
            const auto now = Time::clock::now().time_since_epoch().count();
            Mailbox(folder).rewrite(Mailbox::kDiskProgress, std::to_string(now), 0);
          },
      .on_record =
          [folder = named.run != 0 ? settings.mailbox : "",
           note = Mailbox::record(settings.process)](const storage::Stamp& record) {
            Mailbox(folder).rewrite(note, base::to_printable(record), Mailbox::kRoomForRecord);
          },
      .on_confirmed =
          [folder = settings.mailbox](std::time_t written) {
            Mailbox(folder).rewrite(Mailbox::kNewestOnDisk, std::to_string(written), 0);
          },
      .is_asked_to_stop =
          [folder = settings.mailbox] {
            return has_had_stop_signal || Mailbox(folder).read(Mailbox::kStopAtCheckpoint);
          },
      .log_info = log_info,
      .log_warning = [log = config::Log(settings)](std::string_view line) { log.warning(line); },
      .launcher_knows_of_one = knows_of_one,
      .on_restored = on_restored,
      .leave_to_next_attempt =
          [folder = named.run != 0 ? settings.mailbox : ""](std::string_view why) {
            bootstrap::AttemptNote::leave_to_the_next(
                Mailbox(folder),
                "its ranks cannot restore where they now are: " + std::string(why));
          }};
}

}  // namespace gridcast::runtime
