// What makes the launchers of several machines one job: one grid, command, build and environment.
//
// The nodes' handshake is what keeps the rest out, since every way into a job leads through it
// (bootstrap/job_config.hpp). Launchers and standbys compare this beforehand, all by the one rule
// below, so that nothing is started in vain and a person is told why.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>

namespace gridcast::launch {

// Checksums, but for the last two.
struct Identity {
  std::uint64_t job = 0;           // The grid, and a benchmark's workload.
  std::uint64_t command = 0;       // The program's name and arguments,
  std::uint64_t command_here = 0;  // and with its folder, which may differ between machines.
  std::uint64_t build = 0;
  std::uint64_t variables = 0;  // Of launchers_variables().
  bool programs_differ = false;
  // In a named run: bootstrap::digest_of_scripts(), and LoadedCode's words. Part of the build.
  std::string scripts = {};

  bool operator==(const Identity&) const = default;
  auto fields() {
    return std::tie(job, command, command_here, build, variables, programs_differ, scripts);
  }
};

// Only the last can pass while a launcher runs.
enum class IdentityDifference : std::uint8_t { none, job, command, variables, build };
IdentityDifference difference(const Identity& one, const Identity& other);

// Digests of variables are too long to pass on for every machine. So each keeps its peers', by
// which it can name the variables that differ.
class HeardVariables {
 public:
  explicit HeardVariables(std::string own) : own_(std::move(own)) {}

  const std::string& own() const { return own_; }
  void hear(const std::string& digest);
  // What differs from the machines called `others`, and what to do. Empty if nothing does.
  std::string explain(const Identity& own, const Identity& other, const std::string& others) const;

 private:
  std::string own_;
  std::map<std::uint64_t, std::string> by_checksum_;
};

}  // namespace gridcast::launch
