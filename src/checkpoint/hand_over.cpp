// How a blocking save moves living ranks: home to a repaired node, or off one that retires.
//
// A move is a departure. The node votes for a map that leaves it out, and its ranks are taken over
// and restored as after a death. So a process keeps one rank for life.
// Once the checkpoint is confirmed, and only if a node has wished to go, the save goes on:
//
//   movers   broadcast  rank 0 chooses the nodes that go, and the stand-ins (grid/movers.hpp)
//   entrust  exchange   each image that a mover holds is copied to a stand-in, by its other holder.
//                       So is each that is unsafe on the map without the movers.
//                       If the move will be replayed, movers also send their own images home.
//   successor exchange  only if that is not safe enough: the one mover sends all that it holds to
//                       an idle node
//   move     barrier    the movers' nodes leave instead, so this fails with `restore_needed`.
//                       It succeeds if all of them have declined, or must stay.
//
// Invariants, which tests/model/checkpoints.pml checks with -DMOVES:
//
// 1. A node goes only once `entrust` has succeeded. So every image is still on two nodes, and the
//    checkpoint outlives every loss that it would have outlived without the move (safe_moves.pml).
// 2. A third copy is dropped with its checkpoint, or by a restore that finds the second safe.
// 3. Every rank goes on from restore(), as the newcomer must. None returns from the save to a place
//    in its program that the newcomer will not pass.
//
// A successor gets the next ranks that need a holder. The first survey then finds that its node has
// images, and has one more step, `entrusted`, in which those become its ranks' third copies.
//
// A home keeps its ranks' images only to spare its ranks their fetch. They count as no copy, and
// are used only if they are of the confirmed checkpoint. tests/model/sent_home.pml checks that.
#include <algorithm>
#include <set>

#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast::checkpoint {

RankTable CheckpointSteps::present_ranks() const {
  const RankTable& homes = handle_.identity().homes;
  return {homes.shape(), homes.per_node(), Holders(homes.holders().spares(), era_->moves)};
}

Map CheckpointSteps::map_of(const engine::NodeCounters& known) const {
  const RankTable ranks = present_ranks();
  Map map(ranks.shape());
  map.set_holders(ranks.holders());
  for (const NodeId node : known.dead) map.set_live(node, false);
  for (const Link& link : known.cuts) map.cut(link);
  return map;
}

// A node's first rank speaks for it.
std::optional<engine::NodeCounters> CheckpointSteps::counters_if_speaker() {
  const RankTable& homes = handle_.identity().homes;
  const bool speaks = whole_ != Collective::restore && homes.holders().has_spares() &&
                      homes.slot(self_) == 0 && !session_.out_of_reach();
  return speaks ? std::optional(session_.counters()) : std::nullopt;
}

// A repaired node is as good a spare as any, so ranks wait to go home while the job catches up.
Petition CheckpointSteps::own_petition() {
  const std::optional<engine::NodeCounters> known = counters_if_speaker();
  if (!known) return {};
  const bool waits = known->wish == Wish::go_home && whole_ == Collective::begin_timestep &&
                     store_.timer.is_catching_up();
  return {waits || leaves_moves_to_timestep_ ? Wish::stay : known->wish, known->working_links};
}

