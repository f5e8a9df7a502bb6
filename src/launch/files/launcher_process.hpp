// The command behind a launcher's folder, as `gridcast stop` sees it. That of a named run, or of a
// job with standbys, has one folder after another, so the end of one is not the end of the job.
#pragma once

#include "bootstrap/mailbox.hpp"

namespace gridcast::launch {

class LauncherProcess {
 public:
  // For such a command, in each of its folders.
  static void leave_note(const bootstrap::Mailbox& mailbox);
  static std::string note_in(const std::filesystem::path& folder);  // Empty for other commands.
  // For one that only stays to tell others of the end, and so need not be waited for.
  static void count_as_ended();

  explicit LauncherProcess(std::filesystem::path folder);

  // Whether it still runs. This also follows it to its next folder.
  bool runs();
  // The last that it was seen to have.
  const std::filesystem::path& folder() const { return folder_; }

 private:
  std::filesystem::path folder_;
  std::string note_;
  os::Descriptor handle_;  // Empty if only its folder can be watched.
};

}  // namespace gridcast::launch
