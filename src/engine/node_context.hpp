// What all of a node's communicators share.
#pragma once

#include <set>

#include "engine/lender.hpp"
#include "engine/node.hpp"
#include "engine/slowdown_reporter.hpp"
#include "fabric/router.hpp"

namespace gridcast::engine {

struct NodeContext {
  const NodeConfig& config;
  Host& host;
  fabric::Router& router;

  Time now;
  Time awake;  // See membership::Neighbours::awake().
  Epoch epoch{};
  Epoch called_under{};  // See Status.
  // Whether the world has ever been split. Until then, no other data can be on the grid.
  bool grid_is_shared = false;
  bool came_back = false;  // To a running job, so it has forgotten how subgroups ended.
  // Higher than that of any communicator that this node has held. See SplitRecord::generation.
  std::uint32_t generation = 0;
  std::uint64_t successes = 0;
  std::uint64_t failures = 0;
  std::uint64_t resent_bytes = 0;
  std::uint64_t reruns = 0;
  std::set<Collective> known_to_fall_back;  // The algorithm that was asked for could not run.
  Lender lender{config.node, router};
  SlowdownReporter slowdown_reporter{config, host};

  void announce(membership::EventKind kind, CommunicatorId communicator, Sequence sequence,
                std::uint32_t detail = 0) const {
    host.observe({kind, epoch, static_cast<std::uint64_t>(communicator), sequence, detail});
  }
};

}  // namespace gridcast::engine
