#include "bench/results/slow_timestep_analysis.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "bench/results/suspects.hpp"

namespace gridcast::bench {
namespace {

using Kind = Cause::Kind;

// A timestep is slow beyond either ratio, if it also lost this many seconds.
constexpr double kOverTheBound = 1.15;
constexpr double kOverTheMedian = 1.08;
constexpr double kLeastExcess = 0.02;

// As shares of the excess: what one suspect must account for, and all of its kind together.
constexpr double kLeastOfOne = 0.1;
constexpr double kLeastOfAKind = 0.25;
// As a share of the costliest suspect.
constexpr double kLeastBesideTheWorst = 0.25;
constexpr double kShortestStandstill = 1;  // In seconds.

using Identity = std::pair<Kind, std::string>;

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values.at((values.size() - 1) / 2);
}

// Keeps the suspects that account for a fair part of the excess.
void select(std::vector<Cause>& suspects, double excess) {
  double worst = 0;
  for (const Cause& cause : suspects) worst = std::max(worst, std::min(cause.seconds, excess));
  const double least = std::max(kLeastOfOne * excess, kLeastBesideTheWorst * worst);
  std::erase_if(suspects, [&](const Cause& cause) { return cause.seconds < least; });
  // Stalls and pauses in different places add up, since each holds everybody up in turn. Stolen
  // time and queues for cores come in small pieces, all the time, and so everywhere at once.
  std::map<Kind, double> of_kind;
  for (const Cause& cause : suspects) {
    double& sum = of_kind[cause.kind];
    const bool at_once = cause.kind >= Kind::stolen_cpu && cause.kind <= Kind::late_wakeups;
    sum = at_once ? std::max(sum, cause.seconds) : sum + cause.seconds;
  }
  std::erase_if(suspects,
                [&](const Cause& cause) { return of_kind[cause.kind] < kLeastOfAKind * excess; });
}

double ratio(const TimestepResult& timestep) {
  const double bound = timestep.bound_seconds();
  return bound > 0 ? timestep.seconds / bound : 1;
}

std::string time_text(double seconds) { return observe::short_time(observe::duration_of(seconds)); }

// The median of some timesteps. What they have too is not what made another one slower than them.
struct Baseline {
  double ratio = 1;
  std::map<Identity, double> seconds;  // Of each suspect.
};

class Inquiry {
 public:
  Inquiry(const workload::Workload& workload, const Result& result)
      : workload_(workload), result_(result) {
    std::vector<double> ratios;
    std::map<Epoch, std::vector<double>> by_map;
    for (const TimestepResult& timestep : result.timesteps) {
      by_map[timestep.epoch].push_back(ratios.emplace_back(ratio(timestep)));
    }
    median_ratio_ = median(ratios);
    for (const auto& [epoch, on_it] : by_map) ratio_on_map_[epoch] = median(on_it);
    good_ = baseline([&](const TimestepResult& one) {
              return !is_slow(one, one.seconds);
            }).value_or(Baseline());
    usual_ = baseline([&](const TimestepResult& one) {
               return fault_suspects(result, one, 0).empty();
             }).value_or(good_);
  }

  // Whether the timestep would be slow if it had taken this long.
  bool is_slow(const TimestepResult& timestep, double time) const {
    if (workload_.window && time > seconds(*workload_.window)) return true;
    const double bound = timestep.bound_seconds();
    return bound > 0 && time > std::min(kOverTheBound, kOverTheMedian * median_ratio_) * bound &&
           time > std::min(1.0, median_ratio_) * bound + kLeastExcess;
  }

