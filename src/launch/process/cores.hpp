// Which core each process runs on. Where dozens of nodes share each core, neighbours that stay on
// one save a sixth of the CPU. But another program on that core would then hold up the whole grid,
// so by default processes are pinned only on a machine that is otherwise idle.
#pragma once

#include <optional>
#include <vector>

#include "config/settings.hpp"

namespace gridcast::launch {

// For each of this machine's processes, in rank order.
std::vector<std::optional<int>> choose_cores(std::size_t processes,
                                             const config::Settings& settings);

}  // namespace gridcast::launch
