// What `gridcast create` and `gridcast resume` do beyond `gridcast run`.
#pragma once

#include <CLI/CLI.hpp>

#include "launch/process/rank_ends.hpp"

namespace gridcast::cli {

void add_resume_options(CLI::App& command, launch::JobSpec& job);

// After parsing: fills in `job.named`, and gives the job the settings that a named run implies.
void name_the_run(launch::JobSpec& job);

// Writes the run's first records, and starts nothing. `sources` has the words of --source.
void create_run(const launch::JobSpec& job, bool from_checkpoint,
                const std::vector<std::string>& sources = {});

// For a storage::OpenCheckpoint, as far as the hard limit allows.
void allow_a_descriptor_for_each_part();

// Gives the command's exit code, or else launch::kTryAgain.
int conclude_attempt(launch::NamedRun& named, const launch::Ending& ending,
                     const launch::RankEnds& ends, bool has_finished, bool reports);

// If the run has ended without some machines. See launch/named/end_letter.hpp.
void tell_those_away_of_end(const launch::NamedRun& named);

}  // namespace gridcast::cli
