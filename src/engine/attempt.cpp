#include "engine/attempt.hpp"

#include "engine/deliveries.hpp"
#include "engine/roles.hpp"

namespace gridcast::engine {
namespace {

constexpr Duration kLongCollective = std::chrono::milliseconds(10);

}  // namespace

bool is_root_gone(const CollectiveArgs& call, const RankMap& rank_map) {
  return has_root(call.collective) && !rank_map.map.live(rank_map.node_of(call.root));
}

bool is_long(const plan::Problem& problem, const fabric::Router& router) {
  return router.transmission(problem.bytes) >= kLongCollective;
}

Attempt::Attempt(NodeContext& context, LocalView& view, Sequence sequence,
                 std::span<const LocalCall> calls, Resumption* resumption,
                 std::shared_ptr<const plan::Trades> trades, const std::optional<Fence>& fence)
    : view_(view),
      resumption_(resumption),
      waves_{.context = context,
             .view = view,
             .sequence = sequence,
             .label = fence ? fence->label
                            : label_of(view.id, sequence, fingerprint(*calls.front().issue)),
             .is_silent = !calls.front().issue->is_last_of_its_number()},
      commit_(waves_, *this, calls),
      lease_(waves_, calls.front().issue->op == Op::custom || view.stalls_in == sequence),
      started_at_(context.now),
      trades_(std::move(trades)) {
  if (fence) {
    commit_.on_planned(fence->earlier_plans);
  } else {
    waves_.announce(resumption && resumption->execution ? EventKind::resumed : EventKind::started,
                    static_cast<std::uint32_t>(calls.front().issue->collective));
  }
  if (!view.listeners.empty()) {
    announcement_ = std::make_unique<Announcement>(
        waves_, AnnouncedCall{*calls.front().issue, fence ? fence->earlier_plans.common : 0});
  }
  awaits_holders_ = context.unheld_homes > 0 && view.id != CommunicatorId::side &&
                    calls.front().issue->collective != Collective::leave;
  if (!commit_.calls_differ() && !awaits_holders_) {
    digests_.begin(waves_, calls);
    open(calls);
  }
  if (!census_) commit_.use_rounds_if_any(*calls.front().issue);
  if (!context.grid_is_shared) context.router.pass_only(waves_.label, fence.has_value());
}

void Attempt::open(std::span<const LocalCall> calls) {
  const CollectiveArgs& call = *calls.front().issue;
  if (!call.deliveries.empty()) trades_ = trades_of_deliveries(call, *view_.rank_map);
  if (has_messages(call.collective) && !trades_) {
    census_ = std::make_unique<Census>(waves_, calls);
    awaits_census_ = true;
    return;
  }
  if (has_trades(call.collective)) return open_trades(calls);
  const RankMap& rank_map = *view_.rank_map;
  if (is_root_gone(call, rank_map)) error_ = Error::root_gone;
  if (error_ != Error::none || (call.count == 0 && call.counts.empty())) return;
  open_transfer(call, Buffers(rank_map, calls, waves_.context.host.memory()));
}

void Attempt::open_trades(std::span<const LocalCall> calls) {
  const CollectiveArgs& call = *calls.front().issue;
  MessageLayout layout(*view_.rank_map, calls, waves_.context.host);
  if (!trades_) {
    trades_ = census_ ? layout.completed(census_->findings().value().trades)
                      : layout.without_census(*view_.rank_map, call);
  }
  if (!call.sends_heard_images) layout.interleave_own_trade(calls);
  Buffers buffers(layout, trades_, calls, waves_.context.host);
  if (call.sends_heard_images) buffers.take_input_from(waves_.context.heard.images());
  open_transfer(call, std::move(buffers));
}

void Attempt::open_transfer(const CollectiveArgs& call, Buffers buffers) {
  NodeContext& context = waves_.context;
  const plan::Problem& problem = buffers.problem();
  if (problem.bytes == 0) return;
  waves_.take_shortcuts = is_long(problem, context.router);
  Transfer& transfer =
      transfer_.emplace(context, view_, waves_.label, call, std::move(buffers), resumption_);
  if (census_ || call.place) transfer.wait_for_go();
  if (call.op == Op::custom && !call.place && problem.bytes >= OperationSeats::kLongCall)
    claim_ = std::make_unique<OperationSeats::Claim>(context.operation_seats, waves_.label);
  begin_if_planned(transfer);
}

bool Attempt::begin_if_planned(Transfer& transfer) {
  const std::optional<PlanHashes> hashes = transfer.begin_if_planned();
  if (!hashes) return false;
  commit_.on_planned(*hashes);
  if (transfer.borrows_links()) lease_.want();
  take_kept_packets();
  return true;
}

void Attempt::take_kept_packets() {
  for (fabric::Packet& packet : std::exchange(before_plan_, {})) on_packet(std::move(packet));
}

void Attempt::on_packet(fabric::Packet&& packet) {
  const Opcode opcode = opcode_of(packet);
  if (opcode == Opcode::digest) return digests_.on_packet(packet);
  if (packet.label.check != waves_.label.check && !tells_of_a_call(opcode)) return;
  if (announcement_ && Announcement::wants(packet))
    return announcement_->on_packet(std::move(packet));
  if (census_ && census_->wants(packet)) return census_->on_packet(std::move(packet));
  if (awaits_census_ || awaits_plan()) return before_plan_.push_back(std::move(packet));
  switch (opcode) {
    case Opcode::data:
    case Opcode::data_awaited:
    case Opcode::coded:
    case Opcode::coded_awaited:
    case Opcode::bundle:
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

bool Attempt::advance_census() {
  const bool more = census_->advance();
  const std::optional<CensusFindings>& findings = census_->findings();
  if (!findings) return more;
  if (std::exchange(awaits_census_, false)) {
    if (findings->culprits.empty()) {
      open_trades(census_->calls());
    } else {
      error_ = Error::mismatch;
    }
    take_kept_packets();
  }
  return advance_call() || more;
}

bool Attempt::advance_call() {
  if (transfer_ && transfer_->awaits_plan() && !begin_if_planned(*transfer_)) return false;
  if (commit_.committed()) return false;
  commit_.advance_call();
  if (awaits_holders_) return false;
  if (!lease_.is_held()) lease_.advance(commit_.all_agree());

  bool awaits_match = false;
  bool more = false;
  if (transfer_) {
    if (lease_.take_go()) transfer_->on_go(lease_.is_by_relays());
    const bool awaits_seat = claim_ && !claim_->gets_seat(commit_.matched());
    awaits_match = awaits_seat ? !commit_.matched() : transfer_->awaits_match();
    more = !awaits_seat && !awaits_match && transfer_->run();
    if (digests_.lacks_inputs()) digests_.add_inputs(waves_, transfer_->buffers());
  }
  if ((!transfer_ || transfer_->done()) && lease_.is_held() && digests_.has_all() &&
      !commit_.delivered())
    commit_.on_delivered();
  commit_.advance();
  return more || (awaits_match && commit_.matched());
}

Finished Attempt::outcome() const {
  if (error_ != Error::mismatch) {
    return {.error = error_, .algorithm = algorithm()};
  }
  const CensusFindings& findings = census_->findings().value();
  return {.error = error_, .culprits = findings.culprits, .reason = findings.reason};
}

Failure Attempt::failure(const LocalCall& call) const {
  if (error_ == Error::root_gone)
    return {.error = error_, .culprits = RankList({call.issue->root})};
  const Finished own = outcome();
  return {.error = own.error, .culprits = own.culprits, .reason = own.reason};
}

void Attempt::on_matched() {
  if (transfer_) transfer_->on_matched();
}

}  // namespace gridcast::engine
