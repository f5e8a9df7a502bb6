#include "launch/mpi/idle_nodes.hpp"

#include <csignal>

namespace gridcast::launch {
namespace {

// A scheduler signals all launchers within this, and they tell each other.
constexpr std::size_t kTicksForOthers = ticks_in(std::chrono::seconds(1));

}  // namespace

// An interrupted launcher tells nothing else any more.
void IdleNodes::tell(MpiRanksState state) {
  if (std::exchange(launcher_.own.mpi_ranks, state) == state) return;
  LauncherStatus last = launcher_.statuses()[launcher_.layout.self];
  last.mpi_ranks = state;
  launcher_.gossip.stand(last);
}

// After an order all ranks will end. After a signal to this launcher alone, the others' may go on.
void IdleNodes::tick(const MpiRanks& mpi, bool is_ending) {
  const bool has_ranks = std::ranges::any_of(launcher_.processes.running(),
                                             std::bind_front(&MpiRanks::has_ranks, &mpi));
  tell(!has_ranks  ? MpiRanksState::none
       : is_ending ? MpiRanksState::ending
                   : MpiRanksState::running);
  if (!is_ending) return;
  const bool all_may_end = launcher_.own.stopped || ++ticks_since_end_ <= kTicksForOthers;
  const auto needs_them = [&](const LauncherStatus& it, std::size_t at) {
    return (at == launcher_.layout.self || launcher_.gossip.is_in_reach(at)) &&
           (it.mpi_ranks == MpiRanksState::ending ||
            (it.mpi_ranks == MpiRanksState::running && all_may_end));
  };
  if (launcher_.machines_that(needs_them).empty()) launcher_.processes.end(SIGKILL);
}

}  // namespace gridcast::launch
