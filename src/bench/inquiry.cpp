#include "bench/inquiry.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "bench/suspects.hpp"

namespace gridcast::bench {
namespace {

using Kind = Cause::Kind;

// A timestep is slow beyond either ratio, if it also lost this many seconds.
constexpr double kOverTheBound = 1.15;
constexpr double kOverTheMedian = 1.08;
constexpr double kLeastExcess = 0.02;

// As shares of the excess: what one suspect must account for, and all of its kind together.
constexpr double kLeastOfOne = 0.1;
constexpr double kLeastOfAKind = 0.3;
// As a share of the costliest suspect.
constexpr double kLeastBesideTheWorst = 1.0 / 3;

using Identity = std::pair<Kind, std::string>;

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values.at((values.size() - 1) / 2);
}

// Keeps the suspects that account for a fair part of the excess, the costliest first.
void select(std::vector<Cause>& suspects, double excess) {
  double worst = 0;
  for (const Cause& cause : suspects) worst = std::max(worst, std::min(cause.seconds, excess));
  const double least = std::max(kLeastOfOne * excess, kLeastBesideTheWorst * worst);
  std::erase_if(suspects, [&](const Cause& cause) { return cause.seconds < least; });
  // Stalls and stolen time in different places add up, since each holds everybody up in turn. The
  // queues for cores are there all the time, and so everywhere at once.
  std::map<Kind, double> of_kind;
  for (const Cause& cause : suspects) {
    double& sum = of_kind[cause.kind];
    const bool at_once = cause.kind == Kind::busy_cores || cause.kind == Kind::late_wakeups;
    sum = at_once ? std::max(sum, cause.seconds) : sum + cause.seconds;
  }
  std::erase_if(suspects,
                [&](const Cause& cause) { return of_kind[cause.kind] < kLeastOfAKind * excess; });
  std::ranges::stable_sort(suspects, std::greater(), &Cause::seconds);
}

class Inquiry {
 public:
  Inquiry(const Workload& workload, const Result& result) : workload_(workload), result_(result) {
    std::vector<double> ratios;
    ratios.reserve(result.timesteps.size());
    for (const TimestepResult& timestep : result.timesteps) ratios.push_back(ratio(timestep));
    median_ratio_ = median(ratios);
    learn_from_good_timesteps();
  }

  bool is_slow(const TimestepResult& timestep) const {
    if (workload_.window && timestep.seconds > seconds(*workload_.window)) return true;
    const double bound = timestep.bound_seconds();
    const double limit = std::min(kOverTheBound, kOverTheMedian * median_ratio_);
    return bound > 0 && ratio(timestep) > limit &&
           timestep.seconds - std::min(1.0, median_ratio_) * bound > kLeastExcess;
  }

  SlowTimestep explain(const TimestepResult& timestep) const {
    const double excess = std::max(0.0, timestep.seconds - good_ratio_ * timestep.bound_seconds());
    std::vector<Cause> causes = fault_suspects(result_, timestep, excess);
    const bool struck = !causes.empty() && causes.front().kind == Kind::fault;
    for (Cause& cause : measured_suspects(workload_, result_.venue, timestep)) {
      if (struck && cause.kind == Kind::paused && was_paused_on_purpose(cause)) continue;
      const auto usual = usual_.find(cause.identity());
      if (usual != usual_.end()) cause.seconds -= usual->second;
      causes.push_back(std::move(cause));
    }
    std::uint64_t conflicts = 0;
    for (const StepResult& step : timestep.steps)
      conflicts = std::max(conflicts, step.link_conflicts);
    if (conflicts > 0) {
      causes.push_back(
          {Kind::conflicts, "", fmt::format("packets met on a link {} times", conflicts), excess});
    }
    select(causes, excess);
    if (causes.empty() || window_is_too_short(timestep)) causes = {last_resort(timestep, excess)};
    return {timestep.timestep, excess, std::move(causes)};
  }

 private:
  static double ratio(const TimestepResult& timestep) {
    const double bound = timestep.bound_seconds();
    return bound > 0 ? timestep.seconds / bound : 1;
  }

  bool window_is_too_short(const TimestepResult& timestep) const {
    return workload_.window && timestep.seconds > seconds(*workload_.window) &&
           ratio(timestep) <= kOverTheMedian;
  }

