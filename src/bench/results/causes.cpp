#include "bench/results/causes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "observe/wording.hpp"

namespace gridcast::bench {
namespace {

using Kind = Cause::Kind;

// Faults are all different, but the tenth machine that lost CPU is no news.
std::size_t most_lines(Kind kind) { return kind == Kind::fault || kind == Kind::new_map ? 8 : 3; }

struct KindWords {
  std::string_view name;
  std::string_view words;
  std::string_view remedy;  // For when no one machine is to blame.
};
constexpr std::string_view kCheckNetwork = "measure the network with `gridcast check`";
constexpr std::string_view kQuietMachines = "use machines that nothing else runs on";
constexpr std::array<KindWords, 14> kKinds = {{
    {"fault", "fault", "nothing, since the faults were asked for"},
    {"new_map", "new map", "find out why nodes or links left, with --state and `gridcast story`"},
    {"bad_link", "bad link", kCheckNetwork},
    {"damaged_map", "damaged map", "bring back any nodes and links that are still missing"},
    {"conflicts", "link conflicts", "leave the choice of algorithms to Gridcast"},
    {"schedule", "the schedule", "look at the schedule and the window with `gridcast plan`"},
    {"paused", "paused", kQuietMachines},
    {"stolen_cpu", "stolen CPU", kQuietMachines},
    {"busy_cores", "busy cores", "use more cores, or a larger --scale"},
    {"late_wakeups", "late wake-ups", kQuietMachines},
    {"retransmissions", "retransmissions", "try a smaller --path-window"},
    {"stall", "stall", kCheckNetwork},
    {"low_rate", "low rate", kCheckNetwork},
    {"not_found", "cause not found", "see with --simulate whether the schedule itself is slow"},
}};

std::string_view words(Kind kind) { return kKinds.at(static_cast<std::size_t>(kind)).words; }

// The timesteps that share a cause.
struct Shared {
  std::vector<int> timesteps;
  double lost_seconds = 0;
  const Cause* worst = nullptr;
  double worst_excess = -1;
};

}  // namespace

std::string_view name(Cause::Kind kind) { return kKinds.at(static_cast<std::size_t>(kind)).name; }

std::string Cause::text() const {
  return fmt::format("{}{}{}: {}", words(kind), culprit.empty() ? "" : ", ", culprit, evidence);
}

std::string advice(const std::vector<SlowTimestep>& slow,
                   const std::vector<std::string>& machines) {
  std::map<std::size_t, double> by_machine;
  std::map<Kind, double> by_kind;
  double total = 0;
  for (const SlowTimestep& timestep : slow) {
    for (const Cause& cause : timestep.causes) {
      const double lost = std::min(cause.seconds, timestep.excess_seconds);
      total += lost;
      by_kind[cause.kind] += lost;
      if (cause.machine && !cause.to_machine) by_machine[*cause.machine] += lost;
    }
  }
  if (by_kind.empty()) return {};
  const auto costliest = [](const auto& all) {
    return *std::ranges::max_element(all, {}, [](const auto& entry) { return entry.second; });
  };
  if (machines.size() > 1 && !by_machine.empty()) {
    // A machine must stand out. If all are alike, replacing one mends nothing.
    const auto [worst, lost] = costliest(by_machine);
    by_machine[worst] = 0;
    if (lost > total / 4 && lost > 2 * costliest(by_machine).second) {
      return fmt::format("replace {}, which accounts for {:.0f}% of the delays found",
                         machines.at(worst), 100 * lost / total);
    }
  }
  return std::string(kKinds.at(static_cast<std::size_t>(costliest(by_kind).first)).remedy);
}

std::vector<std::string> digest(const std::vector<SlowTimestep>& slow) {
  std::map<std::pair<Kind, std::string>, Shared> by_cause;
  for (const SlowTimestep& timestep : slow) {
    for (const Cause& cause : timestep.causes) {
      Shared& shared = by_cause[cause.identity()];
      shared.timesteps.push_back(static_cast<int>(timestep.timestep));
      shared.lost_seconds += std::min(cause.seconds, timestep.excess_seconds);
      if (timestep.excess_seconds <= shared.worst_excess) continue;
      shared.worst = &cause;
      shared.worst_excess = timestep.excess_seconds;
    }
  }
  std::vector<Shared> ordered;
  ordered.reserve(by_cause.size());
  for (auto& [suspect, shared] : by_cause) ordered.push_back(std::move(shared));
  std::ranges::stable_sort(ordered, std::greater(), &Shared::lost_seconds);

  std::vector<std::string> lines;
  std::map<Kind, std::size_t> seen;
  std::map<Kind, std::vector<int>> left_over;
  for (const Shared& shared : ordered) {
    const Kind kind = shared.worst->kind;
    if (++seen[kind] > most_lines(kind)) {
      std::ranges::copy(shared.timesteps, std::back_inserter(left_over[kind]));
    } else {
      lines.push_back(fmt::format("{}: {}", observe::listed("timestep", shared.timesteps),
                                  shared.worst->text()));
    }
  }
  for (const auto& [kind, timesteps] : left_over) {
    lines.push_back(fmt::format("{}: {}, in {}, which --json lists",
                                observe::listed("timestep", timesteps), words(kind),
                                observe::counted(seen[kind] - most_lines(kind), "other place")));
  }
  return lines;
}

}  // namespace gridcast::bench
