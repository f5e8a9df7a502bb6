// The steps of a restore. checkpoints.cpp lists them, with their invariants.
#include <algorithm>

#include "checkpoint/checkpoint_steps.hpp"
#include "engine/stored_names.hpp"

namespace gridcast::checkpoint {

// Memory has the newest, unless the job has just begun or has lost both of some rank's images.
Outcome CheckpointSteps::find_checkpoint() {
  if (!disk_) return survey().wait();
  Outcome outcome = disk_->meet().wait();
  if (failed(outcome)) return outcome;
  if (disk_->is_open()) {
    outcome = survey().wait();
    if (!finds_no_state(error_of(outcome))) return outcome;
  }
  store_.seconds_remade_in.reset();
  outcome = disk_->load(&state_).wait();
  // Launchers have seated the ranks at the disks, but some have died or moved since. Only another
  // attempt can seat them again, or wait for the machines.
  if (error_of(outcome) == Error::refused && session_.latest_era()->number != 0)
    store_.settings.leave_to_next_attempt(outcome.reason());
  return failed(outcome) ? outcome : survey().wait();
}

Outcome CheckpointSteps::restore() {
  if (is_world()) store_.flush_beside_leavers.reset();
  Outcome outcome = find_checkpoint();
  if (!failed(outcome)) outcome = fetch_lost_images().wait();
  if (!failed(outcome)) outcome = remake_lost_copies().wait();
  if (!failed(outcome)) outcome = end_restore(std::move(outcome));
  if (disk_ && !failed(outcome)) store_.may_lack_room_for_forms = true;
  if (disk_) disk_->end_restore(outcome);
  const auto is_leaving = [](const Holding& it) { return it.is_leaving != 0; };
  if (!failed(outcome) && std::ranges::any_of(holdings_, is_leaving)) flush_beside_leavers();
  return outcome;
}

// They cannot know whether the others will ask for it. No save can follow, so one serves for all.
void CheckpointSteps::flush_beside_leavers() {
  const Outcome flushed = CheckpointSteps(handle_, {}, Collective::save).flush();
  dismiss(flushed);
  store_.flush_beside_leavers = flushed;
  session_.forget_failures();
}

// In memory, a node's ranks have had the same outcomes, and so hold the same nodes' images. One
// entry then stands for all of them, unless sizes differ. A disk may lose a single rank's part.
StepSequence CheckpointSteps::survey() {
  const Rank group = uses_disks() ? 1 : static_cast<Rank>(handle_.identity().homes.per_node());
  std::vector<Holding> held;
  Request request = survey_in_groups(group, held);
  Outcome outcome = co_await request;
  if (!failed(outcome) && holdings_.back().escrow_on != 0) {
    StepSequence taking = take_entrusted_images();
    outcome = co_await taking;
    if (failed(outcome)) co_return outcome;
    request = survey_in_groups(group, held);
    outcome = co_await request;
  }
  if (failed(outcome)) co_return outcome;
  store_.confirmed.save = holdings_.back().size;
  const bool was_confirmed = holdings_.back().knows_of_checkpoint != 0;
  holdings_.pop_back();
  if (group > 1 && !spread_over_groups(group)) {
    request = survey_in_groups(1, held);
    outcome = co_await request;
    if (failed(outcome)) co_return outcome;
    holdings_.pop_back();
  }
  const auto is_lost = [](const Holding& holding) { return holding.size == 0; };
  if (std::ranges::none_of(holdings_, is_lost)) co_return outcome;
  co_return no_state(Access::pending(request).report, was_confirmed);
}

// For groups of several, two more entries have the greatest size, and the greatest complement of
// one. The very last is of the whole job: which save made the checkpoint, on which all that know it
// agree, and whether any rank or launcher knows of a checkpoint.
Request CheckpointSteps::survey_in_groups(Rank group, std::vector<Holding>& held) {
  return step("survey", [&](PendingCall& /*pending*/) {
    image();
    partners();  // They decide which steps follow, so a want of memory must show here.
    held.assign(group > 1 ? ranks_ / group + 2 : ranks_, {});
    holdings_.reserve(ranks_);
    holdings_.resize(held.size() + 1);
    const auto entry = [&](const PeerCount& kept) -> Holding& {
      if (group > 1) {
        held.end()[-2].size |= kept.count;
        held.end()[-1].size |= ~kept.count;
      }
      held[kept.peer / group].size = kept.count;
      return held[kept.peer / group];
    };
    const auto here = static_cast<std::uint32_t>(self_ / group * group) + 1;
    for (const PeerCount& kept : store_.confirmed.copies.list()) entry(kept).copy_on = here;
    for (const PeerCount& kept : store_.confirmed.seconds.list()) entry(kept).second_on = here;
    for (const PeerCount& kept : store_.confirmed.escrow.list()) entry(kept).escrow_on = here;
    for (const PeerCount& kept : store_.confirmed.own.list()) {
      Holding& own = entry(kept);
      own.has_own = 1;
      own.is_leaving = session_.serves_newcomers() ? 1 : 0;
      own.has_saved_by_request = store_.has_saved_by_request ? 1 : 0;
    }
    held.push_back({.size = store_.confirmed.save,
                    .escrow_on = entrusted_images().empty() ? 0U : 1U,
                    .knows_of_checkpoint = store_.has_had_checkpoint() ? 1U : 0U});
    return maximum(std::as_bytes(std::span(held)), std::as_writable_bytes(std::span(holdings_)));
  });
}

// Gives each rank its entry, or returns false if sizes differ.
bool CheckpointSteps::spread_over_groups(Rank group) {
  if ((holdings_.end()[-2].size & holdings_.end()[-1].size) != 0) return false;
  holdings_.resize(ranks_);
  for (Rank rank = ranks_ - 1; rank > 0; --rank) {
    Holding& holding = holdings_[rank] = holdings_[rank / group];
    for (const Holding::Place place :
         {&Holding::copy_on, &Holding::second_on, &Holding::escrow_on}) {
      if (holding.*place != 0) holding.*place += rank % group;
    }
  }
  return true;
}

// The others have this outcome too, so with no memory for it the rank dies.
Outcome CheckpointSteps::no_state(const OutcomeData& survey, bool was_confirmed) const noexcept {
  const auto report = std::make_shared<OutcomeData>(survey);
  report->error = was_confirmed ? Error::state_lost : Error::no_checkpoint;
  report->algorithm.clear();
  for (Rank rank = 0; rank < ranks_; ++rank) {
    if (holdings_[rank].size == 0) report->culprits.push_back(rank);
  }
  return Access::outcome(report);
}

bool CheckpointSteps::each_has_one_partner() {
  std::vector<bool> keeps_a_copy(ranks_);
  for (const Rank partner : partners()) keeps_a_copy[partner] = true;
  return std::ranges::count(keeps_a_copy, false) == 0 && second_partners().empty();
}

// A disk gets its copies from the partners. A request cannot go in pieces.
bool CheckpointSteps::may_rely_on_stand_ins() {
  const auto by_request = [](const Holding& holding) { return holding.has_saved_by_request != 0; };
  return !uses_disks() && std::ranges::none_of(holdings_, by_request) && each_has_one_partner();
}

// By rank: where its image has a copy that is as safe as with its partner, or else null.
std::vector<Holding::Place> CheckpointSteps::safe_places() {
  const RankTable ranks = present_ranks();
  std::shared_ptr<const Overlap> overlap;  // Only copies that are not with their partners need it.
  const bool may_differ = may_rely_on_stand_ins();
  std::vector<int> escrows(ranks_ + 1);
  for (const Holding& holding : holdings_) ++escrows[holding.escrow_on];
  std::vector<Holding::Place> places(ranks_);
  for (Rank rank = 0; rank < ranks_; ++rank) {
    const Holding& holding = holdings_[rank];
    const auto shared_with = [&](Rank it) {
      if (!overlap) overlap = store_.overlap(*era_, ranks);
      return (*overlap)(ranks.holder(rank), ranks.holder(it));
    };
    const auto is_safe = [&](Rank keeper) {
      return may_differ && keeper >= 0 && shared_with(keeper) <= shared_with(partners()[rank]);
    };
    if (holding.keeper() == partners()[rank] || is_safe(holding.keeper())) {
      places[rank] = &Holding::copy_on;
    } else if (escrows[holding.escrow_on] == 1 && is_safe(holding.keeper(&Holding::escrow_on))) {
      places[rank] = &Holding::escrow_on;
    }
  }
  return places;
}

// For a fetch from `place`, by the ranks in `sends`. It is empty unless it leaves nothing to
// remake, and gives no port a second image.
std::vector<ThirdCopy> CheckpointSteps::stand_ins_beside(const std::vector<bool>& sends,
                                                         Holding::Place place) {
  if (!may_rely_on_stand_ins()) return {};
  const RankTable ranks = present_ranks();
  const auto first_beside = [&](Rank rank) { return rank - static_cast<Rank>(ranks.slot(rank)); };
  const std::vector<Holding::Place> places = safe_places();
  std::vector<Rank> lacking;
  std::vector<bool> is_busy(ranks_);
  for (Rank rank = 0; rank < ranks_; ++rank) {
    const Holding& holding = holdings_[rank];
    if (holding.has_own == 0 || (holding.*place != 0 && sends[holding.keeper(place)]))
      is_busy[first_beside(rank)] = true;
    if (holding.escrow_on != 0) is_busy[first_beside(holding.keeper(&Holding::escrow_on))] = true;
    if (places[first_beside(rank)] != nullptr) continue;
    if (holding.has_own == 0 || holding.escrow_on != 0 || sends[rank]) return {};
    if (rank == first_beside(rank)) lacking.push_back(rank);
  }
  return choose_stand_ins_for_partners(ranks, *store_.overlap(*era_, ranks), partners(), lacking,
                                       std::move(is_busy));
}

StepSequence CheckpointSteps::fetch_lost_images() {
  static constexpr std::array kSources = {std::pair(&CheckpointShare::copies, &Holding::copy_on),
                                          std::pair(&CheckpointShare::seconds, &Holding::second_on),
                                          std::pair(&CheckpointShare::escrow, &Holding::escrow_on)};
  Outcome outcome;
  for (const auto& source : kSources) {
    const auto is_found = [&source](const Holding& it) { return it.is_to_fetch(source.second); };
    if (failed(outcome) || std::ranges::none_of(holdings_, is_found)) continue;
    StepSequence one = fetch(source.first, source.second);
    outcome = co_await one;
  }
  co_return outcome;
}

// A rank's copies lie end to end, so one that has several sends none, or all that are asked of it.
StepSequence CheckpointSteps::fetch(Images CheckpointShare::*kept, Holding::Place place) {
  const Holding& own = holdings_[self_];
  std::vector<ThirdCopy> stand_ins;
  Images going;
  const auto spell = [&](PendingCall& /*pending*/) {
    std::vector<bool> sends(ranks_);
    for (const Holding& holding : holdings_) {
      if (holding.is_to_fetch(place)) sends[holding.keeper(place)] = true;
    }
    std::span<std::byte> input;
    std::span<std::byte> output;
    const auto receive = [&](Rank of, Rank from) {
      store_.draft.own.make_room_for({{of, holdings_[of].size}}, memory_);
      pattern_.receives = {{from, holdings_[of].size}};
      output = store_.draft.own.bytes();
    };
    if (sends[self_]) {
      pattern_.sends = (store_.confirmed.*kept).list();
      std::erase_if(pattern_.sends,
                    [&](const PeerCount& it) { return holdings_[it.peer].keeper(place) != self_; });
      input = lay_out(store_.confirmed.*kept, going);
    }
    if (const Rank keeper = own.keeper(place); keeper >= 0 && sends[keeper]) receive(self_, keeper);
    stand_ins = stand_ins_beside(sends, place);
    for (const ThirdCopy& copy : stand_ins) {
      if (copy.to == self_) receive(copy.of, copy.from);
      if (copy.from != self_) continue;
      pattern_.sends = {{copy.to, own.size}};
      input = store_.confirmed.own.bytes();
    }
    pattern_.name = pattern_name(with_damage("fetch").c_str(), holdings_);
    return exchange(input, output);
  };
  Request request = step("fetch", spell);
  Outcome outcome = co_await request;
  if (failed(outcome)) co_return outcome;
  if (own.is_to_fetch(place)) std::swap(store_.confirmed.own, store_.draft.own);
  for (Holding& holding : holdings_) holding.has_own |= holding.is_to_fetch(place) ? 1 : 0;
  for (const ThirdCopy& copy : stand_ins) {
    holdings_[copy.of].escrow_on = static_cast<std::uint32_t>(copy.to) + 1;
    if (copy.to == self_) std::swap(store_.confirmed.escrow, store_.draft.own);
  }
  co_return outcome;
}

StepSequence CheckpointSteps::remake_lost_copies() {
  if (!second_partners().empty() && store_.seconds_remade_in != era_->version()) {
    StepSequence seconds = remake_second_copies();
    if (Outcome outcome = co_await seconds; failed(outcome)) co_return outcome;
    if (is_side()) store_.seconds_remade_in = era_->version();
  }
  StepSequence firsts = remake();
  co_return co_await firsts;
}

// Likewise, a rank whose copies are not just those that it should keep gets them all again.
StepSequence CheckpointSteps::remake() {
  const std::span<const std::byte> own = store_.confirmed.own.bytes();
  std::vector<bool> receives;
  bool stands_in = false;
  Request request = step("remake", [&](PendingCall& pending) {
    if (is_world()) {
      pending.goes_back_to = std::max(store_.confirmed.save, engine::Moment::kUnknownSave);
      if (store_.confirmed.save == 0 && store_.disk.record)
        pending.stored_names = store_.disk.record->names;
      if (!session_.serves_newcomers()) {
        image().require_fit(own);
        results_to_restore_ = store_.results.open_those_in(own, memory_, session_);
      }
    }
    receives.resize(ranks_);
    for (const Holding& holding : holdings_) sizes_.push_back(holding.size);
    if (const auto places = safe_places(); std::ranges::count(places, Holding::Place()) == 0) {
      stands_in = std::ranges::any_of(store_.confirmed.escrow.list(), [&](const PeerCount& kept) {
        return places[kept.peer] == &Holding::escrow_on;
      });
      return Call();
    }
    for (Rank rank = 0; rank < ranks_; ++rank) {
      const Holding& holding = holdings_[rank];
      if (holding.keeper() == partners()[rank]) continue;
      receives[partners()[rank]] = true;
      if (holding.copy_on != 0) receives[holding.keeper()] = true;
    }
    if (receives[partners()[self_]]) pattern_.sends = {{partners()[self_], own.size()}};
    std::span<std::byte> output;
    if (receives[self_]) {
      pattern_.receives = copies_to_keep(sizes_);
      store_.draft.copies.make_room_for(pattern_.receives, memory_);
      output = store_.draft.copies.bytes();
    }
    pattern_.name = pattern_name(with_damage("remake").c_str(), holdings_);
    return exchange(own.first(pattern_.sends.empty() ? 0 : own.size()), output);
  });
  Outcome outcome = co_await request;
  if (failed(outcome)) co_return outcome;
  if (receives[self_]) std::swap(store_.confirmed.copies, store_.draft.copies);
  if (!stands_in) store_.confirmed.escrow = {};
  if (is_side()) tell_of_mending();
  co_return outcome;
}

Outcome CheckpointSteps::end_restore(Outcome remade) {
  store_.confirm_names();
  store_.seconds_remade_in.reset();
  if (store_.confirmed.save == 0 && store_.disk.record && !store_.disk.record->names.empty() &&
      store_.disk.record->names == engine::StoredNames::unknown()) {
    session_.with_names([](client::Names& names) { names.doubt_all(); });
    if (self_ == 0) store_.confirmed.names = store_.disk.record->names;  // It may be written again.
  }
  store_.sizes = std::move(sizes_);
  session_.under_lock([this] { store_.replay.note_restore(); });
  store_.timer.note_going_back();
  store_.wish_in_last_save = Wish::stay;
  store_.is_declared_replayable = false;
  const auto write_state = [this] {
    image().unpack(
        store_.results.restore(results_to_restore_, store_.confirmed.own.bytes(), memory_));
  };
  if (session_.finish_restore(*handle_.status, write_state)) return remade;
  return Access::outcome(client::evicted_outcome(Access::report(remade)));
}

}  // namespace gridcast::checkpoint
