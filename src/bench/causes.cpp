#include "bench/causes.hpp"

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
};
constexpr std::array<KindWords, 14> kKinds = {{{"fault", "fault"},
                                               {"new_map", "new map"},
                                               {"bad_link", "bad link"},
                                               {"damaged_map", "damaged map"},
                                               {"conflicts", "link conflicts"},
                                               {"schedule", "the schedule"},
                                               {"paused", "paused"},
                                               {"stolen_cpu", "stolen CPU"},
                                               {"busy_cores", "busy cores"},
                                               {"late_wakeups", "late wake-ups"},
                                               {"retransmissions", "retransmissions"},
                                               {"stall", "stall"},
                                               {"low_rate", "low rate"},
                                               {"not_found", "cause not found"}}};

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
