// The parts of CommState that run a batch (batch_run.hpp) and an inquest (inquest.hpp).
#include "engine/comm_state.hpp"

namespace gridcast::engine {

bool CommState::advance_batch() {
  if (batch_->awaits_call() && may_begin()) batch_->begin(first_calls());
  const bool more = batch_->advance();
  if (const std::optional<BatchPlace> place = batch_->mismatch()) {
    open_inquest(*place);
    return true;
  }
  if (!batch_->has_result()) return more;
  if (batch_->last() != nullptr) {
    succeed();
    return true;
  }
  hand_out_result();
  return more || !idle();
}

void CommState::hand_out_result() {
  const Attempt* const fence = batch_->fence();
  const Finished outcome{.algorithm = batch_->algorithm(), .is_fence = fence != nullptr};
  std::vector<KeptDigests> digests;
  for (std::size_t i = 0; fence != nullptr && i < callers_.size(); ++i)
    digests.push_back(fence->digests_kept_by(callers_[i].slot));
  batch_->take_result();
  for (std::size_t i = 0; i < callers_.size(); ++i) {
    Finished own = outcome;
    if (own.is_fence) own.kept_digests = std::move(digests[i]);
    finish(callers_[i], std::move(own));
  }
}

// To a call outside a batch, a subtree that has reached the first call of one has called, and
// differs.
void CommState::on_packet_of_batch(fabric::Packet packet) {
  if (opcode_of(packet) != Opcode::reached || place_near(0, packet.label) != 0) return;
  packet.label = labelled(label_of(id(), next_, packet.label.check), Opcode::called);
  attempt_->on_packet(std::move(packet));
}

CommProgress CommState::evidence_at(BatchPlace place) const {
  CommProgress evidence{.plans_differ = plans_differ()};
  const BatchHistory::Entry* const passed = batch_ ? batch_->passed(place) : nullptr;
  std::map<std::uint64_t, std::vector<Rank>> callers;
  for (const Caller& caller : callers_) {
    if (passed != nullptr) {
      callers[passed->fingerprint].push_back(caller.rank);
      evidence.forms[passed->fingerprint] = passed->form;
    } else if (!caller.queue.empty()) {
      CollectiveArgs call = caller.queue.front().call;
      if (place > 0 && !call.place) {
        call.place = place;
        call.refusal = "the rank left with the batch open";
      }
      callers[evidence.note_call(caller.rank, call)].push_back(caller.rank);
    }
  }
  for (const auto& [call, ranks] : callers) evidence.callers[call] = RankList(ranks);
  return evidence;
}

// Ranks that meet take places of which their node does not hear. They are then the only members.
void CommState::open_inquest(BatchPlace place) {
  const BatchPlace named = view_.is_alone() && batch_ && place == batch_->place()
                               ? first_call().issue->place.value_or(place)
                               : place;
  inquest_ = std::make_unique<Inquest>(context_, view_, next_, named, evidence_at(place),
                                       /*has_messages=*/!inside_);
}

// At once, since the very next packet may freeze the node.
void CommState::on_packet_of_inquest(fabric::Packet packet) {
  inquest_->on_packet(std::move(packet));
  if (inquest_->committed()) fail(inquest_->findings().value());
}

bool CommState::advance_inquest() {
  const bool more = inquest_->advance();
  if (!inquest_->committed()) return more;
  fail(inquest_->findings().value());
  return true;
}

}  // namespace gridcast::engine