// The checkpoint is confirmed, so a step that fails only puts the move off until the next save.
// But a rank that is left out cannot know whether the others went on to move.
Outcome CheckpointSteps::hand_over(const std::vector<Petition>& petitions, Outcome saved) {
  if (std::ranges::all_of(petitions, [](Petition it) { return it.wish == Wish::stay; }))
    return saved;
  std::vector<HomeInMove> homes;
  const auto put_off = [&](const Outcome& last) {
    if (needs_rejoin(error_of(last))) return last;
    dismiss(last);
    return saved;
  };
  Outcome outcome = choose_movers(petitions, homes);
  if (failed(outcome) || std::ranges::none_of(homes, &HomeInMove::moves)) return put_off(outcome);
  outcome = entrust(homes);
  if (failed(outcome)) return put_off(outcome);

  const RankTable& ranks = handle_.identity().homes;
  const auto moves = [&](Rank rank) { return homes[rank / ranks.per_node()].moves != 0; };
  // Each of its ranks asks, or another node's going could fail that rank's call first.
  const std::int32_t successor = homes[self_ / ranks.per_node()].successor;
  const bool has_lost_successor =
      successor >= 0 && std::ranges::count(session_.counters().listeners, node_id(successor)) == 0;
  if (moves(self_) && !has_lost_successor)
    session_.hand_over(petitions[ranks.rank_from(ranks.home(self_))].wish);
  Request request = step("move", [](PendingCall& /*pending*/) { return Call{}; });
  outcome = request.wait();
  if (Access::report(outcome).was_withdrawn) {
    disk_.reset();  // The newcomer goes on after this call, so no further step may follow.
    session_.under_lock([this] { store_.replay.is_moving = true; });
    const bool was_replayed = session_.serve_replay([] { return false; });
    session_.under_lock([this] { store_.replay.is_moving = false; });
    if (was_replayed) return put_off(outcome);
    dismiss(outcome);
    request = step("move", [](PendingCall& /*pending*/) { return Call{}; });
    outcome = request.wait();
  }
  if (error_of(outcome) != Error::restore_needed) return put_off(outcome);
  dismiss(outcome);
  const auto report = std::make_shared<OutcomeData>(Access::pending(request).report);
  report->saved = true;
  for (Rank rank = 0; rank < ranks_; ++rank) {
    if (moves(rank)) report->left.push_back(rank);
  }
  return Access::outcome(report);
}

Outcome CheckpointSteps::choose_movers(const std::vector<Petition>& petitions,
                                       std::vector<HomeInMove>& homes) {
  const auto spell = [&](PendingCall& /*pending*/) {
    homes.resize(ranks_ / handle_.identity().homes.per_node());
    if (self_ == 0) plan_moves(petitions, homes);
    const std::span<std::byte> bytes = std::as_writable_bytes(std::span(homes));
    return Call{.collective = Collective::broadcast, .input = bytes, .output = bytes};
  };
  return step("movers", spell).wait();
}

// By this rank's own map: damage that changes no partner may still matter without the movers.
void CheckpointSteps::plan_moves(const std::vector<Petition>& petitions,
                                 std::vector<HomeInMove>& homes) {
  const RankTable ranks = present_ranks();
  const engine::NodeCounters known = session_.counters();
  const Map map = map_of(known);
  FailureDomains domains = store_.domains(*era_);
  domains.dead = map.dead_nodes();
  domains.cuts = map.cuts();
  const SafeMove move = choose_move(map, ranks, domains, petitions, keepers(), known.listeners);
  for (const NodeId node : move.movers) {
    HomeInMove& home = homes[ranks.holders().number_of(ranks.holders().home_held_by(node).value())];
    home.moves = 1;
    if (move.successor) home.successor = static_cast<std::int32_t>(index(*move.successor));
  }
  for (const auto& [of, from, to] : move.copies) {
    if (ranks.slot(of) != 0) continue;
    HomeInMove& home = homes[of / ranks.per_node()];
    home.sender = from;
    home.stand_ins.at(home.count_of_stand_ins++) = to;
  }
}

std::vector<ThirdCopy> CheckpointSteps::third_copies(const std::vector<HomeInMove>& homes) const {
  const auto per_node = static_cast<Rank>(handle_.identity().homes.per_node());
  std::vector<ThirdCopy> copies;
  for (Rank first = 0; const HomeInMove& home : homes) {
    for (const Rank stand_in : std::span(home.stand_ins).first(home.count_of_stand_ins)) {
      for (Rank slot = 0; slot < per_node; ++slot)
        copies.push_back({first + slot, home.sender + slot, stand_in + slot});
    }
    first += per_node;
  }
  return copies;
}

std::vector<engine::RankTrade> CheckpointSteps::images_for_homes(
    const std::vector<HomeInMove>& homes) const {
  const RankTable ranks = present_ranks();
  std::vector<engine::RankTrade> deliveries;
  for (const auto& [home, holder] : ranks.holders().moves()) {
    if (homes[ranks.holders().number_of(home)].moves == 0) continue;
    for (engine::Slot slot = 0; slot < ranks.per_node(); ++slot) {
      const Rank rank = ranks.rank_from(home, slot);
      deliveries.push_back({rank, rank, store_.sizes[rank]});
    }
  }
  return deliveries;
}

