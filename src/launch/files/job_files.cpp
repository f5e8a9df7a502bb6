#include "launch/files/job_files.hpp"

#include <unistd.h>

#include "bootstrap/mailbox.hpp"
#include "config/key.hpp"
#include "launch/host/identity.hpp"
#include "os/command_line.hpp"
#include "os/first_readings.hpp"

namespace gridcast::launch {
namespace {

std::string shared_secret(const JobSpec& job) {
  if (job.cluster.key_file.empty()) {
    throw std::invalid_argument(
        "several machines or tasks need the same --key-file; make one with: "
        "(umask 077; head -c 32 /dev/urandom > job.key)");
  }
  static os::FirstReadings<std::string> secrets;
  return secrets.of(job.cluster.key_file, config::Key::read_secret);
}

}  // namespace

JobSpec with_paths_from_settings(JobSpec job) {
  if (job.state.empty()) job.state = config::given_text(job.settings, "state");
  if (job.cluster.key_file.empty())
    job.cluster.key_file = config::given_text(job.settings, "key-file");
  // The ranks' script may go to another folder.
  if (const std::string archive = config::given_text(job.settings, "archive"); !archive.empty())
    job.settings["archive"] = std::filesystem::absolute(archive);
  return job;
}

config::Key read_shared_key(const JobSpec& job) {
  return config::Key::of_secret(shared_secret(job));
}

config::SettingTexts write_job_files(const JobSpec& job, const JobLayout& layout,
                                     const std::filesystem::path& folder) {
  const std::filesystem::path& given = job.cluster.key_file;
  const std::filesystem::path key = folder / bootstrap::Mailbox::kKey;
  if (given.empty() && layout.machines.size() == 1) {
    config::Key::create_file(key);
  } else {
    config::Key::create_file(key, shared_secret(job));
  }
  std::string variables = "PWD=" + os::current_folder() + '\0';  // The first of a name counts.
  for (char** entry = environ; *entry != nullptr; ++entry) variables.append(*entry) += '\0';
  const bootstrap::Mailbox mailbox(folder);
  if (!mailbox.leave(bootstrap::Mailbox::kEnvironment, variables) ||
      !mailbox.leave(bootstrap::Mailbox::kVariables,
                     launchers_variables(layout, config::Key::read(key))) ||
      (!layout.pool.empty() && !mailbox.leave(bootstrap::Mailbox::kStandby))) {
    throw std::runtime_error("cannot write in " + folder.string());
  }
  const std::filesystem::path addresses = folder / bootstrap::Mailbox::kAddresses;
  config::write_addresses(addresses, layout.addresses);
  config::SettingTexts files = {{"key-file", key},
                                {"addresses", addresses},
                                {"mailbox", folder},
                                {"job-name", layout.job_name}};
  if (const std::string settings = config::given_text(job.settings, "settings");
      !settings.empty()) {
    constexpr std::string_view kCopy = "settings.toml";
    files["settings"] = folder / kCopy;
    if (!mailbox.leave(kCopy, config::text_of_settings_file(settings)))
      throw std::runtime_error("cannot write in " + folder.string());
  }
  return files;
}

}  // namespace gridcast::launch
