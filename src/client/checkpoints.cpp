// Saving and restoring. Each rank keeps its own image and its partner keeps a copy, as in the
// double checkpoints of Charm++. The messages are ordinary collectives of the world:
//
//   save     agenda  allreduce  whether any rank has news, and whether any is a stand-in
//            damage  broadcast  only if the map calls for other partners (new_partners.cpp)
//            sizes   allgather  if there is news: each image's size, and who wishes to go or stop
//            copy    exchange   each image goes to its partner. Its success confirms them.
//                               A request makes only this step.
//
//   restore  survey  allreduce  who still holds what: by node, and if sizes differ again by rank
//            names   allgather  if any rank has split: which splits stand (names.hpp)
//            fetch   exchange   copies go to the ranks that have lost their own, if any have.
//                               Meanwhile those that have lost their copy send one to a stand-in.
//            remake  exchange   unless every image has a safe copy by now, images go to the present
//                               partners that lack them. Its success is the restore's, and only
//                               then are the program's buffers written.
//
// A stand-in spares the newcomer's port a second image, which halves a restore. It keeps its copy
// until the next save is confirmed. That save goes in pieces, so that it need not hold a sixth
// image.
//
// Invariants, which tests/model/checkpoints.pml checks:
//
// 1. A step writes only to the draft, which replaces what is confirmed once the step has succeeded.
// 2. A step has one outcome on all live ranks, and a rank that was left out forgets all. So any
//    image that is held is of the newest confirmed checkpoint, and needs no version.
// 3. Which step comes next follows from agreed outcomes alone. Whatever goes wrong on one rank,
//    such as a want of memory, refuses a step for all.
// 4. After a restore, each image has a copy that shares no more with it than its partner does.
//
// engine/era.hpp says how other calls are held back until a restore has succeeded.
// disk_steps.hpp has the steps that a job with checkpoints on disk makes before these.
// second_copies.cpp has what is added where some ranks have two partners.
#include <fmt/format.h>

#include <algorithm>

#include "client/checkpoint_steps.hpp"

