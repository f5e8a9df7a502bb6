#include "launch/standby_folder.hpp"

#include "base/printable.hpp"
#include "config/quantities.hpp"
#include "launch/job_files.hpp"
#include "launch/job_locator.hpp"
#include "launch/launcher_process.hpp"

namespace gridcast::launch {

StandbyFolder::StandbyFolder(const JobSpec& job, RunId run) {
  const JobLayout layout(job);
  const std::filesystem::path& folder = scratch_.folder();
  const config::SettingTexts files = write_job_files(job, layout, folder);
  mailbox_.open_stop_pipe();
  LauncherProcess::leave_note(mailbox_);
  if (given_settings(job).checkpoints_on_disk && run != RunId::none)
    mailbox_.leave(bootstrap::Mailbox::kSavesToDisk);
  mailbox_.leave(bootstrap::Mailbox::kGracePeriod,
                 config::time_text(given_settings(job).grace_period));
  mailbox_.rewrite(bootstrap::Mailbox::kAbsent, "");
  leave_directions(folder, layout.addresses, {files.at("key-file"), run, folder});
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