  // In a run whose usual timestep is slow, there are two questions: why that is, and why this one
  // was slower still. The answer to one must not pass for the answer to the other.
  SlowTimestep explain(const TimestepResult& timestep) const {
    const double bound = timestep.bound_seconds();
    const double good = std::min(timestep.seconds, good_.ratio * bound);
    const double usual = std::clamp(usual_.ratio * bound, good, timestep.seconds);
    SlowTimestep slow{timestep.timestep, timestep.seconds - good};
    if (timestep.seconds <= kOverTheMedian * bound && workload_.window &&
        timestep.seconds > seconds(*workload_.window)) {
      slow.causes = {{Kind::schedule, "",
                      "the window is too short for a bound of " + time_text(bound),
                      slow.excess_seconds}};
      return slow;
    }
    if (timestep.save_seconds > 0 && !is_slow(timestep, timestep.seconds - timestep.save_seconds)) {
      slow.causes = {{Kind::schedule, "",
                      "it ends with a save, which took " + time_text(timestep.save_seconds),
                      slow.excess_seconds}};
      return slow;
    }
    const bool usually_slow = is_slow(timestep, usual);
    const double beyond = timestep.seconds - usual;
    if (!usually_slow || timestep.seconds > kOverTheMedian * usual) {
      slow.causes = beyond_the_usual(timestep, beyond);
    }
    if (usually_slow) add_the_usual(timestep, usual - good, beyond, slow.causes);
    add_standstills(timestep, slow.causes);
    std::ranges::stable_sort(slow.causes, std::greater(), &Cause::seconds);
    return slow;
  }

 private:
  template <class Belongs>
  std::optional<Baseline> baseline(Belongs belongs) const {
    constexpr std::size_t kEnough = 1000;
    const std::size_t stride = 1 + result_.timesteps.size() / kEnough;
    std::vector<double> ratios;
    std::map<Identity, std::vector<double>> costs;
    for (std::size_t at = 0; at < result_.timesteps.size(); at += stride) {
      const TimestepResult& timestep = result_.timesteps[at];
      if (!belongs(timestep)) continue;
      ratios.push_back(ratio(timestep));
      for (const Cause& cause : measured_suspects(workload_, result_.run_info, timestep)) {
        costs[cause.identity()].push_back(cause.seconds);
      }
    }
    if (ratios.empty()) return std::nullopt;
    Baseline found{median(ratios)};
    for (auto& [suspect, all] : costs) {
      all.resize(ratios.size());
      found.seconds[suspect] = median(all);
    }
    return found;
  }

  std::vector<Cause> measured_above(const Baseline& baseline,
                                    const TimestepResult& timestep) const {
    std::vector<Cause> suspects = measured_suspects(workload_, result_.run_info, timestep);
    std::erase_if(suspects, [&](const Cause& cause) {
      return cause.kind == Kind::paused && was_paused_on_purpose(cause, timestep);
    });
    for (Cause& cause : suspects) {
      const auto there = baseline.seconds.find(cause.identity());
      if (there != baseline.seconds.end()) cause.seconds -= there->second;
    }
    return suspects;
  }

  std::vector<Cause> beyond_the_usual(const TimestepResult& timestep, double excess) const {
    std::vector<Cause> causes = fault_suspects(result_, timestep, excess);
    std::ranges::move(measured_above(usual_, timestep), std::back_inserter(causes));
    select(causes, excess);
    if (causes.empty())
      causes = {symptom(result_, timestep, excess).value_or(last_resort(timestep, excess))};
    return causes;
  }

  // `causes` holds those that were named for the `beyond` seconds, which they cannot spend twice.
  void add_the_usual(const TimestepResult& timestep, double excess, double beyond,
                     std::vector<Cause>& causes) const {
    const auto named = [&](const Cause& cause) {
      return std::ranges::find(causes, cause.identity(), &Cause::identity);
    };
    std::vector<Cause> more = measured_above(good_, timestep);
    for (Cause& cause : more) {
      if (const auto old = named(cause); old != causes.end())
        cause.seconds -= std::min(old->seconds, beyond);
    }
    select(more, excess);
    if (more.empty()) more = {last_resort(timestep, excess)};
    for (Cause& cause : more) {
      if (const auto old = named(cause); old != causes.end()) {
        old->seconds = std::min(old->seconds, beyond) + cause.seconds;
      } else {
        causes.push_back(std::move(cause));
      }
    }
  }

  // The worst pause or blackout is named if it outlasts the bound, whatever else has cost more.
  void add_standstills(const TimestepResult& timestep, std::vector<Cause>& causes) const {
    std::vector<Cause> suspects = measured_above(good_, timestep);
    std::ranges::stable_sort(suspects, std::greater(), &Cause::seconds);
    for (Cause& cause : suspects) {
      if ((cause.kind == Kind::paused || cause.kind == Kind::retransmissions) &&
          cause.seconds >= std::max(kShortestStandstill, timestep.bound_seconds()) &&
          fault_suspects(result_, timestep, 0).empty() &&
          std::ranges::count(causes, cause.kind, &Cause::kind) == 0) {
        causes.push_back(std::move(cause));
      }
    }
  }

