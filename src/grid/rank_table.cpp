#include "grid/rank_table.hpp"

#include <fmt/core.h>

namespace gridcast {

std::string RankTable::describe(ProcessId process) const {
  if (!holders_.has_spares()) return fmt::format("rank {}", number(process));
  return fmt::format("process {} of node {}", process.slot, index(process.node));
}

std::string RankTable::describe_ranks_from(NodeId home) const {
  if (per_node_ == 1) return fmt::format("rank {}", rank_from(home));
  return fmt::format("ranks {} to {}", rank_from(home), rank_from(home, per_node_ - 1));
}

}  // namespace gridcast
