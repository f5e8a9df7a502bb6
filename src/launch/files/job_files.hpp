// The files in a launcher's temporary folder that its ranks read. They are copies of what this
// process first read, so that restarts, places and attempts do not mind if the user's are replaced.
#pragma once

#include "config/key.hpp"
#include "config/settings.hpp"
#include "launch/layout.hpp"

namespace gridcast::launch {

// The launcher overrides `state` and `key-file` for its ranks, so it must heed the settings itself.
JobSpec with_paths_from_settings(JobSpec job);
config::Key read_shared_key(const JobSpec& job);  // Throws std::invalid_argument.

// Returns the settings that lead to them. Throws std::invalid_argument.
config::SettingTexts write_job_files(const JobSpec& job, const JobLayout& layout,
                                     const std::filesystem::path& folder);

}  // namespace gridcast::launch
