#include "report/schedule_formats.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "observe/wording.hpp"

namespace gridcast::report {
namespace {

using nlohmann::ordered_json;
using observe::counted;
using Flows = std::vector<verifier::Traffic::Flow>;

constexpr std::size_t kMostStagesListed = 10;
constexpr std::size_t kExamples = 4;

std::string size(std::uint64_t bytes) { return observe::short_size(static_cast<double>(bytes)); }
std::string time(double seconds) {
  return observe::short_time(
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds)));
}

Flows shown_flows(const Schedule& schedule, const ScheduleView& view) {
  Flows flows = schedule.verdict.traffic.flows;
  if (view.stage) std::erase_if(flows, [&](const auto& flow) { return flow.stage != view.stage; });
  return flows;
}

std::string heading(const Schedule& schedule) {
  const workload::WorkloadStep& step = schedule.step;
  std::string text =
      fmt::format("{} of {}", workload::name_in(workload::kOpNames, step.op), size(step.bytes()));
  if (step.over != workload::Over::all) {
    text += fmt::format(" over all {}", workload::name_in(workload::kOverNames, step.over));
  }
  if (schedule.root) text += ", rooted at " + schedule.map.shape().describe(*schedule.root) + ",";
  return fmt::format("{} on the {}\n", text, observe::describe_damage(schedule.map));
}

// Enough to check the prediction by hand, with src/plan/README.md.
std::string terms_text(const Schedule& schedule) {
  const plan::Prediction& terms = schedule.chosen().prediction;
  const auto& [resource, bytes, rate] = terms.fullest;
  std::string text;
  const auto add = [&](std::string_view name, double seconds, const std::string& why) {
    if (seconds > 0) text += fmt::format("  {:11}{:>9}  {}\n", name, time(seconds), why);
  };
  add("sending", terms.sending,
      terms.held_back_by.empty() ? "the fullest, with headers" : std::string(terms.held_back_by));
  add("filling", terms.filling, fmt::format("{:.0f} packets deep", terms.depth));
  add("queueing", terms.queueing, fmt::format("{:.0f} packets ahead at busy ports", terms.queued));
  add("travelling", terms.travelling, fmt::format("{:.0f} hops, with the commit's", terms.hops));
  add("crowding", terms.crowding, "the CPU of nodes that share a machine");
  add("stalling", terms.stalling, "late wake-ups along the longest path");
  return fmt::format("Fullest   {}: {} at {}/s, in packets of {}\n{}",
                     describe(schedule.map.shape(), resource), observe::short_size(bytes),
                     observe::short_size(rate), size(terms.packet_bytes), text);
}

std::string choice_text(const Schedule& schedule) {
  const plan::Candidate& chosen = schedule.chosen();
  std::string text = fmt::format("Chosen    {}: {}\nWhy       {}\n{}\n", chosen.algorithm,
                                 chosen.summary, schedule.choice.reason, terms_text(schedule));
  constexpr auto kRow = "  {:30}{:>10}{:>9}{:>10}{:>12}{:>10}\n";
  text += fmt::format(kRow, "algorithm", "predicted", "x bound", "score", "with a cut", "packet");
  for (const plan::Candidate& candidate : schedule.choice.candidates) {
    if (!candidate.cost) continue;
    const double seconds = candidate.prediction.seconds();
    const double bound = schedule.bound_seconds;
    text += fmt::format(kRow, candidate.algorithm, time(seconds),
                        bound > 0 ? fmt::format("{:.2f}", seconds / bound) : "",
                        time(candidate.prediction.score()),
                        candidate.score_with_cut ? time(*candidate.score_with_cut) : "",
                        size(candidate.prediction.packet_bytes));
  }
  return text + fmt::format("  {:30}{:>10}\n", "(the bound)", time(schedule.bound_seconds));
}

std::string stage_line(std::uint32_t stage, const Flows& flows) {
  std::vector<std::string> examples;
  for (const auto& flow : flows | std::views::take(kExamples)) {
    examples.push_back(fmt::format("{}>{}", index(flow.from), index(flow.to)));
  }
  if (flows.size() > kExamples) examples.emplace_back("...");
  return fmt::format("  stage {:<5}{:>11} of up to {:8}  {}\n", stage,
                     counted(flows.size(), "flow"),
                     size(std::ranges::max(flows, {}, &verifier::Traffic::Flow::bytes).bytes),
                     fmt::join(examples, " "));
}

std::string stages_text(const Flows& flows) {
  std::map<std::uint32_t, Flows> stages;
  for (const auto& flow : flows) stages[flow.stage].push_back(flow);
  std::string text;
  for (const auto& [stage, begun] : stages | std::views::take(kMostStagesListed)) {
    text += stage_line(stage, begun);
  }
  if (stages.size() <= kMostStagesListed) return text;
  return text + fmt::format("  and so on, to stage {}. --stage N shows any one.\n",
                            stages.rbegin()->first);
}

