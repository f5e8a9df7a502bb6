// When a job with --mpi is ended, its ranks may yet save, and idle nodes forward their messages. So
// those ignore the signal, and are killed once no rank needs them.
#pragma once

#include "launch/launcher_context.hpp"
#include "launch/mpi/mpi_ranks.hpp"

namespace gridcast::launch {

class IdleNodes {
 public:
  explicit IdleNodes(const LauncherContext& launcher) : launcher_(launcher) {}

  // Once the ranks have started. `is_ending`: this machine's processes have had their signal.
  void tick(const MpiRanks& mpi, bool is_ending);

 private:
  void tell(MpiRanksState state);

  const LauncherContext& launcher_;
  std::size_t ticks_since_end_ = 0;
};

}  // namespace gridcast::launch
