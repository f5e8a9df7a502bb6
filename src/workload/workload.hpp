// A grid, what a model does in each timestep, and what breaks when. See workloads/FORMAT.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/settings.hpp"
#include "launch/faults/fault.hpp"
#include "workload/step.hpp"

namespace gridcast::workload {

struct ScheduledFault {
  std::uint32_t timestep = 0;
  Duration after{};
  launch::Fault fault;
};

struct Checkpoints {
  std::size_t bytes = 0;    // Of each rank's state.
  std::uint32_t every = 1;  // So many timesteps. With `replay` that is the most, or 0 for any.
  bool replay = false;      // The ranks call begin_timestep(), which times the saves.
  std::string data;         // As a step's.
  auto fields() { return std::tie(bytes, every, replay, data); }
};

// Sizes and rates are already divided by `scale`.
struct Workload {
  std::string name;
  std::uint64_t seed = 0;
  std::uint32_t timesteps = 1;
  std::optional<Duration> window;
  std::optional<Checkpoints> checkpoints;
  Map map = Map();
  Forwarding forwarding = Forwarding::router;
  LinkSpeed speed;
  Placement placement;
  bool placement_given = false;
  int ranks_per_node = 1;
  bool batch = false;
  bool shared_buffers = false;
  bool compresses = false;  // Only if it names data, unless a setting says.
  std::size_t record_bytes = 0;
  bool near_partners = false;
  std::vector<WorkloadStep> steps;  // Those of a loop stand in its place.
  std::vector<StepLoop> loops;
  std::vector<ScheduledFault> faults;
  std::size_t scale = 1;
  std::vector<std::string> notices;

  // Of its steps and its checkpoints, in that order.
  std::vector<std::string> data_files() const;
  // By `every`, and with `replay` by what a spare can keep. 0 for any number.
  std::uint32_t most_timesteps_between_saves() const;
  void take_grid(const config::Settings& settings);
  RankTable ranks() const { return {map, static_cast<std::size_t>(ranks_per_node)}; }
  std::size_t working_nodes() const { return map.live_count() - map.idle_nodes().size(); }
  std::size_t processes() const { return map.live_count() * ranks_per_node; }
};

// What the command line changes.
struct Overrides {
  std::size_t scale = 1;
  std::optional<std::uint32_t> timesteps;
  std::optional<std::uint64_t> seed;
  // These outrank the file's [grid], which outranks variables and the settings file.
  config::SettingTexts settings;
  std::optional<Duration> window;
  bool drops_faults = false;
};

// An undamaged grid of this shape, whatever the environment says.
config::SettingTexts grid_settings(const Shape& shape);

// These throw std::invalid_argument, which names the file and the line.
Workload read_workload(const std::filesystem::path& file, const Overrides& overrides = {});
Workload parse_workload(std::string_view text, const std::string& source,
                        const Overrides& overrides = {});
// A file of [[fault]] tables that have no `timestep`.
std::vector<launch::TimedFault> read_fault_file(const std::filesystem::path& file, const Map& map);

}  // namespace gridcast::workload
