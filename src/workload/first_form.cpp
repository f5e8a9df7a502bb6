#include "workload/first_form.hpp"

#include "base/printable.hpp"

namespace gridcast::workload {
namespace {

struct FirstStep {
  WorkloadStep it;

  auto fields() {
    return std::tie(it.op, it.count, it.root_rule, it.root, it.skew, it.type, it.reduce, it.over,
                    it.repeat, it.time, it.in_place, it.peers);
  }
};

struct FirstScript {
  Script it;
  std::vector<FirstStep> steps = {};
  std::optional<std::pair<std::size_t, std::uint32_t>> checkpoints = {};  // Bytes, and how often.

  auto fields() {
    return std::tie(it.seed, it.timesteps, steps, it.announced, it.keeps_history,
                    it.measures_delays, it.steps_apart, it.batch, it.loops, it.part_budget,
                    it.call_costs, checkpoints);
  }
};

}  // namespace

std::optional<std::string> line_in_first_form(const Script& script) {
  if (script.shared_buffers) return std::nullopt;
  FirstScript first{script};
  for (const WorkloadStep& step : script.steps) {
    if (!step.data.empty() || step.own_part) return std::nullopt;
    first.steps.push_back({step});
  }
  if (const std::optional<Checkpoints>& saves = script.checkpoints) {
    if (saves->replay || !saves->data.empty()) return std::nullopt;
    first.checkpoints = {saves->bytes, saves->every};
  }
  return base::to_printable(first);
}

}  // namespace gridcast::workload
