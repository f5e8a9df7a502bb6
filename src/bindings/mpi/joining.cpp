#include "joining.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <sstream>

#include "job.hpp"
#include "launcher_exchange.hpp"
#include "open_mpi_flaws.hpp"
#include "over_provider.hpp"
#include "roll_call.hpp"
#include "split_node.hpp"
#include "summary.hpp"
#include "twins.hpp"

namespace gridcast::mpi {
namespace {

constexpr const char* kForEver = "31536000s";  // A year.

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

bool has_grid() {
  return !variable("GRIDCAST_GRID").empty() || !variable("GRIDCAST_SETTINGS").empty();
}

// MPI cannot go on without a rank, so a silent one is waited for, as the host would. A float sum
// is taken on one machine too (rule.hpp), where it would lose over TCP.
JoinOptions options_of_job() {
  if (!has_grid()) return {.settings = {{"grid", "1x1"}, {"placement", "auto"}}};
  JoinOptions options{.defaults = {{"emulate", "false"},
                                   {"transport", "memory"},
                                   {"evict-silent", "false"},
                                   {"isolation-timeout", kForEver},
                                   {"start-timeout", kForEver}}};
  if (preview(options).spares > 0)
    throw JoinError("spares: an MPI job can have none, since MPI fixes its ranks");
  const Grid grid = preview(options).grid;
  const int nodes = grid.rows * grid.columns;
  options.defaults["ranks-per-node"] = std::to_string(std::max(world_size() / nodes, 1));
  if (nodes * preview(options).grid.ranks_per_node != world_size()) {
    throw JoinError(
        fmt::format("a grid of {}x{} needs {} ranks or a multiple, as `ranks-per-node` says, but "
                    "the job has {}",
                    grid.rows, grid.columns, nodes, world_size()));
  }
  options.settings["rank"] = std::to_string(world_rank());
  return options;
}

// The settings that decide which collectives a rank makes. A rank that differed would hang the job.
std::string terms_of(const Preview& settings) {
  const Grid& grid = settings.grid;
  const auto threshold = settings.threshold ? std::to_string(*settings.threshold) : "auto";
  const std::size_t placement =
      std::hash<std::string>()(fmt::to_string(fmt::join(settings.placement, ",")));
  return fmt::format(
      "GRIDCAST_GRID={} GRIDCAST_WRAP={} GRIDCAST_EMULATE={} GRIDCAST_THRESHOLD={} "
      "GRIDCAST_BANDWIDTH={}B/s GRIDCAST_PLACEMENT=#{:x} GRIDCAST_SUMMARY={} GRIDCAST_PORTS={}",
      has_grid() ? fmt::format("{}x{}", grid.rows, grid.columns) : "", grid.wrap, settings.emulated,
      threshold, settings.bytes_per_second, placement, settings.summary, settings.ports);
}

// Returns each rank's machine, or throws if their terms differ.
std::vector<std::uint64_t> compare_terms(const Preview& settings) {
  const auto cards =
      allgather_in_init(fmt::format("{} {}", settings.this_machine, terms_of(settings)));
  std::vector<std::uint64_t> machines;
  for (const std::string& card : cards) {
    std::istringstream theirs(card);
    std::istringstream firsts(cards.front().substr(cards.front().find(' ')));
    theirs.imbue(std::locale::classic());
    firsts.imbue(std::locale::classic());
    theirs >> machines.emplace_back();
    for (std::string their, first; theirs >> their && firsts >> first;) {
      if (their == first) continue;
      throw JoinError(
          fmt::format("rank 0 has {} but rank {} has {}. Have the launcher pass it on: -x {}",
                      first, machines.size() - 1, their, first.substr(0, first.find('='))));
    }
  }
  return machines;
}

void say_how_calls_will_run(const Preview& settings) {
  if (!has_grid()) {
    fmt::print(stderr, "gridcast: GRIDCAST_GRID is not set, so the host MPI runs every call\n");
  } else if (rule().may_take_anything() && !rule().split_node().empty()) {
    fmt::print(stderr,
               "gridcast: {}. Until then no node starts, and the host MPI carries every call, with "
               "its own guarantees. Sums keep their bits\n",
               rule().split_node());
  } else if (settings.emulated) {
    fmt::print(stderr, "gridcast: emulation is on, so links are paced to {:g} Mbit/s\n",
               settings.bytes_per_second * 8 / 1e6);
  }
}

bool spawned() {
  MPI_Comm parent = MPI_COMM_NULL;
  GRIDCAST_HOST(Comm_get_parent)(&parent);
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

// Links whose speed nobody gives may be fast, where the host wins more. Only the rule assumes so.
Preview preview_for_rule(JoinOptions options) {
  if (!preview(options).emulated) options.defaults["bandwidth"] = "10Gbit/s";
  return preview(options);
}

// The provider has made sure that all ranks have the drop-in.
void share_providers_node(Communicator& world) {
  const Preview settings = preview();
  const Outcome agreed = world.run({.signature = terms_of(settings)});
  if (!agreed) throw JoinError("the ranks' settings differ: " + agreed.message());
  rule() = Rule::over_provider(settings);
  share_node_of(world);
  private_self();
  mend_sends();
  if (settings.summary || settings.grid.ranks_per_node > 1) private_world();
  open_twins();
  if (settings.summary) start_counting();
}

}  // namespace

void join_through_host() {
  if (spawned()) return;
  try {
    find_provider();
    if (provided_rank() != nullptr) return share_providers_node(provided_rank()->world());
    const JoinOptions options = options_of_job();
    const Preview settings = preview_for_rule(options);
    require_drop_in_on_all_ranks();
    const std::vector<std::uint64_t> machines = compare_terms(settings);
    if (has_grid()) rule() = Rule(settings, machines);
    if (world_rank() == 0) say_how_calls_will_run(settings);
    if (!rule().may_take_anything() && !settings.summary) return;
    private_self();
    if (settings.summary && !should_exchange_through_launcher()) private_world();
    // A node's ranks share memory and a local socket. Apart, they would wait for each other.
    if (rule().may_take_anything() && !rule().split_node().empty()) {
      prepare_for_split_node(options);
    } else if (rule().may_take_anything()) {
      stand_by(options);
      if (rule().takes_everything()) running_job();
    }
    open_twins();
    if (settings.summary) start_counting();
  } catch (const std::exception& error) {
    end_job(error.what());
  }
}

}  // namespace gridcast::mpi
