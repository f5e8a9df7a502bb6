#include "launch/host/identity.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"
#include "config/quantities.hpp"
#include "config/variables.hpp"

namespace gridcast::launch {
namespace {

// As among nodes, a script that only one of them has does not count.
bool scripts_differ(std::string_view one, std::string_view other) {
  if (one == other) return false;
  for (const std::string_view ours : config::words(one, " ")) {
    for (const std::string_view theirs : config::words(other, " ")) {
      if (theirs != ours && theirs.starts_with(ours.substr(0, ours.find('=') + 1))) return true;
    }
  }
  return false;
}

}  // namespace

IdentityDifference difference(const Identity& one, const Identity& other) {
  const bool is_one_program = !one.programs_differ || !other.programs_differ;
  if (one.job != other.job) return IdentityDifference::job;
  if (is_one_program && one.command != other.command) return IdentityDifference::command;
  if (one.variables != other.variables) return IdentityDifference::variables;
  const bool builds_differ = one.build != other.build || scripts_differ(one.scripts, other.scripts);
  return is_one_program && builds_differ ? IdentityDifference::build : IdentityDifference::none;
}

void HeardVariables::hear(const std::string& digest) {
  by_checksum_.emplace(base::checksum(digest), digest);
}

std::string HeardVariables::explain(const Identity& own, const Identity& other,
                                    const std::string& others) const {
  switch (difference(own, other)) {
    case IdentityDifference::none:
      return "";
    case IdentityDifference::job:
      return fmt::format(
          "the grid, the ranks on a node, or the workload and its options differ from those given "
          "on {}. Run the same command on every machine",
          others);
    case IdentityDifference::command:
      return fmt::format(
          "the program or its arguments differ on {}. If they are one job all the same, add "
          "--programs-differ on every machine. If not, give each job its own --job-name",
          others);
    case IdentityDifference::build:
      return fmt::format(
          "this machine and {} have different builds of the program. Give all the same file. If "
          "they differ on purpose, add --programs-differ on every machine",
          others);
    case IdentityDifference::variables:
      break;
  }
  const auto theirs = by_checksum_.find(other.variables);
  return fmt::format("this machine and {} {}", others,
                     theirs != by_checksum_.end()
                         ? config::explain_variables(own_, theirs->second)
                         : "differ in their folders or variables, which other launchers name");
}

}  // namespace gridcast::launch
