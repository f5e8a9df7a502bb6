// A folder like a launcher's, by which `gridcast status` and `stop` find a host that has no place.
#pragma once

#include "base/codec.hpp"
#include "bootstrap/attempt_note.hpp"
#include "launch/files/scratch.hpp"
#include "launch/layout.hpp"
#include "observe/standby_report.hpp"

namespace gridcast::launch {

// From the launcher with this folder, if its job has standby machines.
std::optional<observe::StandbyReport> read_standby_report(const std::filesystem::path& mailbox);

class StandbyFolder {
 public:
  StandbyFolder(const JobSpec& job, RunId run);
  // For a named run whose launcher cannot be made. Throws os::Unavailable.
  StandbyFolder(const JobSpec& job, const std::string& waits_because);

  // `awaited` is empty while the run has a launcher in reach.
  void show(const observe::StandbyReport& report, const std::string& awaited);
  void show(const bootstrap::AttemptNote& note);
  void keep();  // For each tick.
  bootstrap::Mailbox& mailbox() { return mailbox_; }

 private:
  ScratchFolder scratch_;
  bootstrap::Mailbox mailbox_{scratch_.folder()};
  std::optional<std::pair<observe::StandbyReport, std::string>> shown_;
  base::Bytes shown_note_;
};

}  // namespace gridcast::launch
