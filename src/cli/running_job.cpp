#include "cli/running_job.hpp"

#include <fmt/format.h>

#include "bootstrap/attempt_note.hpp"
#include "launch/files/job_locator.hpp"

namespace gridcast::cli {

namespace fs = std::filesystem;

void add_job_folder(CLI::App& command, fs::path& folder) {
  command.add_option("state", folder, "The job's --state folder, unless it is your only job.")
      ->check(CLI::ExistingDirectory);
}

void locate(JobToAsk& options) {
  if (options.folder.empty() && options.addresses.empty()) {
    options.folder =
        launch::launchers_of_only_job("Name its folder, or --addresses and --key-file").front();
  }
  if (options.folder.empty()) options.folder = options.addresses.parent_path();
  if (options.addresses.empty()) {
    // A job that was started by hand has no directions.
    const fs::path file = launch::directions_in(options.folder);
    options.addresses = fs::exists(file) ? file : options.folder / "addresses";
    launch::refuse_if_planted(options.addresses);
  }
  const launch::JobLocator directions = launch::read_directions(options.addresses);
  if (directions.run != config::RunId::none) options.job = {directions.run};
  // The launcher's own copy is still right if the user's file has been replaced.
  if (options.key_file.empty())
    options.key_file =
        directions.mailbox.empty() ? directions.key_file : directions.mailbox / "key";
  if (options.key_file.empty()) options.key_file = options.folder / "key";
}

Replies ask_all(const JobToAsk& options, std::span<const config::NodeAddress> addresses) {
  std::vector<bootstrap::AdminQuestion> questions;
  for (std::size_t node = 0; node < addresses.size(); ++node) questions.push_back({node_id(node)});
  return bootstrap::ask_nodes(addresses, config::Key::read(options.key_file), questions,
                              options.patience, options.job);
}

config::Settings settings_told(const JobToAsk& options, const Replies& replies) {
  const launch::JobLocator directions = launch::read_directions(options.addresses);
  const auto told = std::ranges::max_element(replies, {}, [](auto& it) {
    return std::pair(it.status && it.status->member, it.job.size());
  });
  // Whatever answers for a launcher that has no run yet is another job.
  const bool is_founding = !directions.mailbox.empty() && directions.run == config::RunId::none;
  if (told != replies.end() && !told->job.empty() && !is_founding) {
    config::SettingTexts texts = told->job;
    texts.emplace("rejoin", "");
    return config::read_settings(texts);
  }
  const auto attempt = bootstrap::AttemptNote::read(bootstrap::Mailbox(directions.mailbox));
  if (attempt && !attempt->waits_because.empty()) {
    throw std::runtime_error(
        fmt::format("run {} waits here, because {}", attempt->name, attempt->waits_because));
  }
  if (bootstrap::Mailbox(directions.mailbox).read(bootstrap::Mailbox::kFinishesLast))
    throw std::runtime_error(
        "no node answers. The job is finishing, and waits only for this machine");
  const auto absent = bootstrap::Mailbox(directions.mailbox).read(bootstrap::Mailbox::kAbsent);
  if (absent && !absent->empty()) {
    throw std::runtime_error("no node answers. The launcher here waits for " + *absent);
  }
  throw std::runtime_error(fmt::format("no node answers ({}). Is the job running, with this key?",
                                       replies.empty() ? "none is listed" : replies[0].problem));
}

void add_running_job(CLI::App& command, JobToAsk& options) {
  add_job_folder(command, options.folder);
  command.add_option("--addresses", options.addresses, "The file that says where nodes listen.")
      ->envname("GRIDCAST_ADDRESSES");
  command
      .add_option("--key-file", options.key_file,
                  "The job's key, if that folder does not lead to it.")
      ->envname("GRIDCAST_KEY_FILE");
  command
      .add_option("--job-name", options.job.job_name, "That of a job which was started by hand.")
      ->envname("GRIDCAST_JOB_NAME");
}

}  // namespace gridcast::cli
