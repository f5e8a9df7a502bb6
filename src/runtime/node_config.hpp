// What the settings say of a node. All that shapes its plans must be set here.
#pragma once

#include "config/settings.hpp"
#include "engine/node.hpp"

namespace gridcast::runtime {

inline engine::NodeConfig config_of(const config::Settings& settings) {
  return {.first_map = settings.first_map(),
          .absent = settings.absent,
          .seats = settings.seats,
          .node = settings.node(),
          .ranks_per_node = settings.ranks_per_node,
          .emulated = settings.emulate,
          .forwarding = settings.forwarding,
          .speed = settings.speed,
          .timeouts = settings.timeouts,
          .algorithms = settings.algorithms,
          .placement = settings.placement,
          .machines = settings.machines,
          .allows_rounds = settings.allows_rounds,
          .keeps_checkpoints = settings.keeps_checkpoints,
          .near_partners = settings.near_partners,
          .compresses = settings.compresses(),
          .record_bytes = settings.record_bytes};
}

}  // namespace gridcast::runtime