Outcome CheckpointSteps::entrust_to_successor(const std::vector<HomeInMove>& homes) {
  const RankTable& ranks = handle_.identity().homes;
  const auto mover = std::ranges::find_if(homes, &HomeInMove::moves);
  const auto first = static_cast<Rank>((mover - homes.begin()) * ranks.per_node());
  const auto is_on_mover = [&](Rank rank) { return ranks.home(rank) == ranks.home(first); };
  engine::Entrusted entrusted{node_id(mover->successor), store_.confirmed.save};
  std::vector<engine::RankTrade> deliveries;
  const auto spell = [&](PendingCall& /*pending*/) {
    std::set<Rank> held;
    for (Rank rank = 0; rank < ranks_; ++rank) {
      if (is_on_mover(rank) || is_on_mover(partners()[rank])) held.insert(rank);
    }
    for (const auto& [of, keeper] : second_partners()) {
      if (is_on_mover(keeper)) held.insert(of);
    }
    for (const ThirdCopy& copy : third_copies(homes)) {
      if (is_on_mover(copy.to)) held.insert(copy.of);
    }
    for (const Rank of : held) {
      const Rank sender = first + static_cast<Rank>(ranks.slot(of));
      entrusted.images.push_back({of, store_.sizes[of]});
      deliveries.push_back({sender, sender, store_.sizes[of]});
    }
    if (!is_on_mover(self_)) return exchange({}, {});
    const auto input = lay_out_held(entrusted.in_slot(ranks.slot(self_), ranks.per_node()));
    pattern_.sends = {{self_, input.size()}};
    return exchange(input, {});
  };
  return step("successor", spell,
              [&](engine::CollectiveArgs& call) {
                call.deliveries = deliveries;
                call.entrusts = entrusted;
              })
      .wait();
}

// The draft is not in use, so these two need no memory beyond a save's.
std::span<std::byte> CheckpointSteps::lay_out_held(const std::vector<PeerCount>& images) {
  if (images.empty()) return {};
  store_.draft.copies.make_room_for(images, memory_);
  for (std::byte* next = store_.draft.copies.bytes().data(); const auto& [rank, size] : images)
    memory_.copy(store_.confirmed.image_of(rank), std::exchange(next, next + size));
  return store_.draft.copies.bytes();
}

// Those that this rank has already go first in the draft, and the new ones after them.
Call CheckpointSteps::exchange_third_copies(std::vector<ThirdCopy> copies,
                                            const std::vector<std::size_t>& sizes) {
  std::vector<PeerCount> kept = store_.confirmed.escrow.list();
  std::erase_if(kept, [&](const PeerCount& held) {
    return std::ranges::count(copies, std::pair(held.peer, self_),
                              [](const ThirdCopy& it) { return std::pair(it.of, it.to); }) > 0;
  });
  const std::vector<PeerCount> held = kept;
  std::vector<PeerCount> going;
  std::ranges::sort(copies, {}, [](const ThirdCopy& it) { return std::pair(it.to, it.of); });
  for (const ThirdCopy& copy : copies) {
    const std::size_t size = sizes[copy.of];
    if (copy.to == self_) pattern_.receives.push_back({copy.from, size});
    if (copy.to == self_) kept.push_back({copy.of, size});
    if (copy.from == self_) pattern_.sends.push_back({copy.to, size});
    if (copy.from == self_) going.push_back({copy.of, size});
  }
  if (pattern_.receives.empty()) return exchange(lay_out_held(going), {});
  store_.draft.own.make_room_for(std::move(kept), memory_);
  std::span<std::byte> room = store_.draft.own.bytes();
  for (const auto& [rank, size] : held)
    memory_.copy(store_.confirmed.escrow.of(rank), std::exchange(room, room.subspan(size)).data());
  return exchange(lay_out_held(going), room);
}

