#include "engine/inquest.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace gridcast::engine {
namespace {

// In place of a fingerprint, since the members have none in common.
constexpr std::uint64_t kCheckOfInquest = 0x1a9e57;

}  // namespace

Inquest::Inquest(NodeContext& context, const LocalView& view, Sequence sequence, BatchPlace place,
                 CommProgress evidence, bool has_messages)
    : waves_{.context = context,
             .view = view,
             .sequence = sequence,
             .label = label_of(view.id, sequence, kCheckOfInquest)},
      place_(place),
      evidence_(std::move(evidence)),
      round_trip_(waves_, [this](const std::deque<Parcel>& below) { return summarize(below); }),
      links_are_clear_(context.grid_is_shared),
      has_messages_(has_messages) {
  if (!context.grid_is_shared) context.router.pass_only(waves_.label);
  waves_.send_down(view.calls, Opcode::halt, static_cast<std::uint32_t>(place), place >> 32U);
}

BatchPlace Inquest::place_in(const fabric::Packet& halt) {
  return BatchPlace{halt.label.amount} << 32U | halt.label.tag;
}

void Inquest::on_packet(fabric::Packet&& packet) {
  if (packet.label.check != kCheckOfInquest) return;
  if (RoundTrip::wants(packet)) return round_trip_.on_packet(std::move(packet));
  if (opcode_of(packet) == Opcode::prepared) ++children_prepared_;
  if (opcode_of(packet) == Opcode::committed && said_prepared_) on_committed();
}

bool Inquest::advance() {
  links_are_clear_ = links_are_clear_ || waves_.context.router.quiet();
  if (!links_are_clear_ || committed_) return false;
  const bool more = round_trip_.advance();
  if (!findings_ && round_trip_.answer() != nullptr && !round_trip_.answer()->bytes().empty()) {
    findings_ = unwrap<Failure>(*round_trip_.answer());
    waves_.announce(EventKind::prepared);
  }
  const plan::Branch& tree = waves_.view.calls;
  if (findings_ && !said_prepared_ && children_prepared_ == tree.children.size()) {
    said_prepared_ = true;
    if (!waves_.send_up(tree, Opcode::prepared)) on_committed();
  }
  return more;
}

base::Bytes Inquest::summarize(const std::deque<Parcel>& from_children) {
  for (const Parcel& parcel : from_children) evidence_.add(unwrap<CommProgress>(parcel));
  if (!waves_.at_call_root()) return base::encode(evidence_);
  wants_recovery_ =
      (has_messages_ && !evidence_.refusals.due_change.empty()) ||
      std::ranges::any_of(evidence_.forms | std::views::values, [](const CallSummary& form) {
        return form.collective == Collective::leave && !form.is_in_batch;
      });
  if (wants_recovery_) return {};
  Failure failure = failure_in(evidence_, waves_.view.rank_map->members)
                        .value_or(Failure{.error = Error::mismatch, .reason = "the calls differ"});
  if (!failure.reason.empty() &&
      std::ranges::all_of(evidence_.forms | std::views::values, &CallSummary::is_in_batch))
    failure.reason = in_batch_at(place_, failure.reason);
  return base::encode(failure);
}

void Inquest::on_committed() {
  if (std::exchange(committed_, true)) return;
  waves_.take_shortcuts = true;
  waves_.send_down(waves_.view.calls, Opcode::committed);
}

}  // namespace gridcast::engine
