#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <ostream>
#include <ranges>

#include "bench/results/result.hpp"
#include "config/placement_text.hpp"

namespace gridcast::bench {
namespace {

using Json = nlohmann::ordered_json;

template <class Items, class Describe>
Json list(const Items& items, Describe describe) {
  Json all = Json::array();
  for (const auto& item : items) all.push_back(describe(item));
  return all;
}

Json or_null(std::optional<double> number) { return number ? Json(*number) : Json(); }

// To four places, which keeps a table of them short.
double brief(double number) { return std::round(number * 1e4) / 1e4; }
double brief(Duration time) { return brief(seconds(time)); }

// Only emulated links can count conflicts and flows.
Json if_measured(const RunInfo& run_info, std::uint64_t count) {
  return run_info.emulated ? Json(count) : Json();
}

Json links_json(const std::vector<Link>& links) {
  return list(links, [](const Link& link) { return Json::array({link.first, link.second}); });
}

Json with_map(Json json, const Map& map) {
  json["dead"] = map.dead_nodes();
  json["cut"] = links_json(map.cuts());
  if (!map.holders().has_spares()) return json;
  const Holders::Moves& moves = map.holders().moves();
  json["spares"] = map.holders().spares();
  json["moves"] = links_json({moves.begin(), moves.end()});
  return json;
}

Json step_json(const workload::WorkloadStep& step) {
  Json root = step.root;
  if (step.root_rule != workload::RootRule::named)
    root = step.root_rule == workload::RootRule::zipf ? "zipf" : "rotate";
  Json all = {{"op", workload::name_in(workload::kOpNames, step.op)},
              {"bytes", step.bytes()},
              {"type", workload::type_name(step.type)},
              {"reduce", workload::reduce_name(step.reduce)},
              {"root", root},
              {"skew", static_cast<double>(step.skew) * workload::WorkloadStep::kSkewUnit},
              {"over", workload::name_in(workload::kOverNames, step.over)},
              {"repeat", step.repeat},
              {"in_place", step.in_place}};
  if (step.op == workload::StepOp::exchange)
    all["peers"] = workload::name_in(workload::kPeersNames, step.peers);
  if (!step.data.empty()) all["data"] = std::filesystem::path(step.data).filename();
  if (step.own_part) all["own_part"] = true;
  return all;
}

// Puts one entry in place of each loop's steps, which it then holds.
Json with_loops(Json steps, const workload::Workload& workload,
                const std::function<Json(const workload::StepLoop&, Json&)>& entry_of) {
  for (const workload::StepLoop& loop : workload.loops | std::views::reverse) {
    Json inner(steps.begin() + loop.first, steps.begin() + loop.end);
    steps.erase(steps.begin() + loop.first + 1, steps.begin() + loop.end);
    steps[loop.first] = entry_of(loop, inner);
    steps[loop.first]["steps"] = std::move(inner);
  }
  return steps;
}

Json loop_json(const workload::StepLoop& loop, Json& steps) {
  for (Json& step : steps) step["repeat"] = step["repeat"].get<std::uint32_t>() / loop.rounds;
  return {{"op", workload::StepLoop::kName}, {"repeat", loop.rounds}};
}

Json workload_json(const workload::Workload& workload, const RunInfo& run_info) {
  const Shape& shape = workload.map.shape();
  Json algorithms = Json::object();
  for (const auto& [collective, name] : run_info.algorithms) {
    algorithms[std::string(workload::name_in(workload::kOpNames, collective))] = name;
  }
  return {
      {"name", workload.name},
      {"seed", workload.seed},
      {"window_seconds", workload.window ? Json(seconds(*workload.window)) : Json()},
      {"checkpoint", workload.checkpoints ? Json{{"bytes", workload.checkpoints->bytes},
                                                 {"every", workload.checkpoints->every != 0
                                                               ? Json(workload.checkpoints->every)
                                                               : Json()},
                                                 {"replay", workload.checkpoints->replay}}
                                          : Json()},
      {"grid",
       with_map({{"rows", shape.rows},
                 {"columns", shape.columns},
                 {"wrap", shape.wrap},
                 {"ports", ports_of(workload.forwarding)},
                 {"forwarding", name(workload.forwarding)},
                 {"bytes_per_second", workload.speed.bytes_per_second},
                 {"latency_seconds", seconds(workload.speed.latency)},
                 {"placement", config::placement_text(workload.placement, shape)},
                 {"machine_bytes_per_second", workload.placement.bytes_per_second(workload.speed)},
                 {"ranks_per_node", workload.ranks_per_node}},
                workload.map)},
      {"algorithms", algorithms},
      {"batch", workload.batch},
      {"shared_buffers", workload.shared_buffers},
      {"compress", workload.compresses ? "auto" : "off"},
      {"steps", with_loops(list(workload.steps, step_json), workload, loop_json)}};
}

Json path_json(const std::pair<const MachinePair, PathDelays>& entry) {
  const auto& [ends, path] = entry;
  return {{"from", ends.first},
          {"to", ends.second},
          {"bytes", path.bytes()},
          {"retransmissions", path.retransmissions},
          {"timeouts", path.timeouts},
          {"stalled", brief(path.stalled)},
          {"longest_stall", brief(path.longest_stall)},
          {"backed_up", brief(path.backed_up())}};
}

Json machine_json(std::size_t number, const Delays& delays) {
  std::uint64_t bytes_in = 0;
  std::uint64_t bytes_out = 0;
  PathDelays out;
  for (const auto& [ends, path] : delays.paths) {
    if (ends.first != ends.second && ends.second == number) bytes_in += path.bytes();
    if (ends.first != ends.second && ends.first == number) bytes_out += path.bytes();
    if (ends.first == number) out.add(path);
  }
  const MachineDelays& machine = delays.machines.at(number);
  const CoreUse& cores = machine.cores;
  return {{"machine", number},
          {"steal", brief(cores.share(cores.stolen))},
          {"busy", brief(cores.share(cores.busy))},
          {"most_stolen", brief(cores.most_stolen)},
          {"cpu", brief(machine.cpu)},
          {"run_queue_wait", brief(machine.run_queue_wait.time)},
          {"late", brief(machine.late.time)},
          {"port_time_lost", brief(machine.port_time_lost.time)},
          {"paused", brief(machine.paused)},
          {"bytes_in", bytes_in},
          {"bytes_out", bytes_out},
          {"retransmissions", out.retransmissions},
          {"timeouts", out.timeouts},
          {"longest_stall", brief(out.longest_stall)}};
}

// Objects with the same keys, as those keys once and a list of values for each.
Json table(const Json& objects) {
  if (objects.empty()) return nullptr;
  const auto key = [](const auto& field) { return field.key(); };
  const auto values = [](const Json& object) { return list(object, std::identity()); };
  return {{"columns", list(objects.front().items(), key)}, {"rows", list(objects, values)}};
}

Json cause_json(const Cause& cause) {
  Json json = {{"kind", name(cause.kind)}, {"seconds", brief(cause.seconds)}};
  if (cause.machine) json["machine"] = *cause.machine;
  if (cause.to_machine) json["to_machine"] = *cause.to_machine;
  if (!cause.ranks.empty()) json["ranks"] = cause.ranks;
  if (cause.link) json["link"] = {cause.link->first, cause.link->second};
  json["text"] = cause.text();
  return json;
}

Json slow_json(const SlowTimestep& slow) {
  return {{"timestep", slow.timestep},
          {"excess_seconds", brief(slow.excess_seconds)},
          {"causes", list(slow.causes, cause_json)}};
}

Json timestep_json(const TimestepResult& timestep, const workload::Workload& workload,
                   const RunInfo& run_info, Time origin) {
  // The entry for the steps from `first` up to `end`.
  const auto entry = [&](std::string_view op, const StepResult& step, std::uint32_t first,
                         std::uint32_t end) -> Json {
    const auto& without_bits = run_info.steps_without_bits;
    const bool has_bits =
        step.digest_is_whole && without_bits.lower_bound(first) == without_bits.lower_bound(end);
    return {{"op", op},
            {"algorithm", step.algorithm},
            {"seconds", step.seconds},
            {"bound_seconds", step.bound_seconds},
            {"failures", step.failures},
            {"digest", has_bits ? Json(fmt::format("{:016x}", step.digest)) : Json()},
            {"root", step.root}};
  };
  Json steps = Json::array();
  for (std::uint32_t number = 0; number < timestep.steps.size(); ++number) {
    steps.push_back(entry(workload::name_in(workload::kOpNames, workload.steps[number].op),
                          timestep.steps[number], number, number + 1));
  }
  steps =
      with_loops(std::move(steps), workload, [&](const workload::StepLoop& loop, Json& /*steps*/) {
        return entry(workload::StepLoop::kName, timestep.of_loop(loop), loop.first, loop.end);
      });
  const Delays& delays = timestep.delays;
  return {
      {"timestep", timestep.timestep},
      {"began_seconds", seconds(timestep.began - origin)},
      {"seconds", timestep.seconds},
      {"bound_seconds", timestep.bound_seconds()},
      {"batch_bound_seconds",
       timestep.batch_bound_seconds ? Json(*timestep.batch_bound_seconds) : Json()},
      {"sent_bound_seconds", timestep.sent_bound_seconds},
      {"plain_bytes", timestep.plain_bytes},
      {"sent_bytes", timestep.sent_bytes},
      {"recovery_seconds", timestep.recovery_seconds},
      {"live_nodes", timestep.live_nodes},
      {"live_ranks", timestep.live_ranks},
      {"save_seconds", timestep.save_seconds},
      {"lost_seconds", timestep.lost_seconds},
      {"epoch", timestep.epoch},
      {"steps", std::move(steps)},
      {"machines", table(list(delays.machines,
                              [&](const auto& one) { return machine_json(one.first, delays); }))},
      {"paths", table(list(delays.paths, path_json))}};
}

Json recovery_json(const Recovery& recovery, Time origin) {
  return {{"timestep", recovery.timestep},
          {"cause", recovery.cause},
          {"seconds", recovery.seconds},
          {"epoch", recovery.epoch},
          {"at_seconds", seconds(recovery.from - origin) + recovery.seconds}};
}

Json takeover_json(const Takeover& takeover) {
  return {{"timestep", takeover.timestep},
          {"ranks", takeover.ranks},
          {"holders", takeover.holders},
          {"cause", takeover.cause},
          {"seconds_lost", takeover.seconds_lost},
          {"replayed", takeover.was_replayed},
          {"why_not_replayed", takeover.why_not_replayed}};
}

Json strike_json(const InjectedFault& strike, Time origin) {
  return {{"kind", workload::name_in(launch::kFaultKindNames, strike.fault.kind)},
          {"timestep", strike.timestep},
          {"after_seconds", seconds(strike.after)},
          {"at_seconds", seconds(strike.at - origin)},
          {"nodes", strike.fault.nodes},
          {"links", links_json(strike.fault.links)},
          {"duration_seconds", seconds(strike.fault.duration)},
          {"share", strike.fault.share}};
}

Json bad_link_json(const BadLink& bad) {
  return {{"link", {bad.link.first, bad.link.second}},
          {"health", observe::health_name(bad.health)},
          {"first_timestep", bad.first_timestep},
          {"last_timestep", bad.last_timestep}};
}

Json map_json(const MapInUse& used) {
  return with_map({{"epoch", used.epoch}, {"timestep", used.timestep}}, used.map);
}

Json loads_json(const Loads& loads, const Shape& shape, const RunInfo& run_info) {
  return list(loads.links, [&](const auto& entry) -> Json {
    const auto& [node, direction] = entry.first;
    const LinkLoad& load = entry.second;
    return {{"node", node},
            {"direction", name(direction)},
            {"to", shape.neighbour(node, direction).value_or(node)},
            {"data_bytes", load.data_bytes},
            {"conflicts", if_measured(run_info, load.conflicts)},
            {"max_flows", if_measured(run_info, load.max_flows)},
            {"busy_seconds", seconds(load.busy)}};
  });
}

Json head_json(const workload::Workload& workload, const Result& result, Time origin) {
  const Figures figures(workload, result);
  const RunInfo& run_info = result.run_info;
  const std::vector<SlowTimestep>& slow = result.slow_timesteps;
  return {
      {"nodes", workload.map.shape().size()},
      {"processes", run_info.processes},
      {"ranks", workload.working_nodes() * workload.ranks_per_node},
      {"machines", run_info.machines},
      {"machine_names", run_info.machine_names},
      {"cores", run_info.cores},
      {"other_programs_cpu_share", run_info.others_share},
      {"scale", workload.scale},
      {"simulated", run_info.simulated},
      {"emulated", run_info.emulated},
      {"transport", run_info.transport},
      {"wrong_results", result.counters.wrong_results},
      {"split_outcomes", result.split_outcomes},
      {"order_violations", result.counters.order_violations},
      {"partial_outputs", result.counters.partial_outputs},
      {"steps_under_their_bound", result.steps_under_their_bound()},
      {"evicted", result.evicted},
      {"link_conflicts", if_measured(run_info, result.counters.link_conflicts)},
      {"max_flows_per_link", if_measured(run_info, figures.max_flows_per_link)},
      {"relayed_bytes", result.counters.relayed_bytes},
      {"resent_bytes", result.counters.resent_bytes},
      {"plain_bytes", result.counters.plain_bytes},
      {"sent_bytes", result.counters.sent_bytes},
      {"reruns", result.reruns},
      {"missed_windows", figures.missed_windows},
      {"seconds_behind", or_null(figures.most_behind())},
      {"peak_node_rss_bytes", figures.largest_node.resident},
      {"peak_node_bytes_beyond_buffers", figures.most_beyond_buffers},
      {"cpu_seconds", seconds(result.counters.cpu)},
      {"summary",
       {{"median_ratio", or_null(figures.ratio_at(0.5))},
        {"p99_ratio", or_null(figures.ratio_at(0.99))},
        {"max_ratio", or_null(figures.ratio_at(1))},
        {"cpu_bound", figures.cpu_bound},
        {"advice", advice(slow, result.run_info.machine_names)},
        {"causes", digest(slow)}}},
      {"slow_timesteps", list(slow, slow_json)},
      {"problems", result.problems},
      {"notices", result.notices},
      {"workload", workload_json(workload, run_info)},
      {"recoveries",
       list(result.recoveries, [&](const auto& one) { return recovery_json(one, origin); })},
      {"takeovers", list(result.takeovers, takeover_json)},
      {"faults", list(result.strikes, [&](const auto& one) { return strike_json(one, origin); })},
      {"bad_links", list(result.bad_links, bad_link_json)},
      {"maps", list(result.maps, map_json)},
      {"links", loads_json(result.loads, workload.map.shape(), run_info)}};
}

std::string text(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

// A line for each field and each timestep. A long run's timesteps are never all held as JSON.
void write_json(std::ostream& out, const workload::Workload& workload, const Result& result) {
  const Time origin = result.timesteps.empty() ? Time() : result.timesteps.front().began;
  const Json head = head_json(workload, result, origin);
  out << "{\n";
  for (const auto& [key, value] : head.items()) out << text(key) << ": " << text(value) << ",\n";
  out << "\"timesteps\": [";
  const char* between = "\n";
  for (const TimestepResult& timestep : result.timesteps) {
    out << std::exchange(between, ",\n")
        << text(timestep_json(timestep, workload, result.run_info, origin));
  }
  out << "\n]}\n";
}

void write_json_line(std::ostream& out, const workload::Workload& workload,
                     const TimestepResult& timestep) {
  Json line = timestep_json(timestep, workload, {}, timestep.began);
  for (const char* later : {"began_seconds", "recovery_seconds", "machines", "paths"})
    line.erase(later);
  line["unix_seconds"] = seconds(std::chrono::system_clock::now().time_since_epoch());
  line["wrong_results"] = timestep.wrong_results;
  out << line.dump() << '\n' << std::flush;
}

}  // namespace gridcast::bench