std::string flows_text(const Flows& flows) {
  std::string text;
  for (const auto& flow : flows) {
    text += fmt::format("  {:>5} > {:<5} {:>8}  {}{}\n", index(flow.from), index(flow.to),
                        size(flow.bytes), route_text(flow.route), flow.relayed ? " relayed" : "");
  }
  return flows.empty() ? "  No flow begins in that stage.\n" : text;
}

std::string traffic_text(const verifier::Traffic& traffic, std::size_t ports) {
  const auto [bytes, flows] = traffic.busiest_link();
  return fmt::format(
      "Traffic   {}; at most {} through a port and {} over a link; at most {} on "
      "a link; {} relayed\n",
      counted(traffic.flows.size(), "flow"), size(traffic.busiest_port(ports)), size(bytes),
      counted(flows, "sender"), size(traffic.relayed_bytes));
}

std::string crossing_text(const Schedule& schedule) {
  std::uint64_t total = 0;
  std::uint64_t most = 0;
  for (const auto& [in, out] : crossings(schedule)) {
    total += in;
    most = std::max({most, in, out});
  }
  const double seconds = schedule.chosen().prediction.seconds_without_networks();
  return fmt::format(
      "Machines  {} crosses between {}; the busiest takes or sends {}, so it needs {}/s\n",
      size(total), counted(schedule.placement.machines(), "machine"), size(most),
      observe::short_size(seconds > 0 ? static_cast<double>(most) / seconds : 0));
}

std::string verdict_text(const verifier::Verification& verdict) {
  if (verdict) {
    return "Verified  routes alive, windows bounded, no deadlock, every byte right, and no link "
           "conflict under any timing\n";
  }
  return fmt::format("{:10}{}\n",
                     verdict.flaw == verifier::Flaw::link_conflict ? "CONFLICT" : "WRONG",
                     verdict.complaint);
}

}  // namespace

std::string schedule_text(const Schedule& schedule, const ScheduleView& view) {
  const Flows flows = shown_flows(schedule, view);
  return fmt::format("{}\n{}\n{}\n{}\n{}{}{}", heading(schedule), draw(schedule, flows),
                     view.stage ? flows_text(flows) : stages_text(flows), choice_text(schedule),
                     traffic_text(schedule.verdict.traffic, schedule.ports),
                     schedule.placement.machines() > 1 ? crossing_text(schedule) : "",
                     verdict_text(schedule.verdict));
}

ordered_json schedule_json(const Schedule& schedule, const ScheduleView& view) {
  const verifier::Traffic& traffic = schedule.verdict.traffic;
  ordered_json all = {{"op", workload::name_in(workload::kOpNames, schedule.step.op)},
                      {"bytes", schedule.step.bytes()},
                      {"root", schedule.root ? ordered_json(*schedule.root) : nullptr},
                      {"algorithm", schedule.chosen().algorithm},
                      {"reason", schedule.choice.reason},
                      {"bound_seconds", schedule.bound_seconds},
                      {"planning_seconds", schedule.planning_seconds},
                      {"verified", static_cast<bool>(schedule.verdict)},
                      {"complaint", schedule.verdict.complaint},
                      {"combining_order", fmt::format("{:016x}", schedule.verdict.combining_order)},
                      {"max_port_bytes", traffic.busiest_port(schedule.ports)},
                      {"max_link_bytes", traffic.busiest_link().bytes},
                      {"max_senders_per_link", traffic.busiest_link().flows},
                      {"relayed_bytes", traffic.relayed_bytes}};
  for (const plan::Candidate& candidate : schedule.choice.candidates) {
    if (!candidate.cost) continue;
    all["candidates"].push_back({{"algorithm", candidate.algorithm},
                                 {"seconds", candidate.prediction.seconds()},
                                 {"score", candidate.prediction.score()},
                                 {"packet_bytes", candidate.prediction.packet_bytes}});
  }
  for (const auto& [in, out] : crossings(schedule)) {
    all["machines"].push_back({{"bytes_in", in}, {"bytes_out", out}});
  }
  all["flows"] = ordered_json::array();
  for (const auto& flow : shown_flows(schedule, view)) {
    all["flows"].push_back({{"from", flow.from},
                            {"to", flow.to},
                            {"route", route_text(flow.route)},
                            {"relayed", flow.relayed},
                            {"bytes", flow.bytes},
                            {"stage", flow.stage}});
  }
  return all;
}

}  // namespace gridcast::report
