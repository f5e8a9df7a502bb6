#include "grid/rank_table.hpp"

#include <fmt/core.h>

namespace gridcast {

std::string RankTable::describe(ProcessId process) const {
  if (!holders_.has_spares()) return fmt::format("rank {}", number(process));
  return fmt::format("process {} of node {}", process.slot, index(process.node));
}

}  // namespace gridcast