void CheckpointSteps::keep_third_copies() {
  if (!pattern_.receives.empty()) std::swap(store_.confirmed.escrow, store_.draft.own);
}

// A mover without a successor has no part in the third copies.
Outcome CheckpointSteps::entrust(const std::vector<HomeInMove>& homes) {
  const bool has_successor = std::ranges::find_if(homes, &HomeInMove::moves)->successor >= 0;
  std::vector<engine::RankTrade> deliveries;
  const auto spell = [&](PendingCall& /*pending*/) {
    const std::vector<ThirdCopy> copies = third_copies(homes);
    if (base_ && !copies.empty() && !has_successor) deliveries = images_for_homes(homes);
    if (deliveries.empty()) {
      pattern_.name = pattern_name(pattern_name("entrust", copies).c_str(), store_.sizes);
      return exchange_third_copies(copies, store_.sizes);
    }
    const bool goes_home = std::ranges::count(deliveries, self_, &engine::RankTrade::from) > 0;
    for (const auto& [of, from, to] : copies) deliveries.push_back({from, to, store_.sizes[of]});
    if (!goes_home) return exchange_third_copies(copies, store_.sizes);
    pattern_.sends = {{self_, store_.sizes[self_]}};
    return exchange(store_.confirmed.own.bytes(), {});
  };
  Outcome outcome = step("entrust", spell, [&](engine::CollectiveArgs& call) {
                      call.deliveries = deliveries;
                    }).wait();
  if (failed(outcome)) return outcome;
  keep_third_copies();
  return has_successor ? entrust_to_successor(homes) : outcome;
}

std::vector<PeerCount> CheckpointSteps::entrusted_images() const {
  if (!era_->entrusted || store_.has_taken_entrusted) return {};
  const RankTable& ranks = handle_.identity().homes;
  return era_->entrusted->in_slot(ranks.slot(self_), ranks.per_node());
}

// Each of a successor's ranks sends them to itself, from what its node has kept.
StepSequence CheckpointSteps::take_entrusted_images() {
  const auto spell = [&](PendingCall& /*pending*/) {
    const std::vector<PeerCount> images = entrusted_images();
    if (images.empty()) return exchange({}, {});
    store_.draft.own.make_room_for(images, memory_);
    store_.draft.copies.make_room_for(images, memory_);  // It is never read.
    pattern_.sends = pattern_.receives = {{self_, store_.draft.own.bytes().size()}};
    return exchange(store_.draft.copies.bytes(), store_.draft.own.bytes());
  };
  Request request = step("entrusted", spell, [this](engine::CollectiveArgs& call) {
    call.sends_heard_images = !pattern_.sends.empty();
  });
  Outcome outcome = co_await request;
  if (failed(outcome) || pattern_.sends.empty()) co_return outcome;
  keep_third_copies();
  store_.confirmed.save = era_->entrusted.value().save;
  store_.has_taken_entrusted = true;
  co_return outcome;
}

// A step of a replay. Each of these ranks sends its image to itself, from what its node has kept.
StepSequence CheckpointSteps::take_images_sent_home(std::vector<Rank> at_home) {
  const bool is_at_home = std::ranges::binary_search(at_home, self_);
  const auto spell = [&](PendingCall& /*pending*/) {
    if (!is_at_home) return exchange({}, {});
    pattern_.sends = pattern_.receives = {{self_, holdings_[self_].size}};
    store_.draft.own.make_room_for(pattern_.receives, memory_);
    store_.draft.copies.make_room_for(pattern_.sends, memory_);  // It is never read.
    return exchange(store_.draft.copies.bytes(), store_.draft.own.bytes());
  };
  Request request = step("at home", spell, [&](engine::CollectiveArgs& call) {
    call.sends_heard_images = is_at_home;
  });
  Outcome outcome = co_await request;
  if (failed(outcome)) co_return outcome;
  if (is_at_home) std::swap(store_.confirmed.own, store_.draft.own);
  for (const Rank rank : at_home) holdings_[rank].has_own = 1;
  co_return outcome;
}

}  // namespace gridcast::checkpoint
