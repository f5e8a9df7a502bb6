#include "bench/rank/communicator.hpp"

#include <algorithm>
#include <numeric>

#include "bench/rank/shared_table.hpp"

namespace gridcast::bench {

void throw_unless_usual(const Outcome& outcome) {
  if (needs_rejoin(outcome.error())) throw Evicted{outcome.error() == Error::moved};
  if (outcome.error() == Error::restore_needed) throw RestoreNeeded();
  if (!outcome && outcome.error() != Error::membership_changed)
    throw std::runtime_error(outcome.message());
}

BenchCommunicator::BenchCommunicator(Communicator communicator, workload::RankGroup group,
                                     HistoryWriter& history_writer)
    : communicator_(std::move(communicator)),
      history_writer_(&history_writer),
      group_(std::move(group)),
      successes_at_entry_(communicator_.successes()),
      next_sequence_(communicator_.next_sequence()) {
  set_members(communicator_.members());
  history_writer_->opened(group_, communicator_);
}

void BenchCommunicator::set_members(const std::vector<Rank>& members) {
  members_ = shared_table(members);
  absent_ = group_.all_but(members);
  members_key_ = std::accumulate(absent_.begin(), absent_.end(), workload::mix(0, group_.size()),
                                 workload::mix);
}

BenchCommunicator::Settled BenchCommunicator::attempt(const Call& call,
                                                      const std::function<Outcome()>& make,
                                                      std::int32_t call_index, PartTotals& totals) {
  const Sequence sequence = communicator_.next_sequence() - (place_in_batch_ ? 1 : 0);
  history_writer_->called(group_, sequence, call, place_in_batch_);
  Outcome outcome = make();
  const std::size_t place = history_writer_->returned(group_, outcome, place_in_batch_);
  if (outcome.provisional()) {
    ++place_in_batch_.value();
    return {std::move(outcome), nullptr, place};
  }
  place_in_batch_.reset();
  if (outcome.error() == Error::restore_needed)
    totals.returns[{group_.id(), outcome.sequence()}] = {call_index, outcome.error(), members_key_};
  totals.absent.try_emplace(members_key_, absent_);
  throw_unless_usual(outcome);
  if (outcome.sequence() != next_sequence_) ++totals.counters.order_violations;
  next_sequence_ = outcome.sequence() + 1;
  if (outcome.members() != *members_) {
    // Members must never change under a success.
    if (outcome) ++totals.counters.wrong_results;
    set_members(outcome.members());
  }
  totals.absent.try_emplace(members_key_, absent_);
  Return& noted = totals.returns[{group_.id(), outcome.sequence()}];
  noted = {.call_index = call_index,
           .error = outcome.error(),
           .members = members_key_,
           .left = outcome.left()};
  return {std::move(outcome), &noted, place};
}

void BenchCommunicator::begin_batch() {
  batch_.emplace(communicator_.begin_batch());
  place_in_batch_ = 0;
}

BenchCommunicator::Settled BenchCommunicator::end_batch(std::int32_t last_call_index,
                                                        PartTotals& totals) {
  const auto end = [&] { return batch_.value().end(); };
  Settled settled = attempt({Collective::batch}, end, last_call_index, totals);
  if (settled.outcome) settled.noted->call_index = Return::kOpening;
  return settled;
}

// A part has one batch that succeeds, so numbers from the top down can stand for its calls.
Return& BenchCommunicator::note_result(std::int32_t call_index, PartTotals& totals) const {
  return totals.returns[{group_.id(), ~static_cast<Sequence>(call_index)}] = {
             .call_index = call_index, .members = members_key_};
}

void BenchCommunicator::barrier(std::int32_t call_index, PartTotals& totals) {
  while (!attempt(
              {}, [&] { return communicator_.barrier(); }, call_index, totals)
              .outcome)
    continue;
}

void BenchCommunicator::pay_what_is_owed() {
  for (; owed_ > 0; --owed_) {
    PartTotals ignored;
    barrier(Return::kOpening, ignored);
  }
}

}  // namespace gridcast::bench
