// What all of a node's communicators share.
#pragma once

#include <set>

#include "engine/appraiser.hpp"
#include "engine/lender.hpp"
#include "engine/node.hpp"
#include "fabric/router.hpp"

namespace gridcast::engine {

struct Surroundings {
  const NodeConfig& config;
  Host& host;
  fabric::Router& router;

  Time now;
  Time awake;  // See membership::Neighbours::awake().
  Epoch epoch{};
  // Whether the world has ever been split. Until then, no other data can be on the grid.
  bool grid_is_shared = false;
  std::uint64_t successes = 0;
  std::uint64_t failures = 0;
  std::uint64_t resent_bytes = 0;
  std::uint64_t reruns = 0;
  std::set<Collective> known_to_fall_back;  // The algorithm that was asked for could not run.
  Lender lender{config.node, router};
  Appraiser appraiser{config, host};

  void announce(membership::Point point, CommunicatorId communicator, Sequence sequence,
                std::uint32_t detail = 0) const {
    host.observe({point, epoch, static_cast<std::uint64_t>(communicator), sequence, detail});
  }
};

}  // namespace gridcast::engine
