#include "workload/workload.hpp"

#include <fmt/format.h>

#include <cmath>

#include <set>
#include "config/spares_text.hpp"
#include "os/read_text.hpp"
#include "workload/field.hpp"
#include "workload/rank_group.hpp"
#include "workload/toml_table.hpp"

namespace gridcast::workload {
namespace {

using launch::FaultKind;

constexpr std::int64_t kMostRepeats = 1'000'000'000;
constexpr std::int64_t kMostRounds = 100'000;  // Every rank lists them all.
constexpr std::int64_t kMostRanksPerNode = 1024;
constexpr double kMostSkew = 100;
constexpr double kLeastShare = 1.0 / config::Impairment::kWhole;
constexpr std::size_t kMostBytes = std::size_t{1} << 44U;

// Each key of [grid], and the setting that says the same.
constexpr std::pair<const char*, const char*> kGridSettings[] = {
    {"shape", "grid"},
    {"wrap", "wrap"},
    {"ports", "ports"},
    {"forwarding", "forwarding"},
    {"bandwidth", "bandwidth"},
    {"latency", "latency"},
    {"ranks_per_node", "ranks-per-node"},
    {"dead", "dead"},
    {"cut", "cut"},
    {"spares", "spares"}};

Shape read_shape(const TomlTable& grid) {
  const auto shape = Shape::parse(grid.text("shape"), !grid.has("wrap") || grid.flag("wrap"));
  if (shape) return *shape;
  grid.refuse("shape", fmt::format("\"{}\" is not ROWSxCOLUMNS, such as 32x32, with 1 to {} nodes",
                                   grid.text("shape"), Shape::kMaxNodes));
}

std::size_t read_ports(const TomlTable& grid) {
  const std::int64_t ports = grid.integer("ports", 1, kDirections.size());
  try {
    config::check_ports(ports);
  } catch (const std::invalid_argument& error) {
    grid.refuse("ports", error.what());
  }
  return ports;
}

Holders read_spares(const TomlTable& grid, const Shape& shape) {
  if (grid.has_list("spares")) return Holders(grid.nodes("spares", shape));
  constexpr std::array<std::string_view, 3> kWords = {"row", "column", "row+column"};
  if (grid.has_text("spares"))
    return config::parse_spares(kWords.at(grid.choice("spares", kWords)), shape);
  const auto count = grid.integer("spares", 0, static_cast<std::int64_t>(shape.size()));
  return config::parse_spares(std::to_string(count), shape);
}

void read_grid(Workload& into, const TomlTable& file, const Overrides& overrides) {
  const TomlTable grid =
      file.section("grid", {"shape", "wrap", "ports", "forwarding", "bandwidth", "latency",
                            "ranks_per_node", "dead", "cut", "spares"});
  const auto from_file = [&](const char* key, const char* setting) {
    return grid.has(key) && !overrides.settings.contains(setting);
  };
  config::SettingTexts blank = grid_settings(read_shape(grid));
  for (const auto& [key, setting] : kGridSettings) {
    if (!grid.has(key)) blank.erase(setting);
    if (from_file(key, setting) && !config::given_text(overrides.settings, setting).empty()) {
      into.notices.push_back(fmt::format(
          "the workload's `{0}` outranks the setting {1} of a variable or settings file. Only "
          "--{1} would change it",
          key, setting));
    }
  }
  config::SettingTexts texts = overrides.settings;
  texts.merge(blank);
  config::Settings read = config::read_settings(texts);
  const std::size_t ports =
      from_file("ports", "ports") ? read_ports(grid) : ports_of(read.forwarding);
  if (from_file("forwarding", "forwarding")) {
    read.forwarding = static_cast<Forwarding>(grid.choice("forwarding", kForwardingNames));
  }
  if (ports > 1) read.forwarding = Forwarding::links;
  if (from_file("dead", "dead")) read.dead = grid.nodes("dead", read.shape);
  if (from_file("spares", "spares")) read.spares = read_spares(grid, read.shape);
  if (from_file("cut", "cut")) read.cut = grid.links("cut", read.shape);
  if (from_file("bandwidth", "bandwidth")) read.speed.bytes_per_second = grid.rate("bandwidth");
  if (from_file("latency", "latency")) read.speed.latency = grid.time("latency");
  if (from_file("ranks_per_node", "ranks-per-node")) {
    read.ranks_per_node = grid.integer("ranks_per_node", 1, kMostRanksPerNode);
  }
  try {
    config::check_spares(read.first_map());
    into.take_grid(read);
  } catch (const std::invalid_argument& error) {
    grid.refuse("spares", error.what());
  }
  if (into.map.live_count() == 0) grid.refuse("dead", "leaves no node");
  if (!into.map.connected()) {
    grid.refuse(grid.has("dead") ? "dead" : "cut", "the nodes that are left are not connected");
  }
}

std::string read_data(const TomlTable& table) {
  const std::filesystem::path file = table.path("data");
  try {
    Field::of(file);
  } catch (const std::invalid_argument& error) {
    table.refuse("data", error.what());
  }
  return file;
}

void read_data_of_step(WorkloadStep& into, const TomlTable& step) {
  const bool is_sum = into.combines() && into.reduce == Op::sum;
  const bool is_of_floats = into.type == Type::f64 || into.type == Type::f32;
  if (step.has("data") &&
      step.takes("data", into.moves_data() && is_of_floats && (is_sum || !into.combines()),
                 "a step that moves or sums f64 or f32"))
    into.data = read_data(step);
  if (step.has("own_part") &&
      step.takes("own_part", is_sum && step.has("data"), "a sum with `data`"))
    into.own_part = step.flag("own_part");
}

void read_checkpoints(Workload& into, const TomlTable& file) {
  const TomlTable table = file.section("checkpoint", {"bytes", "every", "replay", "data"});
  if (table.size("bytes") > kMostBytes) table.refuse("bytes", "is over 16 TiB");
  WorkloadStep state{.op = StepOp::broadcast};  // It is rounded as a vector is.
  state.set_bytes(table.size("bytes"), into.scale);
  const bool replay = table.has("replay") && table.flag("replay");
  const std::int64_t every =
      replay && !table.has("every") ? 0 : table.integer("every", 1, INT32_MAX);
  into.checkpoints = {state.bytes(), static_cast<std::uint32_t>(every), replay};
  if (table.has("data")) into.checkpoints->data = read_data(table);
  if (!into.map.dead_nodes().empty())
    file.refuse("checkpoint", "the model then needs every rank, so no node may be `dead`");
}

void read_root(WorkloadStep& into, const TomlTable& step, const Workload& workload) {
  if (step.has_text("root")) {
    constexpr std::array<std::string_view, 2> kRules = {"rotate", "zipf"};
    into.root_rule = step.choice("root", kRules) == 0 ? RootRule::rotate : RootRule::zipf;
    return;
  }
  const int size = RankGroup{workload.ranks(), into.over}.size();
  const std::int64_t root = step.integer("root", INT64_MIN, INT64_MAX);
  if (root < 0 || root >= size) {
    step.refuse("root", fmt::format("{} is outside the communicator, which has ranks 0 to {}", root,
                                    size - 1));
  }
  into.root = static_cast<Rank>(root);
}

WorkloadStep read_step(const TomlTable& step, const Workload& workload) {
  WorkloadStep read{.op = static_cast<StepOp>(step.choice("op", kOpNames))};
  if (step.has("type")) read.type = kTypes.at(step.choice("type", kTypeNames));
  if (step.has("reduce")) read.reduce = kReductions.at(step.choice("reduce", kReduceNames));
  if (read.reduce == Op::exact && !(read.is_exact_sum() && read.type == Type::f64))
    step.refuse("reduce", "an exact sum is an allreduce of f64");
  step.takes("reduce", read.combines(), "a reduction");
  if (step.has("over")) read.over = static_cast<Over>(step.choice("over", kOverNames));
  if (workload.batch && read.over != Over::all)
    step.refuse("over", "a batch has one communicator, so with `batch` every step is over \"all\"");
  if (step.has("steps")) step.refuse("steps", "is only for a loop");
  if (step.has("repeat")) read.repeat = step.integer("repeat", 1, kMostRepeats);
  if (step.has("skew"))
    read.skew = std::llround(step.number("skew", 0, kMostSkew) / WorkloadStep::kSkewUnit);
  if (step.has("in_place")) read.in_place = step.flag("in_place");
  if (step.has("peers") && step.takes("peers", read.op == StepOp::exchange, "an exchange"))
    read.peers = static_cast<Peers>(step.choice("peers", kPeersNames));
  if (step.has("root") &&
      step.takes("root", read.rooted(), "a broadcast, scatter, gather or reduce"))
    read_root(read, step, workload);
  if (step.takes("time", read.op == StepOp::compute, "the op compute"))
    read.time = step.time("time");
  if (step.takes("bytes", read.moves_data(), "a step that moves data")) {
    if (step.size("bytes") > kMostBytes) step.refuse("bytes", "is over 16 TiB");
    read.set_bytes(step.size("bytes"), workload.scale);
    if (read.is_exact_sum() && read.count == 0) step.refuse("bytes", "leaves nothing to sum");
  }
  read_data_of_step(read, step);
  return read;
}

std::vector<TomlTable> steps_in(const TomlTable& table, TomlTable::Key key) {
  return table.sections(key, {"op", "bytes", "root", "skew", "type", "reduce", "over", "repeat",
                              "time", "in_place", "peers", "data", "own_part", "steps"});
}

bool is_loop(const TomlTable& step) { return step.text("op") == StepLoop::kName; }

void read_loop(Workload& into, const TomlTable& table) {
  for (const TomlTable::Key key : {"bytes", "root", "skew", "type", "reduce", "over", "time",
                                   "in_place", "peers", "data", "own_part"}) {
    if (table.has(key)) table.refuse(key, "is for a loop's steps, and not for the loop");
  }
  StepLoop loop{.first = static_cast<std::uint32_t>(into.steps.size())};
  if (table.has("repeat")) loop.rounds = table.integer("repeat", 1, kMostRounds);
  for (const TomlTable& inner : steps_in(table, "steps")) {
    if (is_loop(inner)) inner.refuse("op", "a loop cannot hold another");
    WorkloadStep step = read_step(inner, into);
    if (step.repeat > kMostRepeats / loop.rounds)
      inner.refuse("repeat", fmt::format("with its loop's, is over {}", kMostRepeats));
    step.repeat *= loop.rounds;
    into.steps.push_back(step);
  }
  loop.end = into.steps.size();
  if (loop.end == loop.first) table.refuse("steps", "a loop needs at least one step");
  into.loops.push_back(loop);
}

launch::Fault read_fault(const TomlTable& table, const Map& map) {
  launch::Fault fault{.kind =
                          static_cast<FaultKind>(table.choice("kind", launch::kFaultKindNames))};
  const bool may_strike_a_port = fault.kind == FaultKind::slow || fault.kind == FaultKind::heal;
  const bool on_links = launch::strikes_links(fault.kind) &&
                        !(may_strike_a_port && table.has("nodes") && !table.has("links"));
  const char* wanted = on_links ? "links" : "nodes";
  if (const char* other = on_links ? "nodes" : "links"; table.has(other)) {
    table.refuse(other, fmt::format("a {} takes `{}`{}", table.text("kind"), wanted,
                                    may_strike_a_port ? " or `nodes`, but not both" : ""));
  }
  if (on_links) fault.links = table.links(wanted, map.shape());
  if (!on_links) fault.nodes = table.nodes(wanted, map.shape());
  if (fault.links.empty() && fault.nodes.empty()) table.refuse(wanted, "is empty");
  const auto is = [&](FaultKind kind) { return fault.kind == kind; };
  if (table.takes("duration", is(FaultKind::pause) || is(FaultKind::stall),
                  "the kinds pause and stall. A heal or a restart ends the others"))
    fault.duration = table.time("duration");
  if (table.takes("period", is(FaultKind::flap), "a flap")) {
    fault.duration = table.time("period");
    if (fault.duration < std::chrono::milliseconds(1)) table.refuse("period", "is under 1ms");
  }
  if (table.takes("share", is(FaultKind::corrupt) || is(FaultKind::slow),
                  "the kinds corrupt and slow"))
    fault.share = table.number("share", kLeastShare, 1);
  if (table.has("disk") && table.takes("disk", is(FaultKind::restart), "a restart"))
    fault.disk = static_cast<launch::Disk>(table.choice("disk", launch::kDiskNames));
  if (table.has("one_way") && table.takes("one_way", is(FaultKind::cut), "a cut"))
    fault.one_way = table.flag("one_way");
  for (const NodeId node : fault.nodes) {
    if (map.live(node)) continue;
    table.refuse(wanted, map.shape().describe(node) + " is declared dead, and never starts");
  }
  return fault;
}

Duration read_after(const TomlTable& fault) {
  return fault.has("after") ? fault.time("after") : Duration();
}

// The job would wait for a restart, whose timestep would then never begin.
void check_that_spares_suffice(const Workload& workload, const TomlTable& file) {
  const std::size_t spares = workload.map.holders().spares().size();
  if (spares == 0 && !workload.checkpoints) return;
  std::map<std::uint32_t, std::multimap<Duration, launch::Fault>> in_order;
  for (const ScheduledFault& due : workload.faults)
    in_order[due.timestep].emplace(due.after, due.fault);
  std::set<NodeId> dead;
  for (const auto& [timestep, faults] : in_order) {
    for (const auto& [after, fault] : faults) {
      for (const NodeId node : fault.nodes) {
        if (fault.kind == FaultKind::kill) dead.insert(node);
        if (fault.kind == FaultKind::restart) dead.erase(node);
      }
    }
    if (dead.size() <= spares) continue;
    file.refuse("fault", fmt::format("{} nodes are dead by the end of timestep {}, so the job "
                                     "would wait for ever. It needs as many spares, and has {}",
                                     dead.size(), timestep, spares));
  }
}

void read_faults(Workload& into, const TomlTable& file) {
  for (const TomlTable& table :
       file.sections("fault", {"kind", "timestep", "after", "nodes", "links", "duration", "disk",
                               "one_way", "share", "period"})) {
    const ScheduledFault read{static_cast<std::uint32_t>(table.integer("timestep", 0, INT32_MAX)),
                              read_after(table), read_fault(table, into.map)};
    if (read.timestep < into.timesteps) {
      into.faults.push_back(read);
    } else {
      into.notices.push_back(
          fmt::format("dropped a fault beyond the last timestep: {} in timestep {}",
                      read.fault.describe(), read.timestep));
    }
  }
}

}  // namespace

std::vector<std::string> Workload::data_files() const {
  std::vector<std::string> files;
  files.reserve(steps.size() + 1);
  for (const WorkloadStep& step : steps) files.push_back(step.data);
  if (checkpoints) files.push_back(checkpoints->data);
  std::erase(files, "");
  return files;
}

std::uint32_t Workload::most_timesteps_between_saves() const {
  const std::uint32_t every = checkpoints.value().every;
  std::size_t heard = 0;
  for (const WorkloadStep& step : steps) {
    if (step.combines() || step.op == StepOp::broadcast || step.op == StepOp::allgather)
      heard += step.result_bytes() * step.repeat;
  }
  if (!checkpoints->replay || !map.holders().has_spares() || heard == 0) return every;
  return std::clamp<std::size_t>(record_bytes / heard, 1, every != 0 ? every : UINT32_MAX);
}

void Workload::take_grid(const config::Settings& settings) {
  map = settings.first_map();
  if (settings.spares.has_spares() && !settings.dead.empty()) {
    throw std::invalid_argument(
        "only `gridcast run` takes `spares` and `dead` together so far. Kill those nodes with a "
        "fault instead");
  }
  forwarding = settings.forwarding;
  speed = {settings.speed.bytes_per_second / static_cast<double>(scale), settings.speed.latency};
  near_partners = settings.near_partners;
  record_bytes = settings.record_bytes / scale;
  placement = settings.placement.scaled_down(static_cast<double>(scale));
  placement_given = settings.placement_given;
  ranks_per_node = static_cast<int>(settings.ranks_per_node);
}

config::SettingTexts grid_settings(const Shape& shape) {
  return {{"grid", fmt::format("{}x{}", shape.rows, shape.columns)},
          {"wrap", shape.wrap ? "true" : "false"},
          {"ranks-per-node", "1"},
          {"spares", "0"},
          {"rank", ""},
          {"process", ""},
          {"dead", ""},
          {"cut", ""}};
}

Workload parse_workload(std::string_view text, const std::string& source,
                        const Overrides& overrides) {
  const toml::table table = config::parse_toml(text, source);
  const TomlTable file(table, "a workload",
                       {"name", "seed", "timesteps", "window", "batch", "shared_buffers", "grid",
                        "checkpoint", "step", "fault"});
  Workload workload{.name = file.text("name"), .scale = overrides.scale};
  workload.seed = overrides.seed.value_or(file.integer("seed", INT64_MIN, INT64_MAX));
  workload.timesteps = overrides.timesteps.value_or(file.integer("timesteps", 1, INT32_MAX));
  if (file.has("window")) workload.window = file.time("window");
  if (overrides.window) workload.window = overrides.window;
  read_grid(workload, file, overrides);
  if (file.has("checkpoint")) read_checkpoints(workload, file);
  workload.batch = file.has("batch") && file.flag("batch");
  workload.shared_buffers = file.has("shared_buffers") && file.flag("shared_buffers");
  for (const TomlTable& step : steps_in(file, "step")) {
    is_loop(step) ? read_loop(workload, step) : workload.steps.push_back(read_step(step, workload));
  }
  if (workload.steps.empty()) file.refuse("step", "a workload needs at least one [[step]]");
  workload.compresses = !workload.data_files().empty();
  read_faults(workload, file);
  if (overrides.drops_faults) workload.faults.clear();
  check_that_spares_suffice(workload, file);
  return workload;
}

Workload read_workload(const std::filesystem::path& file, const Overrides& overrides) {
  return parse_workload(os::read_text(file), file, overrides);
}

std::vector<launch::TimedFault> read_fault_file(const std::filesystem::path& file, const Map& map) {
  const toml::table table = config::parse_toml(os::read_text(file), file);
  std::vector<launch::TimedFault> faults;
  for (const TomlTable& fault :
       TomlTable(table, "a file of faults", {"fault"})
           .sections("fault", {"kind", "after", "nodes", "links", "duration", "disk", "one_way",
                               "share", "period"})) {
    faults.push_back({read_after(fault), read_fault(fault, map)});
  }
  return faults;
}

}  // namespace gridcast::workload
