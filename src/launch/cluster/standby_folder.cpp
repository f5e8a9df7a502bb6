#include "launch/cluster/standby_folder.hpp"

#include "base/printable.hpp"
#include "config/key.hpp"
#include "config/quantities.hpp"
#include "config/starters.hpp"
#include "launch/files/job_files.hpp"
#include "launch/files/job_locator.hpp"
#include "launch/files/launcher_process.hpp"
#include "launch/host/named_run.hpp"

namespace gridcast::launch {

std::optional<observe::StandbyReport> read_standby_report(const std::filesystem::path& mailbox) {
  return base::from_printable<observe::StandbyReport>(
      bootstrap::Mailbox(mailbox).read(bootstrap::Mailbox::kStandby).value_or(""));
}

StandbyFolder::StandbyFolder(const JobSpec& job, RunId run) {
  const JobLayout layout(job);
  const std::filesystem::path& folder = scratch_.folder();
  const config::SettingTexts files = write_job_files(job, layout, folder);
  mailbox_.open_stop_pipe();
  LauncherProcess::leave_note(mailbox_);
  if (given_settings(job).checkpoints_on_disk && (run != RunId::none || job.named))
    mailbox_.leave(bootstrap::Mailbox::kSavesToDisk);
  if (job.named) show({.name = job.named->command.name, .waits_because = "it has no place yet"});
  mailbox_.leave(bootstrap::Mailbox::kGracePeriod,
                 config::time_text(given_settings(job).grace_period));
  mailbox_.rewrite(bootstrap::Mailbox::kAbsent, "");
  leave_directions(folder, layout.addresses, {files.at("key-file"), run, folder});
}

StandbyFolder::StandbyFolder(const JobSpec& job, const std::string& waits_because) {
  const std::filesystem::path key = mailbox_.place_of(bootstrap::Mailbox::kKey);
  config::Key::create_file(key);  // It has no node to ask.
  mailbox_.open_stop_pipe();
  LauncherProcess::leave_note(mailbox_);
  mailbox_.leave(bootstrap::Mailbox::kSavesToDisk);
  const bool is_alone =
      job.cluster.hosts.empty() && job.cluster.wiring.empty() && !config::this_task();
  mailbox_.leave(bootstrap::Mailbox::kAbsent, is_alone ? "" : "its other machines");
  show({.name = job.named->command.name, .waits_because = waits_because});
  leave_directions(scratch_.folder(), {}, {key, RunId::none, scratch_.folder()});
}

void StandbyFolder::keep() {
  if (scratch_.keep_now_and_then()) mailbox_.open_stop_pipe();
}

void StandbyFolder::show(const observe::StandbyReport& report, const std::string& awaited) {
  if (std::exchange(shown_, std::pair(report, awaited)) == std::pair(report, awaited)) return;
  mailbox_.leave(bootstrap::Mailbox::kStandby, base::to_printable(report));
  mailbox_.rewrite(bootstrap::Mailbox::kAbsent, awaited);
}

void StandbyFolder::show(const bootstrap::AttemptNote& note) {
  const base::Bytes bytes = base::encode(note);
  if (std::exchange(shown_note_, bytes) != bytes) note.leave(mailbox_);
}

}  // namespace gridcast::launch
