// How ranks that have made their last call outlive the death of one that has yet to end.
//
// 1. A rank whose calls have all succeeded since its checkpoint only *offers* to leave. If all
//    leave or offer to in one era, the job ends.
// 2. A new era takes the offer back. If every rank has a holder, the rank takes part in the
//    newcomers' restore.
// 3. Newcomers then announce each call, and the rank makes it again (last_calls.hpp). Once they
//    announce none, all offer to leave.
// 4. A call with data is first rehearsed on copies, by the newcomers too. The rank goes on to the
//    real one only if no other call had that key, and the digest of all ranks' inputs is what it
//    was at first. So each newcomer gives the very bytes that its dead rank gave, from the same
//    place.
// 5. Otherwise, or if it has not kept the call, or after any failure but a further death, the rank
//    leaves for good. The newcomers' call then gets `mismatch`.
//
// Invariant: none of this touches the program's memory or runs its code, so it may happen during
// exit(). tests/model/leaving.pml checks that no rank's leave() returns before the job's end.
#include "client/checkpoint_steps.hpp"

namespace gridcast::client {
namespace {

// A rehearsal is no call of the program's, and so counts as a step of the restore.
Outcome repeat(CommHandle& world, const LastCalls::Kept& kept,
               const std::shared_ptr<std::uint64_t>& digest_of_rehearsal = nullptr) {
  if (!kept.call) return CheckpointSteps(world, {}, Collective::save).flush();
  base::Bytes output;
  const auto prepare = [&](PendingCall& pending) {
    if (digest_of_rehearsal) pending.part_of = Collective::restore;
    pending.digest_of_inputs = digest_of_rehearsal;
    output.resize(kept.output_size);
    pending.buffers = CallBuffers(kept.input, output);
    engine::CollectiveArgs call = kept.call.value();
    call.input = address_of(kept.input.data());
    call.output = address_of(output.data());
    call.combine = address_of(&pending.combine);
    return call;
  };
  return post(world, {}, prepare).wait();
}

// Those that have offered to leave give no key, and get the newcomers'.
Outcome agree_on_next_call(CommHandle& world, std::uint64_t own, std::uint64_t& asked) {
  Outcome outcome = post_step(world, Collective::restore, "next", [&](PendingCall& /*pending*/) {
                      return Call{.collective = Collective::allreduce,
                                  .input = std::as_bytes(std::span(&own, 1)),
                                  .output = std::as_writable_bytes(std::span(&asked, 1)),
                                  .type = Type::u64,
                                  .op = Op::max};
                    }).wait();
  dismiss(outcome);
  return outcome;
}

// Returns whether the rank may offer to leave again.
bool serve_newcomers(CommHandle& world, const LastCalls& last) {
  const std::vector<LastCalls::Kept>& calls = last.kept();
  Outcome outcome = CheckpointSteps(world, {}, Collective::restore).restore();
  for (auto next = calls.begin(); !failed(outcome); ++next) {
    std::uint64_t asked = LastCalls::kNoKey;
    outcome = agree_on_next_call(world, LastCalls::kNoKey, asked);
    if (failed(outcome) || asked == LastCalls::kNoKey) break;
    next = std::ranges::find(next, calls.end(), asked, &LastCalls::Kept::key);
    if (next == calls.end()) return false;
    if (next->has_data()) {
      if (!last.is_unique(asked)) return false;
      const auto digest = std::make_shared<std::uint64_t>();
      outcome = repeat(world, *next, digest);
      if (failed(outcome)) break;
      if (*digest != *next->digest_of_inputs) return false;
    }
    outcome = repeat(world, *next);
  }
  dismiss(outcome);
  return !failed(outcome) || error_of(outcome) == Error::restore_needed;
}

// It owns nothing, since the session's destructor may have begun.
CommHandle handle_of(Session& session, std::shared_ptr<CommStatus> world) {
  return {std::shared_ptr<Session>(std::shared_ptr<Session>(), &session), std::move(world)};
}

}  // namespace

LastCalls::Kept Session::wish_for(PendingCall& pending, const engine::CollectiveArgs& call,
                                  std::uint64_t place) {
  const Lock lock(mutex_);
  if (!pending.buffers.empty() && !endpoint_->may_lend_buffers()) return {LastCalls::kKeyOfNoCall};
  return LastCalls::wish_for(pending, call, place);
}

// If this fails, so does the call that follows.
void Session::ask_leavers_for(const std::shared_ptr<CommStatus>& status,
                              const LastCalls::Kept& call) {
  if (const Lock lock(mutex_); status != world_ || status->batch) return;
  CommHandle world = handle_of(*this, status);
  std::uint64_t asked = 0;
  if (failed(agree_on_next_call(world, call.key, asked)) || !call.has_data()) return;
  dismiss(repeat(world, call, std::make_shared<std::uint64_t>()));
}

void Session::note_flush(const std::shared_ptr<CommStatus>& status) {
  if (out_of_reach()) return;
  if (last_calls_.meets_leavers()) ask_leavers_for(status, {LastCalls::kKeyOfFlush});
  const Lock lock(mutex_);
  if (!standing_.leaving) last_calls_.note_flush();
}

void Session::offer_to_leave(Lock& lock) {
  CommHandle world = handle_of(*this, world_);
  const auto in_the_programs_place = [&](const auto& make_calls) {
    serving_thread_ = std::this_thread::get_id();
    lock.unlock();
    make_calls();
    lock.lock();
    serving_thread_ = std::thread::id();
  };
  if (last_calls_.meets_leavers())
    in_the_programs_place([&] { ask_leavers_for(world.status, {LastCalls::kNoKey}); });
  engine::Era era = numbering_.restored();
  for (bool may_offer = true; may_offer && !standing_.ended;) {
    endpoint_->post(engine::OfferToLeave{era});
    if (!reader_.wait_until(lock, std::nullopt, [&] { return latest_era_->number != era; })) return;
    era = latest_era_->number;
    if (!latest_era_->has_every_rank) continue;
    numbering_.begin_restore(era, /*holds_checkpoint=*/false);
    in_the_programs_place([&] { may_offer = serve_newcomers(world, last_calls_); });
  }
}

}  // namespace gridcast::client
