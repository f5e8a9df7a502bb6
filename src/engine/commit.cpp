#include "engine/commit.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::engine {
namespace {

// The lowest bit of a `called` packet's amount. The others hold its subtree's channels' hash.
constexpr std::uint32_t kDiffer = 1;

constexpr std::size_t kMegabyte = 1'000'000;

constexpr Duration kPatienceWithRounds = std::chrono::milliseconds(20);

bool makes_communicators(const CollectiveArgs& call) {
  return call.collective == Collective::split || !call.subgroup.empty();
}

}  // namespace

// A refused call agrees with none, even if every rank's was refused alike.
bool calls_differ(std::span<const LocalCall> calls) {
  const auto is_refused = [](const LocalCall& call) { return !call.issue->refusal.empty(); };
  if (std::ranges::any_of(calls, is_refused)) return true;
  if (calls.size() == 1) return false;
  const std::uint64_t first = fingerprint(*calls.front().issue);
  return std::ranges::any_of(
      calls.subspan(1), [&](const LocalCall& call) { return fingerprint(*call.issue) != first; });
}

Commit::Commit(const Waves& waves, Listener& listener, std::span<const LocalCall> calls)
    : waves_(waves),
      listener_(listener),
      needs_register_((makes_communicators(*calls.front().issue) && waves.at_call_root()) ||
                      calls.front().issue->settles_names() ||
                      calls.front().issue->collective == Collective::leave),
      differ_(engine::calls_differ(calls)) {
  for (const LocalCall& call : calls) unreceived_ += call.issue->mail.balance;
  rounds_of_calls_.count(unreceived_);
}

// The register needs the call root, and a batch compares its calls along the tree.
void Commit::use_rounds_if_any(const CollectiveArgs& call) {
  uses_rounds_ = waves_.view.rounds && !makes_communicators(call) &&
                 call.collective != Collective::leave && !call.place;
  uses_call_tree_ = !uses_rounds_;
  turns_to_tree_at_ = waves_.context.now + kPatienceWithRounds;
}

void Commit::on_planned(PlanHashes hashes) {
  plan_hash_ += hashes.common;
  channels_hash_ ^= hashes.channels & ~kDiffer;
}

void Commit::tell_room_for_record(std::size_t bytes) {
  room_for_record_ = std::min<std::size_t>(bytes / kMegabyte, UINT32_MAX);
}

void Commit::on_packet(const fabric::Packet& packet) {
  switch (opcode_of(packet)) {
    case Opcode::called:
      return on_called(packet);
    case Opcode::called_in_round:
      return on_called_in_round(packet);
    case Opcode::counted:
      unreceived_ += packet.label.amount;
      break;
    case Opcode::counted_in_round:
      return rounds_of_calls_.on_counted(waves_, packet.source, packet.label.amount);
    case Opcode::prepared_in_round:
      return rounds_of_prepared_.on_heard(waves_, packet.source);
    case Opcode::matched:
      return on_matched(packet.label.tag);
    case Opcode::prepared:
      ++children_prepared_;
      if (packet.label.amount != 0)
        waves_.context.rooms_of_listeners[packet.source] = packet.label.amount * kMegabyte;
      break;
    case Opcode::committed:
      if (said_prepared_) on_committed();
      break;
    default:
      break;
  }
}

void Commit::on_called(const fabric::Packet& packet) {
  ++children_called_;
  differ_ =
      differ_ || packet.label.check != waves_.label.check || (packet.label.amount & kDiffer) != 0;
  channels_hash_below_ ^= packet.label.amount & ~kDiffer;
  if (differ_ || packet.label.tag == plan_hash_) return;
  on_plans_differ(fmt::format("nodes {} and {}", index(waves_.view.self), index(packet.source)));
}

void Commit::on_called_in_round(const fabric::Packet& packet) {
  const fabric::Label& label = packet.label;
  rounds_of_calls_.on_heard(waves_, packet.source, label.amount & ~kDiffer);
  rounds_differ_ = rounds_differ_ || label.check != waves_.label.check || label.tag != plan_hash_ ||
                   (label.amount & kDiffer) != 0;
}

void Commit::advance_rounds_of_calls() {
  rounds_differ_ = rounds_differ_ || differ_;
  const std::optional<std::uint32_t> of_all =
      rounds_of_calls_.advance(waves_, plan_hash_, channels_hash_, rounds_differ_ ? kDiffer : 0);
  if (of_all && rounds_of_calls_.sum_of_counts() != 0) rounds_differ_ = true;
  rounds_agree_ = of_all == 0U && !rounds_differ_;  // All members' channels cancel out.
  if (!rounds_agree_ && (of_all || rounds_differ_ || waves_.context.now >= turns_to_tree_at_))
    uses_call_tree_ = true;
}

void Commit::on_plans_differ(std::string_view who) {
  differ_ = plans_differ_ = true;
  waves_.context.host.warn(fmt::format(
      "{} made different plans for collective {}, which therefore fails; if they run the same "
      "build with the same settings, please report this as a bug",
      who, waves_.sequence));
}

void Commit::advance_call() {
  if (uses_rounds_ && !rounds_agree_) advance_rounds_of_calls();
  if (!uses_call_tree_ || said_called_ || !all_called()) return;
  said_called_ = true;
  if (unreceived_ != 0 && !waves_.send_up(call_tree(), Opcode::counted, 0, unreceived_))
    differ_ = true;
  const std::uint32_t amount = (channels_hash_ ^ channels_hash_below_) | (differ_ ? kDiffer : 0);
  const bool is_root = !waves_.send_up(call_tree(), Opcode::called, plan_hash_, amount);
  if (is_root && !differ_ && amount != 0) on_plans_differ("some nodes");
}

void Commit::on_delivered() {
  delivered_ = true;
  waves_.announce(EventKind::delivered);
}

void Commit::advance_outcome() {
  if (!matched_ && knows_that_all_agree()) on_matched(waves_.context.generation);
  if (!prepared_ && matched_ && delivered_ && !needs_register_) {
    prepared_ = true;
    waves_.announce(EventKind::prepared);
  }
  if (uses_rounds_) {
    if (prepared_ && rounds_of_prepared_.advance(waves_)) on_committed();
    return;
  }
  const plan::Branch& tree = waves_.view.commits;
  if (!said_prepared_ && prepared_ && children_prepared_ == tree.children.size()) {
    said_prepared_ = true;
    if (!waves_.send_up(tree, Opcode::prepared, 0, room_for_record_)) on_committed();
  }
}

void Commit::on_matched(std::uint32_t generation) {
  if (std::exchange(matched_, true)) return;
  generation_ = generation;
  waves_.announce(EventKind::matched);
  listener_.on_matched();
  if (uses_rounds_) return;
  waves_.send_down(call_tree(), Opcode::matched, generation);
}

void Commit::on_committed() {
  if (std::exchange(committed_, true)) return;
  waves_.announce(EventKind::committed);
  listener_.on_committed();
  if (!uses_rounds_) waves_.send_down(waves_.view.commits, Opcode::committed);
}

}  // namespace gridcast::engine
