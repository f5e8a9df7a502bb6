#include "bootstrap/job_config.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <unistd.h>

#include <set>

#include "base/checksum.hpp"
#include "bootstrap/admin.hpp"
#include "bootstrap/attempt_note.hpp"
#include "bootstrap/loaded_code.hpp"
#include "bootstrap/local_socket.hpp"
#include "bootstrap/modules.hpp"
#include "bootstrap/scripts.hpp"
#include "bootstrap/seats_note.hpp"
#include "config/log.hpp"
#include "config/placement_text.hpp"
#include "config/quantities.hpp"
#include "config/spares_text.hpp"
#include "config/starters.hpp"
#include "config/variables.hpp"
#include "os/command_line.hpp"
#include "os/machine.hpp"
#include "os/program_digest.hpp"
#include "sources.hpp"

namespace gridcast::bootstrap {
namespace {

// The terms that are no settings. They sort after `programs-differ`, which is the better complaint.
constexpr const char* kCommand = "the command";
constexpr const char* kLaunchersVariables = "the launcher's variables";
constexpr const char* kBuild = "the program's build";
constexpr const char* kModules = "the program's modules";
constexpr const char* kVariables = "the variables";

config::Key read_key(const config::Settings& settings) {
  if (!settings.key_file.empty()) return config::Key::read(settings.key_file);
  if (settings.ranks().processes() > 1) {
    throw std::invalid_argument(
        "a job of several processes needs a key-file; `gridcast run` makes one by itself");
  }
  const config::Digest secret = config::random_digest();
  return config::Key(std::as_bytes(std::span(secret)));
}

// A machine's own name often resolves to a loopback address, or at first to nothing. A socket at a
// link-local address is tied to its card, which may be missing, or come back as another.
std::string interface_for(const std::string& host) {
  in6_addr ignored{};
  if (config::is_link_local(host)) return "::";
  if (host == "localhost") return "127.0.0.1";
  const bool numeric = ::inet_pton(AF_INET, host.c_str(), &ignored) == 1 ||
                       ::inet_pton(AF_INET6, host.c_str(), &ignored) == 1;
  return numeric ? host : "0.0.0.0";
}

std::string shortened(const std::string& text) {
  constexpr std::size_t kLongest = 80;
  if (text.empty()) return "none";
  if (text.size() <= kLongest) return text;
  return fmt::format("{:.40}... (checksum {:x})", text, base::checksum(text));
}

// The run is part of the name, which sockets and recordings go by.
config::Settings with_run(config::Settings settings) {
  const Mailbox launcher(settings.mailbox);
  settings.run = launcher.run();
  if (settings.run == config::RunId::none) {
    settings.run = settings.rejoin;
    return settings;
  }
  settings.rejoin = config::RunId::none;
  settings.key_file = launcher.place_of(Mailbox::kKey);
  settings.job_name += '/' + run_text(settings.run);
  if (const auto attempt = AttemptNote::read(launcher); attempt && settings.checkpoints_on_disk) {
    settings.is_too_late_to_found = !AttemptNote::take_founders_place(launcher, settings.process);
    if (!settings.is_too_late_to_found) settings.absent = attempt->absent;
    settings.timeouts.retires_between_saves = true;
  }
  // A program may join another job than the launcher's.
  if (SeatsNote note = SeatsNote::read(launcher);
      settings.spares.allows(note.moves, settings.shape))
    settings.seats = std::move(note.moves);
  settings.hosts_may_change = launcher.read(Mailbox::kStandby).has_value();
  return settings;
}

}  // namespace

std::string own_command_digest() {
  std::vector<std::string> command = os::command_line();
  if (command.empty()) return "";
  std::string program = std::filesystem::path(command.front()).filename();
  if (command.size() == 1) return program;
  const std::span words = std::span(command).subspan(1);
  const auto script = std::ranges::find_if(words, [](auto& it) { return !it.starts_with('-'); });
  if (script != words.end() && is_executable_script(*script)) {
    *script = std::filesystem::path(*script).filename();
  }
  std::string arguments;
  for (const std::string& word : words) arguments += word + '\0';
  return fmt::format("{} (arguments with checksum {:x})", program, base::checksum(arguments));
}

std::string own_variables_digest(const config::Settings& settings, const config::Key& key) {
  const Mailbox launcher(settings.mailbox);
  const os::Environment inherited =
      launcher.run() == config::RunId::none
          ? config::environment_of_task()
          : os::read_environment(launcher.place_of(Mailbox::kEnvironment));
  return config::variables_digest(os::first_environment(), inherited, settings.may_differ, key);
}

std::vector<config::HostPort> listening_places(const config::Settings& settings,
                                               const config::NodeAddress& own) {
  std::set<config::HostPort> places;
  const auto add = [&](const config::HostPort& place) {
    places.insert(
        {settings.listen.empty() ? interface_for(place.host) : settings.listen, place.port});
  };
  add(own.main);
  for (const auto& [side, place] : own.sides) add(place);
  std::vector<config::HostPort> needed;
  for (const config::HostPort& place : places) {
    const bool covered = place.host != "0.0.0.0" && !config::is_ipv6(place.host) &&
                         places.contains({"0.0.0.0", place.port});
    if (!covered && (place.host == "::" || !places.contains({"::", place.port})))
      needed.push_back(place);
  }
  return needed;
}

JobConfig JobConfig::from_files(const config::Settings& given, bool is_second_process) {
  const config::Settings settings = with_run(given);
  JobConfig job{
      .settings = settings, .key = read_key(settings), .is_second_process = is_second_process};
  if (!settings.programs_differ) {
    job.command = own_command_digest();
    job.build = fmt::format("{:x} {:x}", os::own_build_digest(), own_script_digest());
    job.modules = own_modules_digest(settings.modules);
    if (const Mailbox launcher(settings.mailbox);
        settings.slot() == 0 && AttemptNote::read(launcher)) {
      LoadedCode::leave(launcher,
                        fmt::format("build={:x} {}", base::checksum(job.build), job.modules),
                        settings.modules);
    }
  }
  job.variables = own_variables_digest(settings, job.key);
  if (const auto digest = Mailbox(settings.mailbox).read(Mailbox::kVariables))
    job.launchers_variables = fmt::format("{:x}", base::checksum(*digest));
  if (settings.addresses.empty()) {
    if (settings.shape.size() > 1) {
      throw std::invalid_argument(fmt::format(
          "a {} needs `addresses`; `gridcast run` sets them by itself", settings.shape.describe()));
    }
    job.open_local_socket();
    return job;
  }
  std::error_code ignored;
  job.addresses_written = last_write_time(settings.addresses, ignored);
  const std::vector<config::NodeAddress> addresses = config::read_addresses(settings.addresses);
  if (addresses.size() != settings.shape.size()) {
    throw std::invalid_argument(fmt::format("{} lists {} nodes, but the {} has {}",
                                            settings.addresses.string(), addresses.size(),
                                            settings.shape.describe(), settings.shape.size()));
  }
  if (settings.job_name.empty())
    job.settings.job_name = config::job_name_from(config::addresses_text(addresses));
  if (config::is_of_another_program(settings.rejoin, job.program())) {
    job.settings.run = job.settings.rejoin = config::RunId::none;
  }
  job.settings.hosts = config::host_names(addresses);
  if (settings.keeps_checkpoints && !settings.machines.is_known())
    job.settings.machines = config::machines_of(addresses);
  const config::NodeAddress& own = addresses[index(settings.node())];
  const Map map = settings.first_map();
  for (const Direction side : kDirections) {
    if (const std::optional<NodeId> neighbour = map.across(settings.node(), side)) {
      job.neighbours[side] = own.way_to(addresses[index(*neighbour)], side);
    }
    if (own.facing(side).host != own.main.host) job.own_wires.insert(side);
  }
  job.open_local_socket();
  if (job.hosts_node()) job.listen_at(own);
  return job;
}

void JobConfig::listen_at(const config::NodeAddress& own) {
  for (config::HostPort place : listening_places(settings, own)) {
    const bool is_on_a_card = settings.listen.empty();
    listeners.push_back(listen_on(place, is_on_a_card ? Absence::passes : Absence::is_an_error));
    if (!is_absent(place)) continue;
    config::Log::of_node(settings).warning(fmt::format(
        "no card has {} for now; if that address is forwarded here, set `listen`", place.text()));
  }
  listeners.push_back(listen_locally(local_admin_name(own.main, key)));
}

void JobConfig::open_local_socket() {
  const bool wanted = settings.ranks_per_node > 1 || settings.spares.has_spares() ||
                      (settings.shares_memory() && settings.shape.size() > 1);
  if (wanted && hosts_node()) listeners.push_back(listen_locally(local_name(settings.node())));
}

std::string JobConfig::local_name(NodeId node) const {
  // If only a second process calls there, a standby on a frozen node's machine needs another name.
  const bool is_for_one_launcher = settings.ranks_per_node == 1 && !settings.shares_memory();
  return local_name_of(
      fmt::format("local {} {} {} {} {}", settings.job_name, settings.stage, index(node),
                  os::clock_name(), is_for_one_launcher ? settings.mailbox.string() : ""),
      key);
}

AgreedSettings JobConfig::terms() const {
  const Map map = settings.first_map();
  const std::set<NodeId> dead(settings.dead.begin(), settings.dead.end());
  std::string algorithms;
  for (const auto& [collective, algorithm] : settings.algorithms) {
    algorithms += fmt::format("{}={} ", name(collective), algorithm);
  }
  return {
      {"version", GRIDCAST_SOURCES},
      {"grid", settings.shape.describe()},
      {"ranks-per-node", std::to_string(settings.ranks_per_node)},
      {"emulate", settings.emulate ? "true" : "false"},
      {"ports", std::to_string(ports_of(settings.forwarding))},
      {"forwarding", std::string(name(settings.forwarding))},
      {"bandwidth",
       settings.speed.is_guess ? "auto" : config::rate_text(settings.speed.bytes_per_second)},
      {"latency", config::time_text(settings.speed.latency)},
      {"placement", shortened(config::placement_text(settings.placement, settings.shape))},
      {"machine-bandwidth", config::rate_text(settings.placement.bytes_per_second(settings.speed))},
      {"spares", shortened(config::spares_text(settings.spares, settings.shape))},
      {"checkpoints", settings.checkpoints_on_disk ? "disk"
                      : settings.keeps_checkpoints ? "memory"
                                                   : "none"},
      {"lost-disks", settings.lost_disks ? "true" : "false"},
      {"keep", std::to_string(settings.keep)},
      {"keep-interval", config::time_text(settings.keep_interval)},
      // Machines may mount it in different places.
      {"archive", settings.archive.empty() ? "none" : "a folder"},
      {"archive-interval", config::time_text(settings.archive_interval)},
      {"near-partners", settings.near_partners ? "true" : "false"},
      {"racks", shortened(config::placement_text(settings.racks, settings.shape))},
      {"real-machines", shortened(config::placement_text(settings.machines, settings.shape))},
      {"dead", shortened(config::nodes_text(std::vector(dead.begin(), dead.end())))},
      {"cut", shortened(config::links_text(map.cuts()))},
      {"algorithms", shortened(algorithms)},
      {"rounds", settings.allows_rounds ? "true" : "false"},
      {"encrypt", settings.encrypt ? "true" : "false"},
      {"job-name", shortened(settings.job_name)},
      {"programs-differ", settings.programs_differ ? "true" : "false"},
      {kCommand, command},
      {kBuild, build},
      {kModules, modules},
      {kVariables, variables},
      {kLaunchersVariables, launchers_variables},
      {"heartbeat", config::time_text(settings.timeouts.heartbeat)},
      {"evict-silent", settings.timeouts.evicts_silent_nodes ? "true" : "false"},
      {"suspicion-timeout", config::time_text(settings.timeouts.suspicion)}};
}

std::optional<std::string> JobConfig::disagreement(const AgreedSettings& theirs,
                                                   const std::string& who) const {
  for (const auto& [setting, mine] : terms()) {
    const auto found = theirs.find(setting);
    if (found != theirs.end() && found->second == mine) continue;
    if (setting == kCommand && found != theirs.end()) {
      return fmt::format(
          "{} runs {}, and {} runs {}. If they are one job all the same, give all of it "
          "--programs-differ, or GRIDCAST_PROGRAMS_DIFFER=true",
          settings.who(), mine, who, found->second);
    }
    if (setting == kModules && (found == theirs.end() || !modules_differ(mine, found->second)))
      continue;
    // With another version, that is the better complaint.
    if ((setting == kBuild || setting == kLaunchersVariables) &&
        (!theirs.contains("version") || theirs.at("version") != GRIDCAST_SOURCES)) {
      continue;
    }
    if (setting == kBuild || setting == kModules) {
      return fmt::format(
          "{} and {} run different builds of the program, its scripts or its libraries. If that is "
          "on purpose, give all of the job --programs-differ, or GRIDCAST_PROGRAMS_DIFFER=true",
          settings.who(), who);
    }
    if (setting == kVariables && found != theirs.end()) {
      return fmt::format("{} and {} {}", settings.who(), who,
                         config::explain_variables(mine, found->second));
    }
    return fmt::format("`{}` must be the same everywhere, but {} has {} and {} has {}", setting,
                       settings.who(), mine, who, found == theirs.end() ? "none" : found->second);
  }
  return std::nullopt;
}

}  // namespace gridcast::bootstrap
