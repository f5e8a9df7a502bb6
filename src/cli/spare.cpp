// What runs in place of an MPI program on a node that has no ranks (launch/mpi/mpi_ranks.hpp).
#include <csignal>
#include <thread>

#include "cli/commands.hpp"
#include "gridcast/gridcast.hpp"
#include "launch/host/mpi_attempt.hpp"

namespace gridcast::cli {

// A spare that is not needed exits inside join().
Action define_spare(CLI::App& /*command*/) {
  return []() -> int {
    // Ranks that save on such a signal still need this node. See launch/mpi/idle_nodes.hpp.
    for (const int signal : {SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2})
      std::signal(signal, SIG_IGN);
    const Communicator world = join();
    // It has been given a dead node's rank. That node's launcher can say why, if it is there.
    std::this_thread::sleep_for(std::chrono::seconds(2));
    abort(launch::MpiAttempt::kLostANode);
  };
}

}  // namespace gridcast::cli
