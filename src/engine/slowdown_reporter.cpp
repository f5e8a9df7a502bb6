#include "engine/slowdown_reporter.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "plan/planner.hpp"

namespace gridcast::engine {
namespace {

// One fault may take a few maps to show in full, as a node's four links do. And straight after a
// map, the node's CPU is needed for the plans that calls are waiting for.
constexpr Duration kTimeToSettle = std::chrono::seconds(1);

bool touches_damage(const Map& map, NodeId node) {
  return !map.rates().all_full() ||
         std::ranges::any_of(kDirections, [&](Direction way) { return map.is_cut(node, way); });
}

constexpr auto is_of_network = [](const auto& appraisal) {
  return appraisal.spot.network_rate > 0;
};

Duration duration_of(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace

// Only a call that is twice as large takes another's place, so a program's calls soon settle.
void SlowdownReporter::on_call(const std::shared_ptr<const plan::CommTopology>& topology,
                               const std::shared_ptr<const plan::Problem>& problem) {
  const auto known = largest_.find(problem->collective);
  if (known != largest_.end() && problem->bytes < 2 * known->second.problem->bytes) return;
  largest_.insert_or_assign(problem->collective, Call{topology, problem});
  for (Appraisal& appraisal : appraisals_) appraisal.seconds.erase(problem->collective);
}

void SlowdownReporter::on_map(const Map& map, Time now) {
  Map sound = map.without_cuts().at_full_rates();
  for (const Link& link : config_.first_map.cuts()) sound.cut(link);
  if (std::exchange(sound_, sound) != sound) largest_.clear();  // They were over other members.

  const std::vector<Appraisal> earlier = std::exchange(appraisals_, {});
  std::ranges::copy_if(earlier, std::back_inserter(appraisals_), is_of_network);
  if (!touches_damage(map, config_.node)) return;
  for (WeakSpot& spot : weak_spots(map, config_.first_map, config_.placement)) {
    if (spot.node != config_.node) continue;
    const auto same = std::ranges::find(earlier, spot, &Appraisal::spot);
    appraisals_.push_back(same != earlier.end() ? *same
                                                : Appraisal{std::move(spot), now + kTimeToSettle});
  }
}

void SlowdownReporter::advance(const Measured& measured, Time now) {
  speed_.bytes_per_second = measured.full_rate;
  if (const double rate = measured.slow_machine_rate;
      std::exchange(slow_machine_rate_, rate) != rate) {
    std::erase_if(appraisals_, is_of_network);
    if (rate > 0) {
      appraisals_.push_back(
          {{.kind = WeakSpot::Kind::machine, .node = config_.node, .network_rate = rate}, now});
    }
  }
  for (Appraisal& appraisal : appraisals_) {
    if (now < appraisal.due) continue;
    for (const auto& [collective, call] : largest_) {
      Planned<Seconds>& seconds = appraisal.seconds[collective];
      if (!seconds) seconds = predict(appraisal.spot, call);
      if (!seconds->has_value()) return;
    }
    if (!std::exchange(appraisal.has_warned, true)) host_.warn(describe(appraisal).text);
  }
}

Planned<SlowdownReporter::Seconds> SlowdownReporter::predict(const WeakSpot& spot,
                                                             const Call& call) const {
  const auto topology_on = [&](Map map, double network_rate) {
    plan::CommTopology topology = *call.topology;
    topology.map = std::move(map);
    topology.speed = speed_;
    // A plan's machines are alike, so it takes as long as if all were as slow as the slowest.
    const double nominal = config_.placement.bytes_per_second(config_.speed);
    topology.placement = topology.placement.at_rate(
        network_rate > 0 ? network_rate / Placement::kUsableShare
                         : nominal * speed_.bytes_per_second / config_.speed.bytes_per_second);
    return topology;
  };
  return start_planning(host_, [with = topology_on(spot.inflicted_on(sound_), spot.network_rate),
                                without = topology_on(sound_, 0), problem = *call.problem] {
    return Seconds{plan::Planner(with).predict(problem).seconds(),
                   plan::Planner(without).predict(problem).seconds()};
  });
}

Status::Weakness SlowdownReporter::describe(const Appraisal& appraisal) const {
  const auto node_name = [&](NodeId node) {
    return config_.describe_node ? config_.describe_node(node) : sound_.shape().describe(node);
  };
  Seconds total;
  std::vector<std::string_view> calls;
  for (const auto& [collective, planned] : appraisal.seconds) {
    const std::optional<Seconds>& seconds = *planned;
    if (!seconds) continue;
    total = {total.with + seconds->with, total.without + seconds->without};
    calls.push_back(name(collective));
  }
  std::string text = appraisal.spot.describe(speed_, node_name);
  if (total.without > 0) {
    text +=
        fmt::format("; that costs {:.0f}%: the largest {} should take {:.3g} s, against {:.3g} s",
                    std::max(100 * (total.with / total.without - 1), 0.0), fmt::join(calls, " + "),
                    total.with, total.without);
  }
  return {appraisal.spot.kind, appraisal.spot.node, duration_of(total.with),
          duration_of(total.without), std::move(text)};
}

std::vector<Status::Weakness> SlowdownReporter::status() const {
  std::vector<Status::Weakness> all;
  all.reserve(appraisals_.size());
  for (const Appraisal& appraisal : appraisals_) all.push_back(describe(appraisal));
  return all;
}

}  // namespace gridcast::engine
