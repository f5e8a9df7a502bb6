// Whether a death would be replayed now, and how the last one went, by all nodes' answers.
#pragma once

#include "observe/survey.hpp"

namespace gridcast::observe {

struct ReplayProspect {
  std::string obstacle;            // Why a death would send all ranks back. Empty if it would not.
  std::vector<NodeId> ready;       // The idle nodes that have the whole record.
  std::uint64_t record_bytes = 0;  // The most that one of them holds.
  std::optional<Duration> held_for;
  std::uint64_t replays = 0;  // These two, as the node that has seen most counts them.
  std::uint64_t goings_back = 0;
  std::optional<engine::Comeback> last;
};

// Nothing unless the program begins timesteps. `map` is the newest.
std::optional<ReplayProspect> find_replay_prospect(const JobStatus& survey, const Map& map);
// Its lines for `status`, without their heading.
std::vector<std::string> describe(const ReplayProspect& prospect);

}  // namespace gridcast::observe
