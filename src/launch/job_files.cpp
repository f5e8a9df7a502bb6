#include "launch/job_files.hpp"

#include <unistd.h>

#include "bootstrap/mailbox.hpp"
#include "config/key.hpp"
#include "os/command_line.hpp"

namespace gridcast::launch {

JobSpec with_paths_from_settings(JobSpec job) {
  if (job.state.empty()) job.state = config::given_text(job.settings, "state");
  if (job.cluster.key_file.empty())
    job.cluster.key_file = config::given_text(job.settings, "key-file");
  return job;
}

config::Key read_shared_key(const JobSpec& job) {
  if (job.cluster.key_file.empty()) {
    throw std::invalid_argument(
        "several machines or tasks need the same --key-file; make one with: "
        "(umask 077; head -c 32 /dev/urandom > job.key)");
  }
  return config::Key::read(job.cluster.key_file);
}

config::SettingTexts write_job_files(const JobSpec& job, const JobLayout& layout,
                                     const std::filesystem::path& folder) {
  const std::filesystem::path& given = job.cluster.key_file;
  const std::filesystem::path key = folder / bootstrap::Mailbox::kKey;
  if (given.empty() && layout.machines.size() == 1) {
    config::Key::create_file(key);
  } else {
    read_shared_key(job);
    std::filesystem::copy_file(given, key);
  }
  std::string variables = "PWD=" + os::current_folder() + '\0';  // The first of a name counts.
  for (char** entry = environ; *entry != nullptr; ++entry) variables.append(*entry) += '\0';
  const bootstrap::Mailbox mailbox(folder);
  if (!mailbox.leave(bootstrap::Mailbox::kEnvironment, variables) ||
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
    files["settings"] = folder / "settings.toml";
    // /dev/null will do. A pipe is refused, since an earlier read has emptied it.
    if (std::filesystem::is_character_file(settings)) {
      files["settings"] = settings;
    } else {
      std::filesystem::copy_file(settings, files["settings"]);
    }
  }
  return files;
}

}  // namespace gridcast::launch
