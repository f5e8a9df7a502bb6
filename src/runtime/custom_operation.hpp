// One use of a program's own operation, with copies of its operands. It can run only in the process
// that holds the operation, and never on a thread that drives the node, since it may take any time.
#pragma once

#include <sys/types.h>

#include "engine/memory.hpp"

namespace gridcast::runtime {

struct CustomOperation {
  static CustomOperation of(const engine::CollectiveArgs& call, const engine::Operands& operands);
  // `rank` is this process, which the operation may fork.
  base::Bytes run(pid_t rank) const;

  engine::CommunicatorId communicator{};
  engine::Address combine = 0;
  bool takes_turns = true;
  std::size_t count = 0;
  std::vector<std::vector<base::Bytes>> operands;
  auto fields() { return std::tie(communicator, combine, takes_turns, count, operands); }
};

}  // namespace gridcast::runtime