  // Then the fault is named, and need not be named twice.
  bool was_paused_on_purpose(const Cause& cause, const TimestepResult& timestep) const {
    std::set<NodeId> struck;
    for (const InjectedFault& strike : result_.strikes) {
      if (strike.at < timestep.ended && strike.at + strike.fault.duration > timestep.began)
        struck.insert(strike.fault.nodes.begin(), strike.fault.nodes.end());
    }
    return std::ranges::all_of(
        cause.ranks, [&](Rank rank) { return struck.contains(workload_.ranks().home(rank)); });
  }

  // Whether timesteps on this map are slower than those on the first, and this one no more so.
  bool map_is_to_blame(const TimestepResult& timestep) const {
    const Map& map = map_after(result_, timestep).map;
    const MapInUse& first = result_.maps.front();
    const auto undamaged = ratio_on_map_.find(first.epoch);
    const double on_it = ratio_on_map_.at(timestep.epoch);
    return (map.dead_nodes() != first.map.dead_nodes() || map.cuts() != first.map.cuts()) &&
           undamaged != ratio_on_map_.end() && on_it > kOverTheMedian * undamaged->second &&
           ratio(timestep) < kOverTheBound * on_it;
  }

  Cause last_resort(const TimestepResult& timestep, double excess) const {
    const std::uint64_t conflicts =
        std::ranges::max(timestep.steps, {}, &StepResult::link_conflicts).link_conflicts;
    if (conflicts > 0)
      return {Kind::conflicts, "", fmt::format("packets met on a link {} times", conflicts),
              excess};
    if (map_is_to_blame(timestep)) {
      return {Kind::damaged_map, observe::describe_damage(map_after(result_, timestep).map),
              "its timesteps are slower than those on the first map", excess};
    }
    if (result_.run_info.simulated)
      return {Kind::schedule, "",
              slowest_step_text(timestep) + " in the simulation, with any noise asked for", excess};
    return {Kind::not_found, "", slowest_step_text(timestep) + hint(timestep), excess};
  }

  std::string slowest_step_text(const TimestepResult& timestep) const {
    const auto lost = [](const StepResult& step) { return step.seconds - step.bound_seconds; };
    const auto worst = std::ranges::max_element(timestep.steps, {}, lost);
    // Real links may be faster than the rate that the bounds assume.
    if (lost(*worst) <= 0) return "no step took longer than its bound";
    return fmt::format("the {} took {} over its bound",
                       workload::name_in(workload::kOpNames,
                                         workload_.steps.at(worst - timestep.steps.begin()).op),
                       time_text(lost(*worst)));
  }

  std::string hint(const TimestepResult& timestep) const {
    if (timestep.delays.machines.empty()) return ", and steps this short are not measured";
    const auto& paths = timestep.delays.paths;
    const auto lossiest = std::ranges::max_element(
        paths, {}, [](const auto& path) { return path.second.retransmissions; });
    if (lossiest == paths.end() || lossiest->second.retransmissions == 0) return "";
    return fmt::format("; the most retransmissions, {}, were {}'s",
                       lossiest->second.retransmissions,
                       machine_text(result_.run_info, lossiest->first.first));
  }

  const workload::Workload& workload_;
  const Result& result_;
  double median_ratio_ = 1;
  std::map<Epoch, double> ratio_on_map_;  // The median.
  Baseline good_;                         // The timesteps that are not slow, or else the bound.
  Baseline usual_;                        // Those that no fault struck.
};

}  // namespace

std::vector<SlowTimestep> explain(const workload::Workload& workload, const Result& result) {
  std::vector<SlowTimestep> slow;
  if (result.timesteps.empty()) return slow;
  const Inquiry inquiry(workload, result);
  for (const TimestepResult& timestep : result.timesteps) {
    if (inquiry.is_slow(timestep, timestep.seconds)) slow.push_back(inquiry.explain(timestep));
  }
  return slow;
}

}  // namespace gridcast::bench
