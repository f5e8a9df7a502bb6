#include "engine/transfer.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"

namespace gridcast::engine {
namespace {

// On borrowed routes that have not delivered yet, before `go`. The router of a node that is late to
// call may hold it all.
constexpr std::size_t kMostBytesBeforeGo = plan::kMaxWindowBytes / 2;

// In an all-to-all, each node relays its own bytes many times over: 32 times on 64x64.
constexpr std::size_t kMostBytesToAllBeforeMatch = 1 << 20;

// Of what all members' programs have in common.
std::uint32_t hash_of(const plan::Program& program, const RankMap& planned_on) {
  return static_cast<std::uint32_t>(
      base::checksum_of_numbers(planned_on.map_hash, program.flows_hash, program.packet_bytes,
                                program.borrows_links, base::checksum(program.algorithm)));
}

// A packet should hold a link for no longer than the planner meant it to, at the rate it guessed.
// Link threads each need one at the same time, and a ring has only a few whole ones under way.
std::size_t packet_bytes_for_links(const plan::Program& program, const plan::Problem& problem,
                                   const NodeContext& context) {
  std::size_t bytes = program.packet_bytes >> program.halvings;
  double rate = context.config.speed.bytes_per_second;
  while (bytes < program.packet_bytes && (rate *= 2) <= context.host.measured_rate()) bytes *= 2;
  // Halves only fill a pipeline sooner, and a halo has none.
  constexpr std::size_t kLeastOfHalo = 16 << 10;
  while (problem.collective == Collective::halo &&
         bytes < std::min(program.packet_bytes, kLeastOfHalo)) {
    bytes *= 2;
  }
  if (context.host.side_streams() == 0 || problem.bytes < Execution::kBulkBytes) return bytes;
  const std::size_t most = problem.bytes < 8 << 20 ? 100 << 10 : 128 << 10;
  while (bytes > most && bytes % (2 * problem.element) == 0) bytes /= 2;
  return bytes;
}

std::shared_ptr<const plan::Program> in_packets_of(std::size_t bytes,
                                                   std::shared_ptr<const plan::Program> program) {
  if (bytes == program->packet_bytes) return program;
  auto finer = std::make_shared<plan::Program>(*program);
  finer->packet_bytes = bytes;
  return finer;
}

}  // namespace

bool floods_relays(const plan::Problem& problem) {
  return problem.trades && !problem.trades->is_whole && problem.bytes > kMostBytesToAllBeforeMatch;
}

Transfer::Transfer(NodeContext& context, LocalView& view, const fabric::Label& label,
                   const CollectiveArgs& call, Buffers&& buffers, Resumption* resumption)
    : context_(context), view_(view) {
  floods_relays_ = floods_relays(buffers.problem());
  if (!buffers.problem().trades || call.collective == Collective::halo)
    context.slowdown_reporter.on_call(view.rank_map->topology, buffers.shared_problem());
  const std::shared_ptr<RankMap>& planned_on = resumption ? resumption->planned_on : view.rank_map;
  PlannedProgram program = planned_on != view.rank_map
                               ? view.rerouted(planned_on, buffers.problem(), context.host)
                               : view.program(buffers.shared_problem(), context.host);
  planning_ =
      std::make_unique<Planning>(Planning{std::move(program), planned_on, std::move(buffers), label,
                                          call.collective, resumption != nullptr});
  if (resumption) execution_ = std::move(resumption->execution);
}

std::optional<PlanHashes> Transfer::begin_if_planned() {
  const std::optional<plan::Program>& made = *planning_->program;
  if (!made) return std::nullopt;
  const std::shared_ptr<const plan::Program> program = in_packets_of(
      execution_ ? execution_->program().packet_bytes
                 : packet_bytes_for_links(*made, planning_->buffers.value().problem(), context_),
      {planning_->program, &*made});
  const std::unique_ptr<Planning> planned = std::move(planning_);
  if (planned->buffers) warn_of_fallback(planned->collective, *program);
  // After a new map, old credit says nothing about the routes.
  may_run_ =
      !program->borrows_links || (!context_.grid_is_shared && !planned->resumes && !waits_for_go_);
  started_afresh_ = !execution_;
  if (started_afresh_) {
    execution_ = std::make_unique<Execution>(program, std::move(planned->buffers.value()),
                                             planned->label, context_);
  }
  if (planned->resumes) execution_->resume(program);
  execution_->limit_untried_routes(program->borrows_links ? kMostBytesBeforeGo : SIZE_MAX);
  return PlanHashes{hash_of(*made, *planned->planned_on),
                    static_cast<std::uint32_t>(program->channels_hash)};
}

// Every member finds the same, and remembers it. Only the first says so, and only the first time.
void Transfer::warn_of_fallback(Collective collective, const plan::Program& program) {
  const auto asked = context_.config.algorithms.find(collective);
  if (asked == context_.config.algorithms.end() || asked->second == program.algorithm) return;
  const bool is_news = context_.known_to_fall_back.insert(collective).second;
  const std::vector<NodeId>& members = view_.rank_map->nodes();
  if (!is_news || view_.self != members.front()) return;
  context_.host.warn(fmt::format(
      "{}={} was asked for, but cannot run this call over {} nodes of map {}, so {} does instead; "
      "this is said only once",
      name(collective), asked->second, members.size(), static_cast<std::uint32_t>(context_.epoch),
      program.algorithm));
}

void Transfer::move_to(std::shared_ptr<RankMap> planned_on) {
  if (!planning_) planning_ = std::make_unique<Planning>();
  const plan::Problem& problem =
      execution_ ? execution_->problem() : planning_->buffers.value().problem();
  planning_->program = view_.rerouted(planned_on, problem, context_.host);
  planning_->planned_on = std::move(planned_on);
  planning_->resumes = true;
}

void Transfer::go_without_commit() {
  on_matched();
  on_go(/*by_relays=*/true);
  execution_->outlive_buffers();
}

void Transfer::on_go(bool by_relays) {
  may_run_ = true;
  execution_->limit_untried_routes(SIZE_MAX);
  if (by_relays) execution_->borrow_no_links();
}

}  // namespace gridcast::engine
