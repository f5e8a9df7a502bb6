#include "engine/attempt.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "engine/roles.hpp"

namespace gridcast::engine {
namespace {

using membership::EventKind;

constexpr std::size_t kRecentPrograms = 32;
// On borrowed routes that have not delivered yet, before `go`. The router of a node that is late to
// call may hold it all.
constexpr std::size_t kMostBytesBeforeGo = plan::kMaxWindowBytes / 2;
// A collective that keeps a port busy for this long can afford a few more messages.
constexpr Duration kLongCollective = std::chrono::milliseconds(10);

// All that a call's plan depends on. Calls that differ only in their signatures share a plan.
std::uint64_t plan_key(const CollectiveArgs& call) {
  const auto word = [](auto value) { return static_cast<std::uint64_t>(value); };
  const std::array words = {word(call.collective), word(call.type), word(call.element),
                            word(call.op),         word(call.root), word(call.count),
                            word(call.split_by)};
  std::uint64_t hash = XXH3_64bits(words.data(), sizeof words);
  hash = XXH3_64bits_withSeed(call.counts.data(), call.counts.size() * sizeof(std::size_t), hash);
  return XXH3_64bits_withSeed(call.name.data(), call.name.size(), hash);
}

// The lowest bit of a `called` packet's amount. The others hold its subtree's channels' hash.
constexpr std::uint32_t kDiffer = 1;

// Of what all members' programs have in common.
std::uint32_t hash_of(const plan::Program& program, const RankMap& planned_on) {
  const std::uint64_t seed =
      planned_on.map_hash + program.flows_hash + 2 * program.packet_bytes + program.borrows_links;
  return static_cast<std::uint32_t>(
      XXH3_64bits_withSeed(program.algorithm.data(), program.algorithm.size(), seed));
}

PlannedProgram rerouted(const std::shared_ptr<RankMap>& planned_on, const LocalView& view,
                        const plan::Problem& problem, Host& host) {
  return start_planning(host, [planned_on, now = view.rank_map, problem, member = view.self] {
    return planned_on->planner.rerouted(problem, member, now->planner.topology());
  });
}

}  // namespace

std::uint64_t fingerprint(const CollectiveArgs& call) {
  return XXH3_64bits_withSeed(&call.signature, sizeof call.signature, plan_key(call));
}

LocalView::LocalView(CommunicatorId id, std::shared_ptr<RankMap> rank_map, NodeId self)
    : id(id),
      rank_map(std::move(rank_map)),
      self(self),
      calls(this->rank_map->trees.calls(self)),
      commits(this->rank_map->trees.commits(self)) {}

PlannedProgram LocalView::program(std::uint64_t key, const plan::Problem& problem, Host& host) {
  auto found = std::ranges::find_if(recent_programs,
                                    [&](const auto& recent) { return recent.first == key; });
  if (found == recent_programs.end()) {
    if (recent_programs.size() == kRecentPrograms) recent_programs.pop_back();
    const auto work = [on = rank_map, problem, member = self] {
      return on->planner.program(problem, member);
    };
    recent_programs.emplace_back(key, start_planning(host, work));
    found = recent_programs.end() - 1;
  }
  std::rotate(recent_programs.begin(), found, found + 1);
  return recent_programs.front().second;
}

Attempt::Attempt(NodeContext& context, LocalView& view, Sequence sequence,
                 std::span<const LocalCall> calls, Resumption* resumption)
    : context_(context),
      view_(view),
      sequence_(sequence),
      label_{.owner = static_cast<std::uint64_t>(view.id),
             .check = fingerprint(*calls.front().issue),
             .sequence = static_cast<std::uint32_t>(sequence)},
      started_at_(context.now) {
  announce(resumption && resumption->execution ? EventKind::resumed : EventKind::started,
           static_cast<std::uint32_t>(calls.front().issue->collective));
  awaits_generation_ = calls.front().issue->collective == Collective::split ||
                       !calls.front().issue->subgroup.empty();
  has_custom_operation_ = calls.front().issue->op == Op::custom;
  needs_register_ = awaits_generation_ && !view.calls.parent;
  differ_ = std::ranges::any_of(calls.subspan(1), [&](const LocalCall& call) {
    return fingerprint(*call.issue) != label_.check;
  });
  // A refused call agrees with none, even if every rank's was refused alike.
  for (const LocalCall& call : calls) differ_ = differ_ || !call.issue->refusal.empty();
  if (!differ_) plan(calls, resumption);
  if (!context.grid_is_shared) context.router.pass_only(label_);
}

void Attempt::plan(std::span<const LocalCall> calls, Resumption* resumption) {
  const CollectiveArgs& call = *calls.front().issue;
  const RankMap& rank_map = *view_.rank_map;
  root_gone_ = has_root(call.collective) && !rank_map.map.live(rank_map.node_of(call.root));
  if (root_gone_ || (call.count == 0 && call.counts.empty())) return;

  Buffers buffers(rank_map, calls, context_.host.memory());
  if (buffers.problem().bytes == 0) return;
  context_.slowdown_reporter.on_call(rank_map.planner.topology(), buffers.problem());
  awaits_root_ = ends_at_root(call.collective);
  is_result_root_ = awaits_root_ && buffers.problem().root == view_.self;
  swaps_trees_ = awaits_root_ && rank_map.trees.is_nearer_commit_root(buffers.problem().root);
  takes_shortcuts_ = context_.router.transmission(buffers.problem().bytes) >= kLongCollective;
  const std::shared_ptr<RankMap>& planned_on = resumption ? resumption->planned_on : view_.rank_map;
  PlannedProgram program = planned_on != view_.rank_map
                               ? rerouted(planned_on, view_, buffers.problem(), context_.host)
                               : view_.program(plan_key(call), buffers.problem(), context_.host);
  planning_ = std::make_unique<Planning>(Planning{
      std::move(program), planned_on, std::move(buffers), call.collective, resumption != nullptr});
  if (resumption) execution_ = std::move(resumption->execution);
  begin_if_planned();
}

void Attempt::begin_if_planned() {
  const std::optional<plan::Program>& made = *planning_->program;
  if (!made) return;
  const std::shared_ptr<const plan::Program> program(planning_->program, &*made);
  const std::unique_ptr<Planning> planned = std::move(planning_);
  plan_hash_ = hash_of(*program, *planned->planned_on);
  channels_hash_ = static_cast<std::uint32_t>(program->channels_hash) & ~kDiffer;
  warn_of_fallback(planned->collective, *program);
  if (program->borrows_links) lease_ = Lease::wanted;
  // After a new map, old credit says nothing about the routes.
  starts_before_go_ = !context_.grid_is_shared && !planned->resumes;
  started_afresh_ = !execution_;
  if (started_afresh_)
    execution_ =
        std::make_unique<Execution>(program, std::move(planned->buffers), label_, context_);
  if (planned->resumes) execution_->resume(program);
  execution_->limit_untried_routes(program->borrows_links ? kMostBytesBeforeGo : SIZE_MAX);
  for (fabric::Packet& packet : planned->early) on_packet(std::move(packet));
}

// Every member finds the same, and remembers it. Only the first says so, and only the first time.
void Attempt::warn_of_fallback(Collective collective, const plan::Program& program) {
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

void Attempt::on_packet(fabric::Packet packet) {
  if (planning_) return planning_->early.push_back(std::move(packet));
  const Opcode opcode = opcode_of(packet);
  if (opcode == Opcode::called) return on_called(packet);
  if (packet.label.check != label_.check) return;
  switch (opcode) {
    case Opcode::data:
    case Opcode::data_awaited:
      if (execution_) execution_->on_data(std::move(packet));
      break;
    case Opcode::credit:
      if (execution_) execution_->on_credit(packet);
      break;
    case Opcode::resend:
      if (execution_) execution_->on_resend(packet);
      break;
    case Opcode::dated:
      generation_ = std::max(generation_, packet.label.tag);
      ++children_dated_;
      break;
    case Opcode::root_holds:
      return on_root_holds();
    case Opcode::result_is_held:
      return on_result_is_held();
    case Opcode::clear_links:
      return begin_clearing();
    case Opcode::links_cleared:
      ++children_cleared_;
      break;
    case Opcode::go:
      return on_go(packet.label.tag != 0);
    case Opcode::matched:
      return on_matched(packet.label.tag);
    case Opcode::prepared:
      ++children_prepared_;
      break;
    case Opcode::committed:
      if (said_prepared_) on_committed();
      break;
    case Opcode::called:
    case Opcode::closing:
    case Opcode::inviting:
    case Opcode::turn_wanted:
    case Opcode::turn_granted:
    case Opcode::turn_ended:
      break;
  }
}

void Attempt::on_called(const fabric::Packet& packet) {
  ++children_called_;
  differ_ = differ_ || packet.label.check != label_.check || (packet.label.amount & kDiffer) != 0;
  channels_hash_ ^= packet.label.amount & ~kDiffer;
  if (differ_ || packet.label.tag == plan_hash_) return;
  on_plans_differ(fmt::format("nodes {} and {}", index(view_.self), index(packet.source)));
}

void Attempt::on_plans_differ(std::string_view who) {
  differ_ = plans_differ_ = true;
  context_.host.warn(fmt::format(
      "{} made different plans for collective {}, which therefore fails; if they run the same "
      "build with the same settings, please report this as a bug",
      who, sequence_));
}

bool Attempt::advance() {
  if (planning_) begin_if_planned();
  if (planning_ || committed_) return false;
  if (!said_called_ && all_called()) {
    said_called_ = true;
    if (view_.calls.parent) {
      send(*view_.calls.parent, Opcode::called, plan_hash_,
           channels_hash_ | (differ_ ? kDiffer : 0));
    } else if (!differ_ && channels_hash_ != 0) {
      on_plans_differ("some nodes");
    }
  }
  if (awaits_generation_ && children_dated_ == view_.calls.children.size()) {
    awaits_generation_ = false;
    if (view_.calls.parent) send(*view_.calls.parent, Opcode::dated, generation_);
  }
  if (lease_ != Lease::held) advance_lease();
  const bool has_routes = execution_ && (lease_ == Lease::held || starts_before_go_);
  const bool awaits_match = has_routes && !matched_ && !execution_->gets_head_start();
  const bool more = has_routes && !awaits_match && execution_->run();
  advance_commit();
  return more || (awaits_match && matched_);
}

void Attempt::advance_lease() {
  const bool is_call_root = !view_.calls.parent;
  if (lease_ == Lease::wanted && is_call_root && all_called() && !differ_) {
    if (!context_.grid_is_shared) return on_go(false);
    if (has_custom_operation_) return on_go(true);
    lease_ = Lease::queued;
    context_.lender.ask_for_turn(label_.owner);
  }
  if (lease_ == Lease::queued && context_.lender.has_turn(label_.owner)) begin_clearing();
  if (lease_ != Lease::clearing || children_cleared_ < view_.calls.children.size() ||
      !context_.router.quiet()) {
    return;
  }
  lease_ = Lease::cleared;
  announce(EventKind::borrowed);
  is_call_root ? on_go(false) : send(*view_.calls.parent, Opcode::links_cleared);
}

void Attempt::begin_clearing() {
  if (lease_ > Lease::queued) return;
  lease_ = Lease::clearing;
  context_.router.lend(label_.owner);
  send_down(view_.calls, Opcode::clear_links);
}

void Attempt::on_go(bool by_relays) {
  if (std::exchange(lease_, Lease::held) == Lease::held) return;
  if (execution_) execution_->limit_untried_routes(SIZE_MAX);
  if (execution_ && by_relays) execution_->borrow_no_links();
  send_down(view_.calls, Opcode::go, by_relays ? 1 : 0);
}

void Attempt::advance_commit() {
  if (!delivered_ && lease_ == Lease::held && (!execution_ || execution_->done())) {
    delivered_ = true;
    announce(EventKind::delivered);
    if (is_result_root_) on_root_holds();
  }
  if (!matched_ && !view_.calls.parent && all_called() && !differ_ && !awaits_generation_)
    on_matched(generation_);
  if (!prepared_ && matched_ && delivered_ && !awaits_root_ && !needs_register_) {
    prepared_ = true;
    announce(EventKind::prepared);
  }
  const plan::Branch& tree = tree_for_commit();
  if (!said_prepared_ && prepared_ && children_prepared_ == tree.children.size()) {
    said_prepared_ = true;
    tree.parent ? send(*tree.parent, Opcode::prepared) : on_committed();
  }
}

void Attempt::on_root_holds() {
  const std::optional<Route>& parent = tree_for_result().parent;
  parent ? send(*parent, Opcode::root_holds) : on_result_is_held();
}

void Attempt::on_result_is_held() {
  if (std::exchange(awaits_root_, false)) send_down(tree_for_result(), Opcode::result_is_held);
}

void Attempt::on_matched(std::uint32_t generation) {
  if (std::exchange(matched_, true)) return;
  generation_ = generation;
  if (execution_) execution_->end_head_start();
  announce(EventKind::matched);
  send_down(view_.calls, Opcode::matched, generation);
}

void Attempt::on_committed() {
  if (std::exchange(committed_, true)) return;
  announce(EventKind::committed);
  if (context_.router.lent_to() == label_.owner) context_.router.lend(std::nullopt);
  context_.lender.end_turn(label_.owner);
  send_down(tree_for_commit(), Opcode::committed);
}

void Attempt::send(const Route& route, Opcode opcode, std::uint32_t tag, std::size_t amount) {
  context_.router.send_control({.kind = fabric::Kind::control,
                                .label = labelled(label_, opcode, tag, amount),
                                .route = route});
}

void Attempt::send_down(const plan::Branch& branch, Opcode opcode, std::uint32_t tag) {
  for (const Route& child : branch.children) send(child, opcode, tag);
  if (!takes_shortcuts_) return;
  for (const Route& shortcut : branch.shortcuts) send(shortcut, opcode, tag);
}

void Attempt::announce(EventKind kind, std::uint32_t detail) const {
  context_.announce(kind, view_.id, sequence_, detail);
}

}  // namespace gridcast::engine
