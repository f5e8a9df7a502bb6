// How `gridcast status`, `stop` and `story` find a job. The launcher leaves a file in its temporary
// folder, and in the state folder. It is an address file, whose first comments say where the key
// and that temporary folder are, and what the run is named. The key itself is never put in the
// state folder.
#pragma once

#include <filesystem>
#include <span>

#include "config/addresses.hpp"
#include "config/run_id.hpp"
#include "launch/files/scratch.hpp"

namespace gridcast::launch {

struct JobLocator {
  std::filesystem::path key_file;
  config::RunId run = config::RunId::none;  // Until it has begun.
  std::filesystem::path mailbox;  // Empty unless that launcher is this user's, and runs here.
  std::string attempt_of = {};    // As read: config::job_name_from() of a named run's name.
};

std::filesystem::path directions_in(const std::filesystem::path& folder);

// Once the run has begun, this also leaves its name alone in the file `run`, for scripts.
// Gives up quietly, since the job runs as well without them.
void leave_directions(const std::filesystem::path& folder,
                      std::span<const config::NodeAddress> addresses, const JobLocator& job);

// Throws std::invalid_argument if the file exists, and another user may have written it.
void refuse_if_planted(const std::filesystem::path& file);
// What the file does not say is empty, and so is all that another user may have written.
JobLocator read_directions(const std::filesystem::path& file);

bool has_my_launcher(const std::filesystem::path& folder);
// The temporary folders of this user's launchers on this machine.
std::vector<std::filesystem::path> running_launchers(
    const std::filesystem::path& parent = ScratchFolder::parent());
// The same, if all are of one job, as tasks of mpirun or Slurm are. Otherwise it throws
// std::invalid_argument, which ends with the advice `if_none` if there is none.
std::vector<std::filesystem::path> launchers_of_only_job(std::string_view if_none);

}  // namespace gridcast::launch
