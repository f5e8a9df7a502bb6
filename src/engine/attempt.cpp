#include "engine/attempt.hpp"

#include "engine/roles.hpp"

namespace gridcast::engine {
namespace {

using membership::EventKind;

// A collective that keeps a port busy for this long can afford a few more messages.
constexpr Duration kLongCollective = std::chrono::milliseconds(10);

}  // namespace

Attempt::Attempt(NodeContext& context, LocalView& view, Sequence sequence,
                 std::span<const LocalCall> calls, Resumption* resumption)
    : waves_{.context = context,
             .view = view,
             .sequence = sequence,
             .label = {.owner = static_cast<std::uint64_t>(view.id),
                       .check = fingerprint(*calls.front().issue),
                       .sequence = static_cast<std::uint32_t>(sequence)}},
      commit_(waves_, *this, calls),
      lease_(waves_, calls.front().issue->op == Op::custom),
      started_at_(context.now) {
  waves_.announce(resumption && resumption->execution ? EventKind::resumed : EventKind::started,
                  static_cast<std::uint32_t>(calls.front().issue->collective));
  if (!commit_.calls_differ()) open_transfer(view, calls, resumption);
  if (!context.grid_is_shared) context.router.pass_only(waves_.label);
}

void Attempt::open_transfer(LocalView& view, std::span<const LocalCall> calls,
                            Resumption* resumption) {
  NodeContext& context = waves_.context;
  const CollectiveArgs& call = *calls.front().issue;
  const RankMap& rank_map = *view.rank_map;
  root_gone_ = has_root(call.collective) && !rank_map.map.live(rank_map.node_of(call.root));
  if (root_gone_ || (call.count == 0 && call.counts.empty())) return;

  Buffers buffers(rank_map, calls, context.host.memory());
  const plan::Problem& problem = buffers.problem();
  if (problem.bytes == 0) return;
  if (ends_at_root(call.collective)) commit_.await_result_on(rank_map.node_of(call.root));
  waves_.take_shortcuts = context.router.transmission(problem.bytes) >= kLongCollective;
  begin_if_planned(
      transfer_.emplace(context, view, waves_.label, call, std::move(buffers), resumption));
}

bool Attempt::begin_if_planned(Transfer& transfer) {
  const std::optional<PlanHashes> hashes = transfer.begin_if_planned();
  if (!hashes) return false;
  commit_.on_planned(*hashes);
  if (transfer.borrows_links()) lease_.want();
  for (fabric::Packet& packet : std::exchange(before_plan_, {})) on_packet(std::move(packet));
  return true;
}

void Attempt::on_packet(fabric::Packet&& packet) {
  if (awaits_plan()) return before_plan_.push_back(std::move(packet));
  const Opcode opcode = opcode_of(packet);
  if (packet.label.check != waves_.label.check && opcode != Opcode::called) return;
  switch (opcode) {
    case Opcode::data:
    case Opcode::data_awaited:
    case Opcode::credit:
    case Opcode::resend:
      if (transfer_) transfer_->on_packet(std::move(packet));
      return;
    case Opcode::clear_links:
      return lease_.on_clear_links();
    case Opcode::links_cleared:
      return lease_.on_links_cleared();
    case Opcode::go:
      return lease_.on_go(packet.label.tag != 0);
    default:
      return commit_.on_packet(packet);
  }
}

bool Attempt::advance() {
  if (transfer_ && transfer_->awaits_plan() && !begin_if_planned(*transfer_)) return false;
  if (commit_.committed()) return false;
  commit_.advance_call();
  if (!lease_.is_held()) lease_.advance(commit_.all_agree());

  bool awaits_match = false;
  bool more = false;
  if (transfer_) {
    if (lease_.take_go()) transfer_->on_go(lease_.is_by_relays());
    awaits_match = transfer_->awaits_match();
    more = !awaits_match && transfer_->run();
  }
  if ((!transfer_ || transfer_->done()) && lease_.is_held() && !commit_.delivered())
    commit_.on_delivered();
  commit_.advance();
  return more || (awaits_match && commit_.matched());
}

void Attempt::on_matched() {
  if (transfer_) transfer_->on_matched();
}

}  // namespace gridcast::engine
