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
//            fetch   exchange   copies go to the ranks that have lost their own, if any have.
//                               Meanwhile those that have lost their copy send one to a stand-in.
//            remake  exchange   unless every image has a safe copy by now, images go to the present
//                               partners that lack them. Its success is the restore's, and only
//                               then are the program's buffers written.
//
//   finish   end     barrier    after a flush. Its success ends the job (engine/comm_table.hpp).
//                               A save at which the job stops ends with these too.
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
// checkpoint_save.cpp and checkpoint_restore.cpp have the steps, and this file what both share.
// timesteps.cpp has the step by which begin_timestep() finds whether to save.
// mending.cpp has those by which lost copies are remade before any program asks for a restore.
// replay.hpp has those by which a newcomer restores alone.
// engine/era.hpp says how other calls are held back until a restore has succeeded.
// disk_steps.hpp has the steps that a job with checkpoints on disk makes before these.
// second_copies.cpp has what is added where some ranks have two partners.
#include <cstdio>
#include <iostream>

#include "checkpoint/checkpoint_steps.hpp"
#include "checkpoint/restore_alone.hpp"

namespace gridcast {
namespace checkpoint {

Call CheckpointSteps::maximum(std::span<const std::byte> own, std::span<std::byte> all) {
  return {.collective = Collective::allreduce,
          .input = own,
          .output = all,
          .type = Type::u32,
          .op = Op::max};
}

void CheckpointSteps::check_call() {
  if (!is_side()) session_.require_no_batch("a checkpoint cannot be saved or restored");
  if (!is_world() && !is_side())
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
  ResultViews results;
  if (saves_ != Saves::nothing && store_.settings.saves_shared_results) {
    const std::span<const std::byte> last = store_.confirmed.own.bytes();
    results = saves_ == Saves::by_request && is_world() && !last.empty()
                  ? store_.results.to_save_as_in(last, memory_, session_)
                  : store_.results.to_save(session_);
  }
  const std::size_t size = image_.emplace(state_, memory_, std::move(results)).size();
  if (saves_ == Saves::by_request && !store_.may_lack_room_for_forms && !store_.sizes.empty() &&
      store_.sizes[self_] != size)
    image_->give_forms_as_in(store_.confirmed.own.bytes());
  return *image_;
}

Call CheckpointSteps::exchange(std::span<const std::byte> input,
                               std::span<std::byte> output) const {
  return Communicator::typed(pattern_, input, output);
}

std::vector<PeerCount> CheckpointSteps::copies_to_keep(const std::vector<std::size_t>& sizes) {
  std::vector<PeerCount> copies;
  const std::vector<Rank>& partner_of = partners();
  for (Rank rank = 0; rank < ranks_; ++rank) {
    if (partner_of[rank] == self_) copies.push_back({rank, sizes[rank]});
  }
  return copies;
}

Outcome CheckpointStore::restore_for_newcomers(CommHandle& world) {
  return CheckpointSteps(world, {}, Collective::restore).restore();
}

}  // namespace checkpoint

using checkpoint::CheckpointSteps;
using checkpoint::CheckpointStore;
using checkpoint::restore_alone;
using Saves = CheckpointSteps::Saves;

Outcome Communicator::save(const RankState& state) {
  return CheckpointSteps(*handle_, state, Collective::save, Saves::blocking).save();
}

Request Communicator::start_save(const RankState& state) {
  Request request =
      CheckpointSteps(*handle_, state, Collective::save, Saves::by_request).start_save();
  handle_->session->count_as_request(client::Access::pending(request));
  return request;
}

Outcome Communicator::flush() { return CheckpointSteps(*handle_, {}, Collective::save).flush(); }

Outcome Communicator::finish() {
  std::cout.flush();
  std::fflush(stdout);
  return CheckpointSteps(*handle_, {}, Collective::finish).flush_and_end(client::JobEnd::finished);
}

bool Communicator::stopped() const { return handle_->session->has_stopped(); }

void Communicator::before_stop(std::function<void()> tidy_up) {
  handle_->session->under_lock(
      [&] { std::swap(CheckpointStore::of(*handle_).before_stop, tidy_up); });
}

// A rank that comes late never sees the tries that further deaths have spoilt. So all ranks have
// one outcome only if none returns those.
Outcome Communicator::restore(const RankState& state) {
  const os::StandardArithmetic arithmetic;
  const CheckpointStore& store = CheckpointStore::of(*handle_);
  const bool is_world = handle_->identity().id == engine::CommunicatorId::world;
  std::optional<client::Session::ProgramsTurn> turn;
  if (is_world) turn.emplace(*handle_->session);
  if (std::optional<Outcome> alone = is_world ? restore_alone(*handle_, state) : std::nullopt)
    return std::move(*alone);
  for (;;) {
    const bool holds_checkpoint = is_world && !store.sizes.empty();
    const bool may_succeed = handle_->session->begin_restore(handle_->identity(), holds_checkpoint);
    Outcome outcome = CheckpointSteps(*handle_, state, Collective::restore).restore();
    const Error error = client::error_of(outcome);
    if (error == Error::none) store.settings.on_restored();
    if (error != Error::restore_needed || !may_succeed) return outcome;
    client::dismiss(outcome);
  }
}

// It stays in the era of the restore that failed. After a further death it must fail in turn, since
// the newcomer begins with restore().
Outcome Communicator::start_over(const RankState& state) {
  Outcome outcome = CheckpointSteps(*handle_, state, Collective::restore, Saves::blocking).save();
  if (client::failed(outcome)) return outcome;
  handle_->session->finish_restore(*handle_->status, [] {});
  CheckpointStore::of(*handle_).warm_draft();
  return outcome;
}

}  // namespace gridcast
