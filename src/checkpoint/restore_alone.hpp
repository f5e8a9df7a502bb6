// The restore() of a newcomer that is to replay (replay.hpp).
#pragma once

#include "checkpoint/client_names.hpp"

namespace gridcast::checkpoint {

// Nothing if this rank is no such newcomer, or if all go back after all.
std::optional<Outcome> restore_alone(CommHandle& world, const RankState& state);

}  // namespace gridcast::checkpoint
