// The two subcommands that read flight recordings.
#include <fmt/format.h>

#include <set>

#include "bootstrap/mailbox.hpp"
#include "cli/commands.hpp"
#include "cli/output_file.hpp"
#include "launch/files/job_locator.hpp"
#include "observe/story.hpp"
#include "observe/trace.hpp"
#include "observe/wording.hpp"

namespace gridcast::cli {
namespace {

using Folders = std::vector<std::filesystem::path>;

std::shared_ptr<Folders> add_folders(CLI::App& command) {
  auto folders = std::make_shared<Folders>();
  command
      .add_option("state", *folders,
                  "The job's --state folder, or each machine's copy of it, unless it is your only "
                  "running job.")
      ->check(CLI::ExistingDirectory);
  return folders;
}

// A run in which nothing went wrong leaves only its launcher's directions.
bool a_later_run_used(const std::filesystem::path& folder,
                      std::span<const observe::Recording> recordings) {
  const std::filesystem::path file = launch::directions_in(folder);
  const launch::JobLocator last = launch::read_directions(file);
  const std::string& name = recordings.front().job_name;
  if (last.run == config::RunId::none || name.ends_with(run_text(last.run))) return false;
  if (recordings.front().attempt &&
      last.attempt_of == config::job_name_from(name.substr(0, name.rfind('/'))))
    return false;
  const auto written = std::chrono::file_clock::to_sys(std::filesystem::last_write_time(file));
  return written.time_since_epoch() > observe::first_start(recordings);
}

// Also turns the folder of a running launcher, or none at all, into that job's state folder.
std::vector<observe::Recording> load(Folders& folders) {
  if (folders.empty()) folders = launch::launchers_of_only_job("Name its --state folder");
  for (std::filesystem::path& folder : folders) {
    if (!launch::has_my_launcher(folder)) continue;
    if (const auto state = bootstrap::Mailbox(folder).read(bootstrap::Mailbox::kState))
      folder = *state;
  }
  // Launchers may share one.
  std::set<std::filesystem::path> seen;
  std::erase_if(folders, [&](const auto& folder) { return !seen.insert(folder).second; });
  observe::Recordings found = observe::load_recordings(folders);
  for (const std::filesystem::path& file : found.unreadable) {
    fmt::print(stderr, "gridcast: skipping {}: damaged, or of another version\n", file.string());
  }
  if (!found.readable.empty() && a_later_run_used(folders.front(), found.readable)) {
    found.of_earlier_runs += std::exchange(found.readable, {}).size();
  }
  if (found.of_earlier_runs > 0) {
    fmt::print(stderr, "gridcast: skipping {} of earlier runs\n",
               observe::counted(found.of_earlier_runs, "recording"));
  }
  if (found.readable.empty()) {
    throw std::invalid_argument(fmt::format(
        "{} holds no flight recording. Nodes save one on a failure or SIGTERM, or with --trace",
        folders.front().string()));
  }
  return std::move(found.readable);
}

observe::Hosts hosts_named_in(const std::filesystem::path& folder) {
  try {
    return config::host_names(config::read_addresses(launch::directions_in(folder)));
  } catch (const std::invalid_argument&) {
    return {};  // A job that was started by hand leaves no directions.
  }
}

}  // namespace

Action define_story(CLI::App& command) {
  return [folders = add_folders(command)] {
    const std::vector<observe::Recording> recordings = load(*folders);
    const std::vector<std::string> lines =
        observe::tell_story(recordings, hosts_named_in(folders->front()));
    fmt::print("From {} of a {}{}\n", observe::counted(recordings.size(), "recording"),
               recordings.front().shape.describe(),
               lines.empty() ? ": nothing went wrong." : ". Who saw each thing is in brackets.");
    for (const std::string& line : lines) fmt::print("{}\n", line);
    return 0;
  };
}

Action define_trace(CLI::App& command) {
  const auto file = std::make_shared<std::filesystem::path>("trace.json");
  command.add_option("-o,--output", *file, "The trace to write.")->capture_default_str();
  return [folders = add_folders(command), file] {
    const std::vector<observe::Recording> recordings = load(*folders);
    write_file(*file, [&](std::ostream& out) { observe::write_trace(recordings, out); });
    fmt::print("Open {} at https://ui.perfetto.dev\n", file->string());
    return 0;
  };
}

}  // namespace gridcast::cli
