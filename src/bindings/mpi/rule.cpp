#include "rule.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "host.hpp"

namespace gridcast::mpi {
namespace {

constexpr double kMeasuredBytesPerSecond = 125e6;
// With fewer, the host's simplest algorithms are as good as any.
constexpr std::size_t kFewestNodes = 4;
// A program's own operation is handed to the calling thread and back at every step.
constexpr double kUserDefinedFactor = 4;
// Beyond this, cores count for more than links. The host is then the faster with such an operation.
constexpr double kFastestSureSpeed = 5;
constexpr double kFastAllreduceFactor = 3;  // With four ports.
constexpr const char* kSharesMemory = "its nodes share memory";

std::size_t break_even(const Grid& grid) {
  constexpr std::size_t kBytesForEachHop = 128 << 10;
  constexpr int kFewestHops = 8;  // Smaller grids break even no sooner than 4x4.
  return kBytesForEachHop * std::max(grid.rows + grid.columns, kFewestHops);
}

// From this length on Gridcast wins. Nothing, for a collective in which it never does reliably.
//
// A call loses a fixed time for each hop across the grid, while its pipelines fill and while it
// commits. It must make that up by sending less through each port than the host does. A host's good
// broadcast sends the vector once more than Gridcast's. A sum loses twice the time and saves twice
// the bytes, so it breaks even at the same length. Open MPI sends a whole broadcast down each
// branch of a tree, which leaves four times as much to save. Its reduce and its reduce-scatter lose
// more than its sum does too. MPICH's were not measured again.
//
// With four ports Gridcast fills all links, and neither host does. So it also wins allgathers, and
// beats MPICH as early as Open MPI.
std::optional<std::size_t> measured_threshold(Collective collective, const Grid& grid,
                                              bool has_four_ports) {
  const std::size_t length = break_even(grid);
  switch (collective) {
    case Collective::broadcast:
      return kForOpenMpi || has_four_ports ? length / 4 : length;
    case Collective::reduce:
      return kForOpenMpi || has_four_ports ? length / 2 : length;
    case Collective::allreduce:
      return length;
    case Collective::allgather:
      return has_four_ports ? std::optional(length) : std::nullopt;
    case Collective::reduce_scatter:
      if (has_four_ports) return length;
      return kForOpenMpi ? std::optional(2 * length) : std::nullopt;
    default:
      return std::nullopt;
  }
}

// The same for nodes of one port on fast links, still to be multiplied by growth_with(). It follows
// the worst of benchmarks/drop-in-thresholds' kernel grids, which has no core to spare.
std::optional<std::size_t> threshold_on_fast_links(Collective collective, const Grid& grid) {
  constexpr int kRanksOfFullNode = 4;  // The host's allgather then gets far slower.
  const std::size_t length = break_even(grid);
  switch (collective) {
    case Collective::broadcast:
    case Collective::reduce:
      return length / 2;
    case Collective::allreduce:
      return 2 * length;
    case Collective::reduce_scatter:
      return kForOpenMpi ? std::optional(length) : std::nullopt;
    case Collective::allgather:
      return kForOpenMpi && grid.ranks_per_node >= kRanksOfFullNode ? std::optional(length)
                                                                    : std::nullopt;
    default:
      return std::nullopt;
  }
}

// The same where the host's messages are relayed by nodes too. Slower links lower it, but by too
// little to matter, so it rests on no `bandwidth`.
std::optional<std::size_t> threshold_over_provider(Collective collective, const Grid& grid) {
  const bool is_never_taken = collective == Collective::barrier ||
                              collective == Collective::scatter || collective == Collective::gather;
  return is_never_taken ? std::nullopt : std::optional(break_even(grid) / 4);
}

// Gridcast's commit takes a fixed time, which a faster link needs more bytes to make up for. From
// 10 to 25 Gbit/s Open MPI is bound by its one core, and gets no faster.
double growth_with(double speed) {
  constexpr double kOfOneCore = 10;
  constexpr double kFastestMeasured = 25;
  const double of_open_mpi = std::min(speed, kOfOneCore * std::max(speed / kFastestMeasured, 1.0));
  return std::max(kForOpenMpi ? of_open_mpi : speed, 1.0);
}

bool shares_memory(const RankSpread& footprint, const std::vector<std::uint64_t>& machines) {
  std::set<std::uint64_t> used;
  for (const int node : footprint.nodes) used.insert(machines[node]);
  return used.size() < footprint.nodes.size();
}

}  // namespace

RankSpread::RankSpread(const Grid& grid, std::span<const Rank> world_ranks) {
  std::map<int, int> ranks_on;
  for (const Rank rank : world_ranks) ++ranks_on[rank / grid.ranks_per_node];
  corner = {grid.rows, grid.columns};
  Position last;
  for (const auto& [node, ranks] : ranks_on) {
    nodes.push_back(node);
    const Position at{node / grid.columns, node % grid.columns};
    corner = {std::min(corner.row, at.row), std::min(corner.column, at.column)};
    last = {std::max(last.row, at.row), std::max(last.column, at.column)};
  }
  rows = last.row - corner.row + 1;
  columns = last.column - corner.column + 1;
  ranks_per_node = static_cast<int>(world_ranks.size() / nodes.size());
  row_wraps = grid.wrap && columns == grid.columns;
  column_wraps = grid.wrap && rows == grid.rows;
  fills_rectangle =
      std::cmp_equal(rows * columns, nodes.size()) &&
      std::ranges::all_of(ranks_on, [&](auto node) { return node.second == ranks_per_node; });
}

// A placement that is given outright counts even if it is not true, since it is there to fix the
// bits of sums. Emulated nodes stand for machines of their own.
Rule::Rule(const Preview& settings, const std::vector<std::uint64_t>& found)
    : grid_(settings.grid),
      threshold_(settings.threshold),
      speed_(settings.bytes_per_second / kMeasuredBytesPerSecond),
      has_four_ports_(settings.ports > 1),
      takes_everything_(threshold_ ? *threshold_ == 0 : settings.emulated) {
  const bool is_given = !settings.placement.empty();
  for (std::size_t rank = 0; rank < found.size(); ++rank) {
    const std::size_t node = rank / grid_.ranks_per_node;
    const std::size_t leader = node * grid_.ranks_per_node;
    if (rank == leader) {
      said_machines_.push_back(is_given ? settings.placement[node] : node);
      found_machines_.push_back(is_given || settings.emulated ? said_machines_[node] : found[rank]);
    } else if (found[rank] != found[leader] && split_node_.empty()) {
      split_node_ = fmt::format(
          "ranks {} and {} are one node of the grid but on two machines. Choose a larger "
          "GRIDCAST_GRID, or have the launcher keep them together",
          leader, rank);
    }
  }
}

Rule Rule::over_provider(const Preview& settings) {
  Rule rule(settings, {});
  rule.said_machines_.resize(std::size_t(settings.grid.rows) * settings.grid.columns);
  std::iota(rule.said_machines_.begin(), rule.said_machines_.end(), 0);
  rule.speed_ = 1;
  rule.is_over_provider_ = true;
  return rule;
}

bool Rule::may_take_anything() const {
  return takes_everything_ ||
         std::set(said_machines_.begin(), said_machines_.end()).size() >= kFewestNodes;
}

bool Rule::is_said_to_share_memory(const RankSpread& footprint) const {
  return said_machines_.empty() || shares_memory(footprint, said_machines_);
}

const char* Rule::objection_to(Collective collective, std::size_t bytes,
                               bool is_user_defined) const {
  const bool is_fast = speed_ > kFastestSureSpeed;
  const std::optional<std::size_t> measured =
      is_over_provider_             ? threshold_over_provider(collective, grid_)
      : is_fast && !has_four_ports_ ? threshold_on_fast_links(collective, grid_)
                                    : measured_threshold(collective, grid_, has_four_ports_);
  if (!measured) return "the host is as fast at any length";
  if (is_user_defined && is_fast && (takes_everything_ || !threshold_))
    return "the host is as fast on such links";
  const double factor =
      growth_with(speed_) * (is_user_defined ? kUserDefinedFactor : 1) *
      (is_fast && has_four_ports_ && collective == Collective::allreduce ? kFastAllreduceFactor
                                                                         : 1);
  const auto usual = std::size_t(double(*measured) * factor);
  const std::size_t threshold = takes_everything_ ? usual : threshold_.value_or(usual);
  return bytes < threshold ? "too short to gain" : nullptr;
}

const char* Rule::objection_to(const RankSpread& footprint) const {
  if (said_machines_.empty()) return "GRIDCAST_GRID is not set";
  if (footprint.nodes.size() < kFewestNodes) return "too few nodes to gain";
  // Long sums go round rings. Where neighbours alone make none, nodes spend their ports on
  // relaying.
  const bool has_ring = footprint.rows == 1      ? footprint.row_wraps
                        : footprint.columns == 1 ? footprint.column_wraps
                                                 : true;
  if (!footprint.fills_rectangle || !has_ring) return "its ranks are not a block or a ring";
  return is_said_to_share_memory(footprint) ? kSharesMemory : nullptr;
}

const char* Rule::objection_of_machines(const RankSpread& footprint) const {
  if (!split_node_.empty()) return "a node's ranks are on two machines";
  if (takes_everything_ || found_machines_.empty()) return nullptr;
  return shares_memory(footprint, found_machines_) ? kSharesMemory : nullptr;
}

// Never destroyed, since an exit handler may still make calls.
Rule& rule() {
  static auto* const only = new Rule;
  return *only;
}

}  // namespace gridcast::mpi
