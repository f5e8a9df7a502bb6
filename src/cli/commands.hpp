// The subcommands. Each has a file of its own, a line here and a line in main.cpp.
//
// Bad input is a std::invalid_argument, thrown before anything starts. It ends the program with its
// message and exit code 2.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

namespace gridcast::cli {

// Runs after the command line has been parsed, and gives the exit code.
using Action = std::function<int()>;

// Plus the number of the signal that ended a command, as shells report it.
inline constexpr int kBySignal = 128;

// Each adds its options to its own subcommand.
Action define_run(CLI::App& command);
Action define_create(CLI::App& command);
Action define_resume(CLI::App& command);
Action define_checkpoints(CLI::App& command);
Action define_messenger(CLI::App& command);
Action define_archivist(CLI::App& command);
Action define_spare(CLI::App& command);
Action define_check(CLI::App& command);
Action define_check_probe(CLI::App& command);
Action define_plan(CLI::App& command);
Action define_report(CLI::App& command);
Action define_status(CLI::App& command);
Action define_retire(CLI::App& command);
Action define_restart(CLI::App& command);
Action define_stop(CLI::App& command);
Action define_story(CLI::App& command);
Action define_trace(CLI::App& command);
Action define_bench(CLI::App& command);
Action define_bench_rank(CLI::App& command);

}  // namespace gridcast::cli