namespace gridcast {
namespace client {
namespace {

constexpr std::size_t kPiecesWithStandIns = 4;

Call maximum(std::span<const std::byte> own, std::span<std::byte> all) {
  return {.collective = Collective::allreduce,
          .input = own,
          .output = all,
          .type = Type::u32,
          .op = Op::max};
}

}  // namespace

void CheckpointSteps::check_call() {
  session_.require_no_batch("a checkpoint cannot be saved or restored");
  if (!is_world())
    throw std::invalid_argument("a checkpoint is of the whole job: call this on the world");
  // It may be newer than the era that the step bears, but then the step fails.
  era_ = session_.latest_era();
  if (!era_)
    throw std::invalid_argument(
        "this job keeps no checkpoints: run it with --checkpoints memory or disk");
}

const StateImage& CheckpointSteps::image() {
  if (why_not_packed_) std::rethrow_exception(why_not_packed_);
  if (image_) return *image_;
  for (const RankState::Part& part : state_.parts) session_.require_unheld(part.bytes);
  const std::size_t size = image_.emplace(state_, memory_).size();
  if (saves_ == Saves::by_request && !store_.may_lack_room_for_forms && !store_.sizes.empty() &&
      store_.sizes[self_] != size)
    image_->give_forms_as_in(store_.confirmed.own.bytes());
  return *image_;
}

// While this thread waits, another's exception may destroy the state. So it is read before any
// wait, even that for an earlier request. If that fails, the step that needs the image is refused.
void CheckpointSteps::pack_if_threads_run_on() try {
  std::size_t bytes = 0;
  for (const RankState::Part& part : state_.parts) bytes += part.bytes.size();
  if (handle_.zero_copy || !session_.buffers_may_be_another_threads(bytes)) return;
  check_call();
  const std::size_t size = image().size();
  Images own = store_.has_open_request() ? Images() : std::exchange(store_.unused().own, {});
  own.make_room_for({{self_, size}}, memory_);
  image().pack(own.bytes());
  packed_ = std::move(own);
} catch (const std::exception&) {
  why_not_packed_ = std::current_exception();
}

// For a save that directly follows the restore after a death, and otherwise 0. See UntoldDeath.
std::uint32_t CheckpointSteps::changes_since_a_death() {
  if (session_.out_of_reach() || !session_.has_only_restored()) return 0;
  try {
    const StateImage now(state_, memory_);
    now.require_fit(store_.confirmed.own.bytes());
    return now.changes_since(store_.confirmed.own.bytes());
  } catch (const std::exception&) {
    return 1;  // It has other parts now.
  }
}

Call CheckpointSteps::exchange(std::span<const std::byte> input,
                               std::span<std::byte> output) const {
  return Communicator::typed(pattern_, input, output);
}

std::vector<PeerCount> CheckpointSteps::copies_to_keep(const std::vector<std::size_t>& sizes) {
  std::vector<PeerCount> copies;
  for (Rank rank = 0; rank < ranks_; ++rank) {
    if (partners()[rank] == self_) copies.push_back({rank, sizes[rank]});
  }
  return copies;
}

Outcome CheckpointSteps::save() {
  if (whole_ == Collective::restore && is_world() && store_.claims_to_compare > 0) {
    if (std::optional<Outcome> failure = compare_names(store_.claims_to_compare)) return *failure;
  }
  if (disk_) {
    if (Outcome outcome = disk_->advance().wait(); failed(outcome)) return outcome;
  }
  Agenda agenda;
  Outcome outcome = agree_on(agenda);
  if (!failed(outcome)) outcome = copy_in_pieces(agenda.has_stand_ins ? kPiecesWithStandIns : 1);
  if (failed(outcome)) return outcome;
  store_.sizes = std::move(sizes_);
  store_.may_lack_room_for_forms = false;
  store_.disk.has_unwritten_checkpoint = true;
  if (agenda.stops) return stop(std::move(outcome));
  outcome = hand_over(agenda.petitions, std::move(outcome));
  if (!disk_ || failed(outcome)) return outcome;
  disk_->send_copies_if_due();
  disk_->write_if_due();
  return outcome;
}

// It also finds `sizes_`. Most saves have no news, and so move nothing that grows with the job.
Outcome CheckpointSteps::agree_on(Agenda& agenda) {
  // A rank's word is its image's size, whether it is asked to stop, and in the top byte its node's
  // petition.
  constexpr unsigned kPetitionShift = 56;
  constexpr std::size_t kStop = std::size_t{1} << (kPetitionShift - 1);
  std::size_t word = 0;
  base::Bytes damage;
  std::array<std::uint32_t, 5> own{};
  std::array<std::uint32_t, 5> any{};
  Outcome outcome =
      step("agenda", [&](PendingCall& /*pending*/) {
        if (image().size() >= kStop) throw std::bad_alloc();
        const Petition petition = own_petition();
        word = image().size();
        if (whole_ == Collective::save && store_.settings.is_asked_to_stop()) word |= kStop;
        sizes_ = store_.sizes;
        sizes_.resize(ranks_);
        damage = damage_to_tell();
        own = {word != sizes_[self_] || petition.wish != Wish::stay,
               !store_.confirmed.escrow.list().empty() && !disk_ && each_has_one_partner(),
               static_cast<std::uint32_t>(damage.size()), changes_, ~changes_};
        word |= std::size_t{petition.packed()} << kPetitionShift;
        return maximum(std::as_bytes(std::span(own)), std::as_writable_bytes(std::span(any)));
      }).wait();
  const auto [has_news, has_stand_ins, damage_size, most_changes, inverse_changes] = any;
  if (!failed(outcome) && most_changes != ~inverse_changes) session_.note_different_changes();
  // New partners may give a rank two copies, which cannot come in pieces.
  agenda.has_stand_ins = has_stand_ins != 0 && damage_size == 0;
  if (!failed(outcome) && damage_size != 0)
    outcome = hear_of_damage(std::move(damage), damage_size);
  if (failed(outcome) || has_news == 0) return outcome;
  outcome = step("sizes", [&](PendingCall& /*pending*/) {
              agenda.petitions.reserve(ranks_);
              return Communicator::typed(Collective::allgather, std::span(&word, 1), sizes_);
            }).wait();
  if (failed(outcome)) return outcome;
  for (std::size_t& size : sizes_) {
    agenda.petitions.push_back(Petition::unpacked(size >> kPetitionShift));
    agenda.stops = agenda.stops || (size & kStop) != 0;
    size &= kStop - 1;
  }
  return outcome;
}

// With several pieces, a stand-in whose image keeps its size has room for only one in its draft.
// A lone thread cannot change its state in a blocking call, so the whole can be packed afterwards.
Outcome CheckpointSteps::copy_in_pieces(std::size_t count) {
  Outcome outcome;
  for (Piece piece{0, count}; piece.number < count; ++piece.number) {
    const auto spell = [&](PendingCall& pending) { return copy(pending, sizes_, piece, true); };
    outcome = step("copy", spell).wait();
    if (failed(outcome)) return outcome;
  }
  if (store_.draft.own.bytes().size() < sizes_[self_]) {
    std::swap(store_.draft.own, store_.confirmed.own);
    image().pack(store_.draft.own.bytes());
  }
  store_.catch_up(handle_.identity().incarnation);
  return outcome;
}

// The checkpoint is confirmed, so the save has succeeded even if the flush fails. The next call
// then tells of a death, and the next save or flush of a bad disk. A later save tries again.
Outcome CheckpointSteps::stop(Outcome saved) try {
  session_.hold_other_threads(true);
  // The program's deadline is for a save that waits for no disk. This has `disk-timeout`.
  const std::optional<Duration> deadline = std::exchange(handle_.deadline, std::nullopt);
  Outcome flushed = flush();
  handle_.deadline = deadline;
  dismiss(flushed);
  if (!failed(flushed)) {
    store_.disk.finish_removal();
    arithmetic_.reset();
    session_.hold_other_threads(true);  // Anew, since the grace period begins only now.
    session_.stop_at_checkpoint();
  } else if (error_of(flushed) == Error::refused) {
    store_.disk.untold_refusal = std::move(flushed);
  }
  session_.hold_other_threads(false);
  return saved;
} catch (...) {
  session_.hold_other_threads(false);  // The program unwinds, and may wait for its threads.
  throw;
}

Outcome CheckpointSteps::flush() {
  Outcome outcome = step("flush", [](PendingCall& /*pending*/) { return Call(); }).wait();
  return disk_ && !failed(outcome) ? disk_->flush().wait() : outcome;
}

// A request is one collective, so each partner must know already how much will come.
// A checkpoint from disk may be of an earlier release, whose images have no room for the parts'
// forms. So the first request after a restore tells its size, and waits if any has changed.
Request CheckpointSteps::start_save_of_any_size() {
  std::size_t size = 0;
  Request request = step("sizes of a request", [&](PendingCall& /*pending*/) {
    size = image().size();
    sizes_.resize(ranks_);
    return Communicator::typed(Collective::allgather, std::span(&size, 1), sizes_);
  });
  if (failed(request.wait())) return request;
  store_.may_lack_room_for_forms = false;
  store_.has_saved_by_request = true;
  request = step("request", [&](PendingCall& pending) {
    return copy(pending, sizes_, {0, 1}, false);
  });
  store_.note_request(Access::shared_pending(request));
  if (sizes_ != store_.sizes && !failed(request.wait())) store_.sizes = std::move(sizes_);
  return request;
}

Request CheckpointSteps::start_save() {
  if (changes_ != 0) session_.note_different_changes();  // It has no step in which to compare them.
  if (disk_) {
    if (Request request = disk_->advance(); failed(request.wait())) return request;
    disk_->send_copies_if_due();
    disk_->write_if_due();  // The last checkpoint, since this one has yet to be confirmed.
    store_.disk.has_unwritten_checkpoint = true;
    if (store_.may_lack_room_for_forms) return start_save_of_any_size();
  }
  Request request = step("request", [&](PendingCall& pending) {
    if (store_.sizes.empty() || store_.sizes[self_] != image().size()) {
      throw std::invalid_argument(
          "start_save() needs a state of the last checkpoint's size: use save() for the first "
          "checkpoint, and when the size changes");
    }
    store_.has_saved_by_request = true;
    store_.era_of_request = era_;
    return copy(pending, store_.sizes, {0, 1}, false);
  });
  if (is_world()) store_.note_request(Access::shared_pending(request));
  return request;
}

// Only where each rank keeps one copy may there be several pieces. The state stays as it is while a
// call `blocks`, so the links need not stand idle until all of it is packed.
Call CheckpointSteps::copy(PendingCall& pending, const std::vector<std::size_t>& sizes, Piece piece,
                           bool blocks) {
  CheckpointShare& draft = store_.draft;
  draft.seconds = {};
  if (!second_partners().empty()) return copy_with_second_partners(pending, sizes);
  store_.outgoing = {};
  const std::size_t whole = sizes[self_];
  const std::size_t length = piece.length(whole);
  const bool packs_afterwards = !packed_ && !store_.confirmed.escrow.list().empty() &&
                                store_.confirmed.own.bytes().size() == whole;
  if (piece.number == 0) {
    if (packed_) {
      draft.own = std::exchange(*packed_, {});
    } else {
      draft.own.make_room_for({{self_, packs_afterwards ? length : whole}}, memory_);
    }
    draft.copies.make_room_for(copies_to_keep(sizes), memory_);
  }
  const auto input = draft.own.bytes().subspan(packs_afterwards ? 0 : piece.offset(whole), length);
  pattern_ = {.name = pattern_name(with_damage(piece.count == 1 ? "copy" : "piece").c_str(), sizes),
              .sends = {{partners()[self_], length}},
              .receives = draft.copies.list()};
  for (PeerCount& coming : pattern_.receives) coming.count = piece.length(coming.count);
  if (piece.number + 1 == piece.count) store_.confirm_by(pending);
  const std::span<std::byte> copies = draft.copies.bytes();
  const auto output = copies.subspan(piece.offset(copies.size()), piece.length(copies.size()));
  if (packed_) return exchange(input, output);
  const auto pack = [&image = image(), start = piece.offset(whole)](std::span<std::byte> bytes,
                                                                    std::size_t offset) {
    image.pack(bytes, start + offset);
  };
  if (blocks && session_.follows_input_copies() && memory_.has_real_bytes()) {
    pending.buffers = CallBuffers::filled_lazily(input, output, pack);
  } else {
    pack(input, 0);
  }
  return exchange(input, output);
}

// Memory has the newest, unless the job has just begun or has lost both of some rank's images.
Outcome CheckpointSteps::find_checkpoint() {
  if (!disk_) return survey();
  Outcome outcome = disk_->meet().wait();
  if (failed(outcome)) return outcome;
  if (disk_->is_open()) {
    outcome = survey();
    if (error_of(outcome) != Error::no_checkpoint) return outcome;
  }
  outcome = disk_->load(&state_).wait();
  // Launchers have seated the ranks at the disks, but some have died or moved since. Only another
  // attempt can seat them again, or wait for the machines.
  if (error_of(outcome) == Error::refused && session_.latest_era()->number != 0)
    store_.settings.leave_to_next_attempt(outcome.reason());
  return failed(outcome) ? outcome : survey();
}

Outcome CheckpointSteps::restore() {
  if (is_world()) store_.claims_to_compare = 0;
  Outcome outcome = find_checkpoint();
  for (const auto& [kept, kept_on] : {std::pair(&CheckpointShare::copies, &Holding::copy_on),
                                      std::pair(&CheckpointShare::seconds, &Holding::second_on),
                                      std::pair(&CheckpointShare::escrow, &Holding::escrow_on)}) {
    const auto is_found = [on = kept_on](const Holding& it) { return it.is_to_fetch(on); };
    if (!failed(outcome) && std::ranges::any_of(holdings_, is_found))
      outcome = fetch(kept, kept_on);
  }
  if (!failed(outcome) && !second_partners().empty()) outcome = remake_second_copies();
  if (!failed(outcome)) outcome = remake();
  if (disk_ && !failed(outcome)) store_.may_lack_room_for_forms = true;
  if (disk_) disk_->end_restore(outcome);
  return outcome;
}

// In memory, a node's ranks have had the same outcomes, and so hold the same nodes' images. One
// entry then stands for all of them, unless sizes differ. A disk may lose a single rank's part.
Outcome CheckpointSteps::survey() {
  const Rank group = disk_ ? 1 : static_cast<Rank>(handle_.identity().homes.per_node());
  std::vector<Holding> held;
  Request request = survey_in_groups(group, held);
  Outcome outcome = request.wait();
  if (failed(outcome)) return outcome;
  const std::size_t most_claims = holdings_.back().size;
  holdings_.pop_back();
  if (group > 1 && !spread_over_groups(group)) {
    request = survey_in_groups(1, held);
    outcome = request.wait();
    if (failed(outcome)) return outcome;
    holdings_.pop_back();
  }
  const auto is_lost = [](const Holding& holding) { return holding.size == 0; };
  if (std::ranges::none_of(holdings_, is_lost)) return compare_names(most_claims).value_or(outcome);
  if (session_.is_restoring()) store_.claims_to_compare = most_claims;
  return no_checkpoint(Access::pending(request).report);
}

// For groups of several, two more entries have the greatest size, and the greatest complement of
// one. The very last has the most claims on names that any rank has.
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
    held.push_back({.size = session_.with_names(std::mem_fn(&Names::claims)).size()});
    return maximum(std::as_bytes(std::span(held)), std::as_writable_bytes(std::span(holdings_)));
  });
}

