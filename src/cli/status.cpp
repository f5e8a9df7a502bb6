#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "cli/commands.hpp"
#include "cli/job_options.hpp"
#include "launch/directions.hpp"
#include "observe/status_formats.hpp"
#include "runtime/admin.hpp"

namespace gridcast::cli {
namespace {

namespace fs = std::filesystem;
using Replies = std::vector<runtime::AdminReply>;

struct StatusOptions {
  fs::path folder;
  fs::path addresses;
  fs::path key_file;
  Duration patience = std::chrono::seconds(1);
  bool json = false;
  bool prometheus = false;
};

bool is_mine(const fs::path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

// A launcher's temporary folder can be read by its owner alone, and goes when the job ends.
fs::path only_job() {
  std::vector<std::string> found;
  for (const fs::path& folder : fs::directory_iterator(fs::temp_directory_path())) {
    if (folder.filename().string().starts_with("gridcast-") && is_mine(folder) &&
        ::access(launch::directions_in(folder).c_str(), R_OK) == 0) {
      found.push_back(folder);
    }
  }
  if (found.size() == 1) return found.front();
  throw std::invalid_argument(
      found.empty() ? "no job of yours runs here. Name its folder, or --addresses and --key-file"
                    : fmt::format("several jobs run here. Name one: {}", fmt::join(found, " ")));
}

void locate(StatusOptions& options) {
  if (options.folder.empty() && options.addresses.empty()) options.folder = only_job();
  if (options.folder.empty()) options.folder = options.addresses.parent_path();
  if (options.addresses.empty()) {
    // A job that was started by hand has no directions.
    const fs::path directions = launch::directions_in(options.folder);
    options.addresses = fs::exists(directions) ? directions : options.folder / "addresses";
  }
  if (options.key_file.empty()) options.key_file = launch::key_file_named_in(options.addresses);
  if (options.key_file.empty()) options.key_file = options.folder / "key";
}

std::vector<observe::Answer> answers(Replies replies) {
  std::vector<observe::Answer> all;
  for (auto& reply : replies) all.push_back({std::move(reply.status), std::move(reply.problem)});
  return all;
}

observe::Survey take_survey(const StatusOptions& options) {
  const std::vector<runtime::NodeAddress> addresses = runtime::read_addresses(options.addresses);
  const runtime::Key key = runtime::Key::read(options.key_file);
  std::vector<runtime::AdminQuestion> questions;
  for (std::size_t node = 0; node < addresses.size(); ++node) questions.push_back({node_id(node)});

  const Time second_round = std::chrono::steady_clock::now() + options.patience;
  Replies earlier = ask_nodes(addresses, key, questions, options.patience);
  const auto told = std::ranges::find_if(earlier, [](auto& reply) { return !reply.job.empty(); });
  if (told == earlier.end()) {
    throw std::runtime_error(fmt::format("no node answers ({}). Is the job running, with this key?",
                                         earlier.empty() ? "none is listed" : earlier[0].problem));
  }
  const runtime::Settings job = runtime::read_settings(told->job);
  if (job.shape.size() != addresses.size()) {
    throw std::invalid_argument(fmt::format("{} does not list the nodes of a {}",
                                            options.addresses.string(), job.shape.describe()));
  }
  std::this_thread::sleep_until(second_round);
  return {.first_map = job.first_map(),
          .ranks_per_node = job.ranks_per_node,
          .speed = job.speed,
          .heartbeat = job.timeouts.heartbeat,
          .earlier = answers(std::move(earlier)),
          .latest = answers(ask_nodes(addresses, key, questions, options.patience))};
}

}  // namespace

Action define_status(CLI::App& command) {
  const auto options = std::make_shared<StatusOptions>();
  command
      .add_option("state", options->folder, "The job's --state folder, unless it is your only job.")
      ->check(CLI::ExistingDirectory);
  command.add_option("--addresses", options->addresses, "The file that says where nodes listen.")
      ->envname("GRIDCAST_ADDRESSES");
  command
      .add_option("--key-file", options->key_file,
                  "The job's key, if that folder does not lead to it.")
      ->envname("GRIDCAST_KEY_FILE");
  add_time(command, "--patience", options->patience, "For an answer, and between the two rounds.");
  CLI::Option* json = command.add_flag("--json", options->json, "Print JSON.");
  command.add_flag("--prometheus", options->prometheus, "Print metrics.")->excludes(json);
  return [options] {
    locate(*options);
    const observe::Survey survey = take_survey(*options);
    const observe::Diagnosis diagnosis = observe::diagnose(survey);
    if (options->prometheus) {
      fmt::print("{}", observe::status_metrics(survey, diagnosis));
    } else {
      fmt::print("{}", options->json ? status_json(diagnosis) : status_text(diagnosis));
    }
    return 0;
  };
}

}  // namespace gridcast::cli
