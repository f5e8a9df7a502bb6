// What the nodes of a running job say about themselves.
#pragma once

#include "engine/status.hpp"
#include "observe/wording.hpp"

namespace gridcast::observe {

struct Answer {
  std::optional<engine::Status> status;
  std::string problem;  // Why there is none.
};

// Every node is asked twice, some time apart. That tells what is stuck from what was merely caught
// in passing, and a link's present speed from its history.
struct JobStatus {
  Map first_map;
  engine::Slot ranks_per_node = 1;
  LinkSpeed speed;
  Duration heartbeat{};
  std::vector<Answer> earlier;  // By NodeId.
  std::vector<Answer> latest;
  Hosts hosts;
  std::vector<NodeId> retired;  // As far as a launcher here knows.
};

}  // namespace gridcast::observe
