// What held slow timesteps up, and the words for it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "grid/map.hpp"

namespace gridcast::bench {

struct Cause {
  enum class Kind : std::uint8_t {
    fault,
    new_map,
    bad_link,
    damaged_map,
    conflicts,
    schedule,
    paused,
    stolen_cpu,
    busy_cores,
    late_wakeups,
    retransmissions,
    stall,
    low_rate,
    not_found
  };

  Kind kind{};
  std::string culprit;  // In words.
  std::string evidence;
  double seconds = 0;  // That it can account for, or that `not_found` leaves open.
  std::optional<std::size_t> machine;
  std::optional<std::size_t> to_machine;  // For a path, on which `machine` is the sender.
  std::vector<Rank> ranks;
  std::optional<Link> link;

  bool in_the_network() const { return kind >= Kind::retransmissions && kind <= Kind::low_rate; }
  std::pair<Kind, std::string> identity() const { return {kind, culprit}; }
  std::string text() const;  // "stolen CPU, machine 3 (n3): its host took ..."
};

std::string_view name(Cause::Kind kind);  // "stolen_cpu"

struct SlowTimestep {
  std::uint32_t timestep = 0;
  double excess_seconds = 0;  // Over the run's good timesteps, or the bound if it has none.
  std::vector<Cause> causes;  // The costliest first, and never empty.
};

// The one thing to do about them, such as "replace n8". Empty if none was slow.
std::string advice(const std::vector<SlowTimestep>& slow, const std::vector<std::string>& machines);

// A few lines for all of them: one for each cause, with its timesteps and the worst one's evidence.
std::vector<std::string> digest(const std::vector<SlowTimestep>& slow);

}  // namespace gridcast::bench