// Returns a failure, if any. The others act on the result too, so a rank that cannot dies.
std::optional<Outcome> CheckpointSteps::compare_names(std::size_t most_claims) {
  std::vector<std::uint64_t> own;
  std::vector<std::uint64_t> all;
  const auto spell = [&](PendingCall& /*pending*/) {
    own = session_.with_names(std::mem_fn(&Names::claims));
    own.resize(most_claims);
    all.resize(most_claims * ranks_);
    return Communicator::typed(Collective::allgather, own, all);
  };
  if (most_claims > 0) {
    if (Outcome outcome = step("names", spell).wait(); failed(outcome)) return outcome;
  }
  session_.with_names([&](Names& names) noexcept { names.settle(all); });
  store_.claims_to_compare = 0;
  return std::nullopt;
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
Outcome CheckpointSteps::no_checkpoint(const OutcomeData& survey) const noexcept {
  const auto report = std::make_shared<OutcomeData>(survey);
  report->error = Error::no_checkpoint;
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
  return !disk_ && std::ranges::none_of(holdings_, by_request) && each_has_one_partner();
}

// By rank: where its image has a copy that is as safe as with its partner, or else null.
std::vector<Holding::Place> CheckpointSteps::safe_places() {
  const RankTable ranks = present_ranks();
  const Overlap overlap(ranks, store_.domains(*era_));
  const bool may_differ = may_rely_on_stand_ins();
  std::vector<int> escrows(ranks_ + 1);
  for (const Holding& holding : holdings_) ++escrows[holding.escrow_on];
  std::vector<Holding::Place> places(ranks_);
  for (Rank rank = 0; rank < ranks_; ++rank) {
    const Holding& holding = holdings_[rank];
    const auto shared_with = [&](Rank it) { return overlap(ranks.holder(rank), ranks.holder(it)); };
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
  return choose_stand_ins_for_partners(ranks, Overlap(ranks, store_.domains(*era_)), partners(),
                                       lacking, std::move(is_busy));
}

// A rank's copies lie end to end, so one that has several sends them all or none.
Outcome CheckpointSteps::fetch(Images CheckpointShare::*kept, Holding::Place place) {
  const Holding& own = holdings_[self_];
  std::vector<ThirdCopy> stand_ins;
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
      input = (store_.confirmed.*kept).bytes();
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
  Outcome outcome = step("fetch", spell).wait();
  if (failed(outcome)) return outcome;
  if (own.is_to_fetch(place)) std::swap(store_.confirmed.own, store_.draft.own);
  for (Holding& holding : holdings_) holding.has_own |= holding.is_to_fetch(place) ? 1 : 0;
  for (const ThirdCopy& copy : stand_ins) {
    holdings_[copy.of].escrow_on = static_cast<std::uint32_t>(copy.to) + 1;
    if (copy.to == self_) std::swap(store_.confirmed.escrow, store_.draft.own);
  }
  return outcome;
}

// Likewise, a rank whose copies are not just those that it should keep gets them all again.
Outcome CheckpointSteps::remake() {
  const std::span<const std::byte> own = store_.confirmed.own.bytes();
  std::vector<bool> receives;
  bool stands_in = false;
  Request request = step("remake", [&](PendingCall& /*pending*/) {
    if (!session_.serves_newcomers()) image().require_fit(own);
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
  Outcome outcome = request.wait();
  if (failed(outcome)) return outcome;
  if (receives[self_]) std::swap(store_.confirmed.copies, store_.draft.copies);
  if (!stands_in) store_.confirmed.escrow = {};
  store_.sizes = std::move(sizes_);
  const auto is_leaving = [](const Holding& it) { return it.is_leaving != 0; };
  if (session_.finish_restore(*handle_.status, &image(),
                              std::ranges::any_of(holdings_, is_leaving)))
    return outcome;
  return Access::outcome(evicted_outcome(Access::pending(request).report));
}

}  // namespace client

using Saves = client::CheckpointSteps::Saves;

Outcome Communicator::save(const RankState& state) {
  return client::CheckpointSteps(*handle_, state, Collective::save, Saves::blocking).save();
}

Request Communicator::start_save(const RankState& state) {
  return client::CheckpointSteps(*handle_, state, Collective::save, Saves::by_request).start_save();
}

void Communicator::find_places_by(std::uint64_t (*find)()) {
  handle_->session->find_places_by(find);
}

Outcome Communicator::flush() {
  handle_->session->note_flush(handle_->status);
  return client::CheckpointSteps(*handle_, {}, Collective::save).flush();
}

void Communicator::before_stop(std::function<void()> tidy_up) {
  handle_->session->before_stop(std::move(tidy_up));
}

// A rank that comes late never sees the tries that further deaths have spoilt. So all ranks have
// one outcome only if none returns those. untold_death.hpp sees to it that the program still hears.
Outcome Communicator::restore(const RankState& state) {
  const os::StandardArithmetic arithmetic;
  for (;;) {
    const bool may_succeed = handle_->session->begin_restore(handle_->identity());
    Outcome outcome = client::CheckpointSteps(*handle_, state, Collective::restore).restore();
    const Error error = client::error_of(outcome);
    handle_->session->checkpoints().settings.on_restore(error);
    if (error != Error::restore_needed || !may_succeed) return outcome;
    client::dismiss(outcome);
  }
}

// It stays in the era of the restore that failed. After a further death it must fail in turn, since
// the newcomer begins with restore().
Outcome Communicator::start_over(const RankState& state) {
  Outcome outcome =
      client::CheckpointSteps(*handle_, state, Collective::restore, Saves::blocking).save();
  if (client::failed(outcome)) return outcome;
  client::Session& session = *handle_->session;
  session.finish_restore(*handle_->status, nullptr);
  session.checkpoints().warm_draft(session.image_memory());
  return outcome;
}

}  // namespace gridcast
