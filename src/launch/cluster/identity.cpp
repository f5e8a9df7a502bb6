#include "launch/cluster/identity.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"
#include "base/codec.hpp"
#include "bootstrap/scripts.hpp"
#include "config/quantities.hpp"
#include "config/starters.hpp"
#include "config/variables.hpp"
#include "launch/layout.hpp"
#include "launch/process/held_program.hpp"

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

std::string launchers_variables(const JobLayout& layout, const config::Key& key) {
  os::Environment own = os::first_environment();
  const os::Environment inherited = config::environment_of_task();
  if (inherited.empty()) own["PWD"] = os::current_folder();
  return config::variables_digest(own, inherited, layout.may_differ, key);
}

// Paths and addresses may differ from machine to machine, so they are left out of the job.
Identity identity_of(const JobSpec& job, const JobLayout& layout, const std::string& variables) {
  Identity identity{
      .job = base::checksum(fmt::format(
          "{} {} {} {} {}", job.map.shape().describe(), config::nodes_text(job.map.live_nodes()),
          config::links_text(job.map.cuts()), job.ranks_per_node, job.terms)),
      .variables = base::checksum(variables),
      .programs_differ = layout.programs_differ};
  if (!job.terms.empty() || layout.machines.size() == 1) return identity;
  std::vector<std::string> command = job.program;
  const HeldProgram& program = HeldProgram::named(command.front());
  identity.build = program.digest();
  if (job.named) identity.scripts = bootstrap::digest_of_scripts(program.path(), command);
  identity.command_here = base::checksum(base::encode(command));
  command.front() = std::filesystem::path(command.front()).filename();
  identity.command = base::checksum(base::encode(command));
  return identity;
}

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