  // Whatever a good timestep has too is not what made another slow.
  void learn_from_good_timesteps() {
    constexpr std::size_t kEnough = 200;
    std::vector<double> ratios;
    std::map<Identity, std::vector<double>> costs;
    for (const TimestepResult& timestep : result_.timesteps) {
      if (is_slow(timestep) || ratios.size() == kEnough) continue;
      ratios.push_back(ratio(timestep));
      for (const Cause& cause : measured_suspects(workload_, result_.venue, timestep)) {
        costs[cause.identity()].push_back(cause.seconds);
      }
    }
    if (!ratios.empty()) good_ratio_ = median(ratios);
    for (auto& [suspect, all] : costs) {
      all.resize(ratios.size());
      usual_[suspect] = median(all);
    }
  }

  bool was_paused_on_purpose(const Cause& cause) const {
    return std::ranges::all_of(cause.ranks, [&](Rank rank) {
      return std::ranges::any_of(result_.strikes, [&](const Strike& strike) {
        return std::ranges::count(strike.fault.nodes, node_id(rank / workload_.ranks_per_node)) > 0;
      });
    });
  }

  // Whether the damage is what all timesteps on this map have, and the good ones before had not.
  bool map_is_to_blame(const TimestepResult& timestep) const {
    const Map& map = map_after(result_, timestep).map;
    const Map& first = result_.maps.front().map;
    if (map.dead_nodes() == first.dead_nodes() && map.cuts() == first.cuts()) return false;
    std::vector<double> on_it;
    std::vector<double> undamaged;
    for (const TimestepResult& other : result_.timesteps) {
      if (other.epoch == timestep.epoch) on_it.push_back(ratio(other));
      if (other.epoch == result_.maps.front().epoch) undamaged.push_back(ratio(other));
    }
    return !undamaged.empty() && median(on_it) > kOverTheMedian * median(undamaged) &&
           ratio(timestep) < kOverTheBound * median(on_it);
  }

  Cause last_resort(const TimestepResult& timestep, double excess) const {
    const double bound = timestep.bound_seconds();
    if (window_is_too_short(timestep)) {
      return {Kind::schedule, "",
              fmt::format("the window is too short for a bound of {}",
                          observe::short_time(observe::duration_of(bound))),
              excess};
    }
    if (std::optional<Cause> found = symptom(result_, timestep, excess)) return *found;
    if (map_is_to_blame(timestep)) {
      return {Kind::damaged_map, observe::describe_damage(map_after(result_, timestep).map),
              "its timesteps are slower than those on the first map", excess};
    }
    if (result_.venue.simulated)
      return {Kind::schedule, "", "nothing else takes time in a simulation", excess};
    return {Kind::not_found, "", what_is_known(timestep)};
  }

  std::string what_is_known(const TimestepResult& timestep) const {
    const auto lost = [](const StepResult& step) { return step.seconds - step.bound_seconds; };
    const auto worst = std::ranges::max_element(timestep.steps, {}, lost);
    std::string text =
        fmt::format("the {} took {} over its bound",
                    name_in(kOpNames, workload_.steps.at(worst - timestep.steps.begin()).op),
                    observe::short_time(observe::duration_of(lost(*worst))));
    if (timestep.delays.machines.empty()) return text + ", and the steps are too short to measure";
    const auto& paths = timestep.delays.paths;
    const auto lossiest = std::ranges::max_element(
        paths, {}, [](const auto& path) { return path.second.retransmissions; });
    if (lossiest == paths.end() || lossiest->second.retransmissions == 0) return text;
    return fmt::format("{}; the most retransmissions, {}, were from {} to {}", text,
                       lossiest->second.retransmissions,
                       machine_text(result_.venue, lossiest->first.first),
                       machine_text(result_.venue, lossiest->first.second));
  }

  const Workload& workload_;
  const Result& result_;
  double median_ratio_ = 1;
  double good_ratio_ = 1;
  std::map<Identity, double> usual_;  // Seconds, in the median good timestep.
};

}  // namespace

std::vector<SlowTimestep> explain(const Workload& workload, const Result& result) {
  std::vector<SlowTimestep> slow;
  if (result.timesteps.empty()) return slow;
  const Inquiry inquiry(workload, result);
  for (const TimestepResult& timestep : result.timesteps) {
    if (inquiry.is_slow(timestep)) slow.push_back(inquiry.explain(timestep));
  }
  return slow;
}

}  // namespace gridcast::bench
