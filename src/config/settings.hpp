// Every setting, in one table. A setting called `ranks-per-node` is the flag --ranks-per-node, the
// variable GRIDCAST_RANKS_PER_NODE and the key ranks_per_node of the settings file, in that order
// of rank. Bad settings throw std::invalid_argument, which says which one, from where, and why.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "config/impairment.hpp"
#include "config/run_id.hpp"
#include "grid/event.hpp"
#include "grid/forwarding.hpp"
#include "grid/map.hpp"
#include "grid/placement.hpp"
#include "grid/rank_table.hpp"
#include "grid/timeouts.hpp"
#include "observe/wording.hpp"

namespace gridcast::config {

enum class Transport : std::uint8_t { automatic, tcp, memory };
enum class LogLevel : std::uint8_t { debug, info, warning, off };

// The process signals itself when its node passes `point` for the `count`th time.
struct FaultInjection {
  EventKind kind{};
  std::size_t count = 1;
  int signal = 0;
};

struct Settings {
  Shape shape;
  ProcessNumber process = 0;
  std::uint32_t ranks_per_node = 1;
  bool emulate = true;
  Forwarding forwarding = Forwarding::router;
  LinkSpeed speed;
  Placement placement;
  bool placement_given = false;  // If not, a launcher or an exchange fills in what it finds.
  Holders spares;
  bool keeps_checkpoints = false;
  bool near_partners = false;  // See grid/needed_nodes.hpp.
  bool checkpoints_on_disk = false;
  std::filesystem::path checkpoint_folder;
  std::optional<Duration> timestep_window;
  std::uint64_t save_every = 0;  // 0: off.
  bool saves_shared_results = true;
  std::size_t record_bytes = 0;
  std::size_t record_bytes_in_memory = 0;  // The rest only if it can lie in files.
  Duration disk_interval{};
  Duration disk_timeout{};
  bool lost_disks = false;
  bool any_grid = false;
  std::size_t keep = 0;
  Duration keep_interval{};
  std::filesystem::path archive;
  Duration archive_interval{};
  int stop_signal = 0;
  Placement racks;
  Placement machines;  // Only with checkpoints. Unless it is given, a JobConfig fills it in.
  std::vector<NodeId> dead;
  std::vector<Link> cut;
  std::map<Collective, std::string> algorithms;
  Timeouts timeouts;
  Transport transport = Transport::automatic;
  std::size_t path_window = 0;  // 0 if links do not share one.
  std::filesystem::path window_table;
  std::filesystem::path casting_votes;
  std::optional<std::size_t> link_streams;
  bool allows_rounds = true;
  // setting_table.cpp says why `encrypt`, `trace` and `summary` are off, and when to turn them on.
  bool encrypt = false;
  bool compress = true;
  bool exit_hook = true;
  std::optional<bool> pin;
  std::optional<bool> vmac;
  std::filesystem::path addresses;
  std::filesystem::path key_file;
  std::string job_name;
  RunId rejoin = RunId::none;
  bool programs_differ = false;
  std::string may_differ;
  std::string modules;
  Duration grace_period{};
  std::string listen;
  std::filesystem::path state;
  std::filesystem::path mailbox;
  LogLevel log = LogLevel::warning;
  bool trace = false;
  bool summary = false;
  std::optional<std::size_t> threshold;
  std::vector<Link> silent_cut;  // Each loses only what its first node sends to its second.
  std::vector<Impairment> impairments;
  std::optional<FaultInjection> strike;
  // No setting: a JobConfig fills it in from the address file or the exchange.
  observe::Hosts hosts;
  bool hosts_may_change = false;  // Nor this: standby machines may come into the address file.
  // Nor is this: the launcher's run, the exchange's, or `rejoin`. A founder has none.
  RunId run = RunId::none;
  std::uint32_t stage = 0;  // Nor is this, which join() counts (runtime/stage.hpp).
  // Nor these two, which are for named runs (bootstrap/attempt_note.hpp).
  std::vector<NodeId> absent;
  bool is_too_late_to_found = false;
  Holders::Moves seats;  // Nor this (bootstrap/seats_note.hpp).

  // For warnings: "node 5 at (1,1) of rack2-03".
  std::string describe(NodeId any) const;
  RankTable ranks() const { return {shape, ranks_per_node, spares}; }  // As the job begins.
  // With the nodes of its own machine.
  bool shares_memory() const {
    return transport == Transport::automatic ? emulate : transport == Transport::memory;
  }
  // Under `encrypt`, packets' lengths would tell of their values.
  bool compresses() const { return compress && !encrypt; }
  NodeId node() const { return ranks().process(process).node; }
  Slot slot() const { return ranks().process(process).slot; }
  // For messages, this process or another of its node: "rank 5".
  std::string who() const { return who(slot()); }
  std::string who(Slot in_slot) const { return ranks().describe({node(), in_slot}); }
  Map first_map() const;
};

struct Setting {
  std::string_view name;
  std::string_view fallback;
  std::string_view meaning;
  void (*read)(Settings& into, std::string_view text);

  std::string variable() const;
};

// Settings by name, not yet read.
using SettingTexts = std::map<std::string, std::string>;

std::span<const Setting> setting_table();

// `flags`, then GRIDCAST_* variables, then the settings file, then `defaults`, then the table's
// fallbacks.
Settings read_settings(const SettingTexts& flags = {}, const SettingTexts& defaults = {});
// What `flags`, a variable or the settings file gives for this setting, or else nothing.
std::string given_text(const SettingTexts& flags, std::string_view name);
// For a launcher's process, before it has threads: no later edit of a settings file counts here.
void read_settings_files_once();
std::string text_of_settings_file(const std::string& path);  // Throws std::invalid_argument.
// A warning for each GRIDCAST_ variable that is no setting, but is spelt nearly as one.
std::vector<std::string> misspelt_variables();
// The variables, as NAME and VALUE, that pass `texts` on to another process.
std::map<std::string, std::string> as_variables(const SettingTexts& texts);

// Throws unless a node can have this many ports.
void check_ports(std::size_t ports);

// The settings that describe a grid and its damage.
SettingTexts grid_texts(const Map& map, std::size_t ranks_per_node);

// Lists as the table reads them: "5,77", "0-1,8-9", and for silent-cut "0>1,1>0".
std::vector<NodeId> parse_nodes(std::string_view text, const Shape& shape);
std::string nodes_text(std::span<const NodeId> nodes);
std::string links_text(std::span<const Link> links, char between = '-');
std::string impairments_text(std::span<const Impairment> impairments);

// The table as Markdown, which docs/settings.md must contain.
std::string settings_reference();

}  // namespace gridcast::config
