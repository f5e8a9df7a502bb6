// What a named run is, and whether it has ended. These fields are stored: see
// docs/checkpoint-format.md.
#pragma once

#include <map>
#include <string>

#include "storage/record.hpp"

namespace gridcast::storage {

// All that must be the same in each attempt.
struct RunCommand {
  std::string name;
  std::vector<std::string> program;             // With its arguments.
  std::map<std::string, std::string> settings;  // Those given that can change a result's bits.

  bool operator==(const RunCommand&) const = default;
  auto fields() { return std::tie(name, program, settings); }
};

enum class RunState : std::uint8_t { open, stopped, finished };

// Each attempt writes one when it begins, and another if it ends the run. The newest counts.
struct RunRecord {
  std::uint64_t run = 0;
  Stamp stamp;  // Its call is the RunState.
  RunCommand command;
  std::uint64_t machines = 0;  // A checksum of the attempt's hosts.

  RunState state() const { return static_cast<RunState>(stamp.call); }
  auto fields() { return std::tie(run, stamp, command, machines); }
};

inline Stamp stamp_of(const AttemptId& attempt, RunState state) {
  return {attempt, static_cast<std::uint64_t>(state)};
}

}  // namespace gridcast::storage
