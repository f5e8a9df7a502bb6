// How a subcommand finds a running job, and asks its nodes.
#pragma once

#include <CLI/CLI.hpp>

#include "bootstrap/admin.hpp"

namespace gridcast::cli {

using Replies = std::vector<bootstrap::AdminReply>;

struct JobToAsk {
  std::filesystem::path folder;
  std::filesystem::path addresses;
  std::filesystem::path key_file;
  bootstrap::Addressee job;
  Duration patience = std::chrono::seconds(1);
};

void add_job_folder(CLI::App& command, std::filesystem::path& folder);
void add_running_job(CLI::App& command, JobToAsk& options);
// Fills in what the command line left out.
void locate(JobToAsk& options);
Replies ask_all(const JobToAsk& options, std::span<const config::NodeAddress> addresses);
// Its `rejoin` is the run, if that has begun. Throws if no node has answered.
config::Settings settings_told(const JobToAsk& options, const Replies& replies);

}  // namespace gridcast::cli
