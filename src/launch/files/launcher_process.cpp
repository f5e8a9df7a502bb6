#include "launch/files/launcher_process.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>

#include <fstream>

#include "launch/files/job_locator.hpp"
#include "os/process_handle.hpp"

namespace gridcast::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kProcess = "process";
constexpr const char* kNameOnceEnded = "gridcast-tells";

// An id means something only in its own namespace.
std::string note_of(int process) {
  std::error_code ignored;
  return fmt::format("{} {}", process, fs::read_symlink("/proc/self/ns/pid", ignored).string());
}

}  // namespace

void LauncherProcess::leave_note(const bootstrap::Mailbox& mailbox) {
  mailbox.leave(kProcess, note_of(::getpid()));
}

void LauncherProcess::count_as_ended() { ::prctl(PR_SET_NAME, kNameOnceEnded); }

LauncherProcess::LauncherProcess(fs::path folder)
    : folder_(std::move(folder)), note_(note_in(folder_)) {
  const auto process = static_cast<int>(std::strtol(note_.c_str(), nullptr, 10));
  if (note_ == note_of(process)) handle_ = os::open_process_handle(process);
}

std::string LauncherProcess::note_in(const fs::path& folder) {
  return bootstrap::Mailbox(folder).read(kProcess).value_or("");
}

bool LauncherProcess::runs() {
  if (has_my_launcher(folder_)) return true;
  pollfd end{.fd = handle_.get(), .events = POLLIN};
  if (!handle_ || ::poll(&end, 1, 0) > 0) return false;
  std::string name;
  std::ifstream(fmt::format("/proc/{}/comm", note_.substr(0, note_.find(' ')))) >> name;
  if (name == kNameOnceEnded) return false;
  for (const fs::path& next : running_launchers(folder_.parent_path())) {
    if (bootstrap::Mailbox(next).read(kProcess) == note_) folder_ = next;
  }
  return true;
}

}  // namespace gridcast::launch
