#include "joining.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>

#include "host.hpp"
#include "summary.hpp"
#include "waiting.hpp"

namespace gridcast::mpi {
namespace {

constexpr int kBadInput = 2;

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// These decide which collectives a rank makes, so a rank that differed would hang the job.
std::string agreed_variable(const char* name) {
  const std::vector<std::string> values = host_allgather(variable(name));
  const auto odd = std::ranges::find_if(values, [&](auto& value) { return value != values[0]; });
  if (odd == values.end()) return values[0];
  throw JoinError(fmt::format(
      "{0} is \"{1}\" on rank 0 but \"{2}\" on rank {3}. Have the launcher pass it on: -x {0}",
      name, values[0], *odd, odd - values.begin()));
}

bool switched_on(const std::string& value) {
  return value == "1" || value == "true" || value == "on" || value == "yes";
}

// 0 for a malformed grid, which join() explains.
long nodes_in(const std::string& grid) {
  int rows = 0;
  int columns = 0;
  const char* end = grid.c_str() + grid.size();
  const char* cross = std::from_chars(grid.c_str(), end, rows).ptr;
  if (*cross == 'x') std::from_chars(cross + 1, end, columns);
  return long{rows} * columns;
}

std::map<std::string, std::string> settings_for(const std::string& grid) {
  std::map<std::string, std::string> settings = {{"rank", std::to_string(world_rank())}};
  const long nodes = nodes_in(grid);
  if (nodes <= 0) return settings;
  if (world_size() % nodes != 0) {
    throw JoinError(fmt::format("GRIDCAST_GRID={} needs {} ranks or a multiple, but the job has {}",
                                grid, nodes, world_size()));
  }
  if (variable("GRIDCAST_RANKS_PER_NODE").empty()) {
    settings["ranks-per-node"] = std::to_string(world_size() / nodes);
  }
  return settings;
}

// join() blocks, so it gets a thread, and sends its exchanges back to the one that may call MPI.
Communicator join_beside_host(JoinOptions options) {
  using Errand = std::packaged_task<std::vector<std::string>()>;
  std::mutex mutex;
  Errand errand;
  options.exchange = [&](const std::string& mine) {
    std::unique_lock lock(mutex);
    errand = Errand([&] { return host_allgather(mine); });
    auto answer = errand.get_future();
    lock.unlock();
    return answer.get();
  };
  auto world = std::async(std::launch::async, [&] { return join(options); });
  return wait_beside_host([&](auto pause) {
    if (const std::scoped_lock lock(mutex); errand.valid()) std::exchange(errand, {})();
    return get_within(world, pause);
  });
}

bool spawned() {
  MPI_Comm parent = MPI_COMM_NULL;
  PMPI_Comm_get_parent(&parent);
  return parent != MPI_COMM_NULL;
}

// All ranks usually have the same complaint. Rank 0's head start lets it be the only one printed.
[[noreturn]] void end_job(const char* reason) {
  if (world_rank() != 0) std::this_thread::sleep_for(std::chrono::seconds(3));
  fmt::print(stderr, "gridcast: {}\n", reason);
  // MPICH's launcher drops what it has not forwarded yet when it is told to abort.
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  PMPI_Abort(MPI_COMM_WORLD, kBadInput);
  std::_Exit(kBadInput);
}

}  // namespace

std::optional<Communicator> join_through_host() {
  if (spawned()) return std::nullopt;
  try {
    if (switched_on(agreed_variable("GRIDCAST_SUMMARY"))) start_counting();
    const std::string grid = agreed_variable("GRIDCAST_GRID");
    if (!grid.empty() || !agreed_variable("GRIDCAST_SETTINGS").empty()) {
      return join_beside_host({.settings = settings_for(grid)});
    }
  } catch (const std::exception& error) {
    end_job(error.what());
  }
  if (world_rank() == 0) {
    fmt::print(stderr, "gridcast: GRIDCAST_GRID is not set, so the host MPI runs every call\n");
  }
  return std::nullopt;
}

}  // namespace gridcast::mpi
