#include "launch/files/job_locator.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "bootstrap/attempt_note.hpp"
#include "launch/files/launcher_process.hpp"
#include "observe/own_files.hpp"

namespace gridcast::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBeforeKeyFile = "# key-file: ";
constexpr std::string_view kBeforeMailbox = "# mailbox: ";
constexpr std::string_view kBeforeRun = "# run: ";
constexpr std::string_view kBeforeName = "# attempt of: ";

// In a folder that others may write in, only the owner can replace such a file.
bool is_own(const fs::path& file) {
  struct stat name {};
  struct stat target {};
  const auto own = [](const struct stat& it) { return it.st_uid == ::geteuid() || it.st_uid == 0; };
  return ::lstat(file.c_str(), &name) == 0 && ::stat(file.c_str(), &target) == 0 && own(name) &&
         own(target) && (target.st_mode & S_IWOTH) == 0;
}

std::string name_and_addresses(const fs::path& directions) {
  std::ifstream in(directions);
  std::string text;
  for (std::string line; std::getline(in, line);) {
    if (!line.starts_with(kBeforeKeyFile) && !line.starts_with(kBeforeMailbox)) text += line + '\n';
  }
  return text;
}

}  // namespace

bool has_my_launcher(const fs::path& folder) {
  struct stat status {};
  return ::lstat(folder.c_str(), &status) == 0 && status.st_uid == ::geteuid() &&
         ScratchFolder::in_use(folder);
}

void refuse_if_planted(const fs::path& file) {
  std::error_code ignored;
  if (is_own(file) || !fs::exists(file, ignored)) return;
  throw std::invalid_argument(fmt::format(
      "{} is another user's, or open to all, so it may lead to any job. Name the launcher's own "
      "folder, {}/gridcast-*, or none",
      file.string(), ScratchFolder::parent().string()));
}

fs::path directions_in(const fs::path& folder) { return folder / "gridcast-job"; }

void leave_directions(const fs::path& folder, std::span<const config::NodeAddress> addresses,
                      const JobLocator& job) {
  const std::string run = job.run == config::RunId::none ? "" : run_text(job.run);
  const auto attempt = bootstrap::AttemptNote::read(bootstrap::Mailbox(job.mailbox));
  const std::string text = fmt::format(
      "{}{}\n{}{}\n{}{}\n{}{}", kBeforeKeyFile, job.key_file.string(), kBeforeMailbox,
      job.mailbox.string(), kBeforeRun, run,
      attempt ? fmt::format("{}{}\n", kBeforeName, config::job_name_from(attempt->name)) : "",
      config::addresses_text(addresses));
  try {
    observe::replace_file(directions_in(folder), directions_in(folder).concat(".draft"), text);
    // Whatever the umask, since nobody would believe a file that all may write.
    fs::permissions(directions_in(folder), fs::perms::others_write, fs::perm_options::remove);
    if (!run.empty()) observe::replace_file(folder / "run", folder / "run.draft", run + '\n');
  } catch (const std::runtime_error&) {
    // The disk is full, or another machine's launcher is writing the same file.
  }
}

JobLocator read_directions(const fs::path& file) {
  JobLocator found;
  if (!is_own(file)) return found;
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) {
    if (line.starts_with(kBeforeKeyFile)) found.key_file = line.substr(kBeforeKeyFile.size());
    if (line.starts_with(kBeforeMailbox)) found.mailbox = line.substr(kBeforeMailbox.size());
    if (line.starts_with(kBeforeName)) found.attempt_of = line.substr(kBeforeName.size());
    if (line.starts_with(kBeforeRun)) found.run = config::parse_run(line.substr(kBeforeRun.size()));
  }
  // A shared state folder may name another machine's, and then anyone could make one of that name.
  if (!has_my_launcher(found.mailbox)) found.mailbox.clear();
  return found;
}

std::vector<fs::path> running_launchers(const fs::path& parent) {
  std::vector<fs::path> found;
  if (!fs::exists(parent)) return found;
  for (const fs::path& folder : fs::directory_iterator(parent)) {
    if (folder.filename().string().starts_with("gridcast-") && has_my_launcher(folder) &&
        ::access(directions_in(folder).c_str(), R_OK) == 0) {
      found.push_back(folder);
    }
  }
  return found;
}

std::vector<fs::path> launchers_of_only_job(std::string_view if_none) {
  // A command has two folders for a moment, as it goes from one to the next.
  std::vector<fs::path> found;
  std::set<std::string> commands;
  for (const fs::path& folder : running_launchers()) {
    const std::string command = LauncherProcess::note_in(folder);
    if (command.empty() || commands.insert(command).second) found.push_back(folder);
  }
  if (found.empty()) {
    throw std::invalid_argument(fmt::format("no job of yours runs here. {}", if_none));
  }
  // Two jobs that were given one name, and have yet to begin, differ only in their addresses.
  std::set<std::string> jobs;
  for (const fs::path& folder : found) jobs.insert(name_and_addresses(directions_in(folder)));
  if (jobs.size() == 1) return found;
  std::string names;
  for (const fs::path& folder : found) names += ' ' + folder.string();
  throw std::invalid_argument("several jobs run here. Name one:" + names);
}

}  // namespace gridcast::launch
