// begin_timestep() is one short step, and then the steps of a blocking save if that is due:
//
//   timing  allreduce  each rank's reading of its SaveTimer, whether it needs a save at once, and
//                      whether it declares the timestep replayable
//
// Whatever would refuse the save on one rank, such as a state that is wrong, refuses that step. So
// a program's mistake shows in its first timestep, and does not wait for a save to be due.
//
// A rank with other threads must read its state before it waits (pack_if_threads_run_on()). It does
// so only if it expects a save. If one is due that some such rank did not expect, all put it off
// until the next timestep. A full record cannot wait, and may be another rank's. So a rank expects
// a save unless it knows that every record is less than half full.
//
// A save that all ranks have declared is the base of a new record (replay.hpp). A takeover
// withdraws the open step of a save. If the checkpoint is not yet confirmed, all ranks make the
// save again once the newcomer has caught up. The steps after that are left for the next save.
#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast {
namespace checkpoint {
namespace {

constexpr std::string_view kUndeclared = "a timestep was not declared replayable by all ranks";

// A newcomer copies each result from memory or from a file, and hashes its own inputs.
Duration time_to_recall(const ReplayRecord& record) {
  constexpr std::chrono::duration<double> kOfAByte(1 / 2e9);
  return std::chrono::round<Duration>(kOfAByte * record.bytes_heard());
}

// 0 if the record is not spoilt, and 1 for a cause that is not listed.
std::int64_t number_of_cause(std::string_view cause) {
  const auto& listed = client::kCausesOfSomeRanks;
  return cause.empty() ? 0 : 1 + (listed.end() - std::ranges::find(listed, cause));
}

std::string_view cause_numbered(std::int64_t number) {
  return number == 1 ? "another rank's record cannot be replayed"
                     : *(client::kCausesOfSomeRanks.end() - (number - 1));
}

}  // namespace

// Like a Reading, it is reduced to the maximum of each number.
struct CheckpointSteps::Timing {
  SaveTimer::Reading reading;
  std::int64_t is_undeclared = 0;
  std::int64_t spoilt_by = 0;  // See number_of_cause().
  std::int64_t wants_base = 0;
  std::int64_t recorded_timesteps = 0;
  std::int64_t minus_capacity = 0;  // See ReplayRecord::capacity(). The least counts.
  std::int64_t has_unread_state = 0;

  // A job that could replay does not wait for its timer to be able to.
  SaveTimer::Reading with_wish_for_base() const {
    SaveTimer::Reading whole = reading;
    const bool is_nearly_full = minus_capacity != 0 && recorded_timesteps >= -minus_capacity;
    if ((wants_base != 0 || is_nearly_full) && is_undeclared == 0) whole.must_save = 1;
    return whole;
  }
};

// A wish to move counts once. It may be one that cannot be granted, and every later save hears it.
// Going home is worth no save of its own to a job that has a clock to keep.
void CheckpointSteps::add_news_of_node(Timing& own) {
  const std::optional<engine::NodeCounters> known = counters_if_speaker();
  if (!known) return;
  if (known->wish == Wish::stay) store_.wish_in_last_save = Wish::stay;
  const bool can_wait = known->wish == Wish::go_home && store_.timer.has_clock();
  if (known->wish != store_.wish_in_last_save && !can_wait) own.reading.must_save = 1;
  session_.under_lock([&, &replay = store_.replay] {
    replay.record.note_room_of_spares(known->room_of_listeners);
    if (replay.is_recording) own.minus_capacity = -replay.record.capacity();
  });
  if (declares_ && have_spares_missed_the_base(*known))
    own.reading.at_risk = own.reading.since_save;
}

// Whether half of them or more have come since. A newcomer cannot tell.
bool CheckpointSteps::have_spares_missed_the_base(const engine::NodeCounters& known) {
  const std::vector<NodeId>& idle = idle_nodes_.emplace(map_of(known).idle_nodes());
  std::optional<std::vector<NodeId>>& listeners = store_.idle_since_base;
  if (!listeners) return false;
  std::erase_if(*listeners, [&](NodeId it) { return !std::ranges::binary_search(idle, it); });
  return !idle.empty() && 2 * listeners->size() <= idle.size();
}

CheckpointSteps::Timing CheckpointSteps::own_timing() {
  Timing own{.is_undeclared = declares_ ? 0 : 1};
  std::int64_t deaths = era_->number;
  Duration spared{};
  session_.under_lock([&] {
    const Replay& replay = store_.replay;
    deaths += replay.takeovers;
    own.spoilt_by = number_of_cause(replay.why_spoilt());
    own.wants_base = replay.wants_base ? 1 : 0;
    if (replay.is_recording) {
      own.recorded_timesteps = replay.record.timesteps();
      own.minus_capacity = -replay.record.capacity();
    }
    if (own.spoilt_by == 0)
      spared = std::max(replay.waited - time_to_recall(replay.record), Duration());
  });
  const bool must_save =
      store_.sizes.empty() || store_.is_save_put_off || store_.settings.is_asked_to_stop();
  own.reading = store_.timer.read(store_.settings.now(), deaths, must_save, spared);
  return own;
}

bool CheckpointSteps::may_a_record_be_full() {
  bool may_be_full = false;
  session_.under_lock([&, &replay = store_.replay] {
    may_be_full = declares_ && replay.is_recording && replay.capacity != 0 &&
                  2 * replay.record.timesteps() >= replay.capacity.value_or(0);
  });
  return may_be_full;
}

Outcome CheckpointSteps::agree_on_timing(Timing& all) {
  Timing own;
  const auto spell = [&](PendingCall& pending) {
    pending.yields_to_replay = false;
    pending.declares_replay = declares_;
    pending.parts_messages = true;
    session_.require_no_request("a timestep cannot begin");
    image();
    own = own_timing();
    if (SaveTimer::is_due(own.with_wish_for_base()) || may_a_record_be_full())
      pack_if_threads_run_on();
    if (why_not_packed_) std::rethrow_exception(why_not_packed_);
    own.has_unread_state = !packed_ && may_state_be_destroyed() ? 1 : 0;
    add_news_of_node(own);  // It waits for the node, so it comes last.
    Call call =
        maximum(std::as_bytes(std::span(&own, 1)), std::as_writable_bytes(std::span(&all, 1)));
    call.type = Type::i64;
    return call;
  };
  if (!is_world() || !session_.is_inside_other_batch(*handle_.status))
    return step("timing", spell).wait();
  // The refusal inside fails that batch. The world's other ranks wait for this rank outside it.
  const auto refuse = [](PendingCall& pending) -> Call {
    pending.yields_to_replay = false;
    pending.is_outside_batches = true;
    throw std::invalid_argument("a timestep cannot begin inside a batch: end that first");
  };
  Request inside = step("timing", spell);
  Outcome outcome = post_step(handle_, whole_, "timing", refuse).wait();
  dismiss(inside.wait());
  return outcome;
}

Outcome CheckpointSteps::begin_timestep(Timestep declared) {
  declares_ = declared == Timestep::replayable && handle_.identity().homes.holders().has_spares();
  std::optional<Outcome> outcome = begin_timestep_again();
  if (!outcome) outcome = begin_timestep_with_all();
  if (failed(*outcome)) return std::move(*outcome);
  store_.timer.note_timestep_begun();
  session_.change_record([this] { store_.replay.has_begun_timesteps = true; });
  store_.is_declared_replayable = declared == Timestep::replayable;
  return std::move(*outcome);
}

Outcome CheckpointSteps::begin_timestep_with_all() {
  Timing all;
  Outcome outcome = agree_on_timing(all);
  if (failed(outcome)) return outcome;
  if (all.is_undeclared == 0) base_ = outcome.sequence();
  session_.change_record([&, &replay = store_.replay] {
    if (replay.is_recording) replay.capacity = -all.minus_capacity;
    if (!base_) replay.stop_recording(kUndeclared);
    if (all.spoilt_by != 0) replay.stop_recording(cause_numbered(all.spoilt_by));
    if (replay.is_recording) replay.record.add_timestep(*base_);
    // A newcomer did not wait through the earlier timesteps, but the next one need not either.
    if (!store_.timer.has_agreed())
      replay.waited = all.reading.since_save - all.reading.at_risk + time_to_recall(replay.record);
  });
  const bool is_due = store_.timer.agree(all.with_wish_for_base(), store_.settings.now());
  if (all.reading.window > Duration()) {
    const engine::TimestepBegun news{store_.timer.lag(), all.reading.window};
    session_.change_record([&] { session_.tell_operator(news); });
  }
  store_.is_save_put_off = is_due && all.has_unread_state != 0;
  if (is_due && !store_.is_save_put_off) return save_through_replays(save());
  if (packed_) store_.draft.own = std::move(*packed_);  // Its pages are warm.
  return outcome;
}

// If all go back meanwhile, the next try fails like any other call.
Outcome CheckpointSteps::save_through_replays(std::optional<Outcome> last_try) {
  while (!last_try || (failed(*last_try) && Access::report(*last_try).was_withdrawn)) {
    if (last_try) dismiss(*last_try);
    if (packed_ && packed_->list().empty()) packed_ = std::exchange(store_.draft.own, {});
    session_.under_lock([this] { store_.replay.is_saving = true; });
    session_.serve_replay([] { return false; });
    session_.under_lock([this] { store_.replay.is_saving = false; });
    last_try = save();
  }
  // No replay would redo what has followed the confirmation, such as a move.
  const Duration since_save = store_.timer.since_save(store_.settings.now());
  if (!failed(*last_try)) session_.change_record([&] { store_.replay.waited = since_save; });
  return std::move(*last_try);
}

// Why a newcomer's call is not the dead rank's, or else empty.
std::string CheckpointSteps::difference_from_dead_rank(bool is_at_base) try {
  if (!declares_) return "it does not declare the timestep replayable";
  check_call();
  session_.require_no_request("a timestep cannot begin");
  const StateImage& given = image();
  if (!is_at_base) return {};
  given.require_fit(store_.confirmed.own.bytes());
  return given.is_held_by(store_.confirmed.own.bytes()) ? ""
                                                        : "its state has changed since restore()";
} catch (const std::exception& error) {
  return error.what();
}

// Nothing, unless this is a newcomer and the record has this call. It needs no other rank for that.
std::optional<Outcome> CheckpointSteps::begin_timestep_again() {
  Replay& replay = store_.replay;
  bool is_due = false;
  bool is_at_base = false;
  if (!is_world() || session_.out_of_reach()) return std::nullopt;
  const auto look = [&] {
    is_due = replay.newcomer == Replay::Newcomer::has_restored && replay.why_spoilt().empty() &&
             replay.replayer->awaits_timestep();
    is_at_base = is_due && replay.replayer->is_at_base();
  };
  session_.under_lock(look);
  if (!is_due) return std::nullopt;
  if (const std::string difference = difference_from_dead_rank(is_at_base); !difference.empty()) {
    session_.spoil_record(
        fmt::format("the newcomer of rank {} differs in begin_timestep(): {}", self_, difference));
    return std::nullopt;
  }
  const auto report = std::make_shared<OutcomeData>(
      OutcomeData{.identity = handle_.status->identity, .collective = whole_, .saved = is_at_base});
  bool is_saving = false;
  bool is_moving = false;
  session_.under_lock([&] {
    look();  // Another thread may have heard of the era's end.
    if (!is_due) return;
    base_ = handle_.status->next;
    report->sequence = is_at_base ? store_.confirmed.save - 1 : *base_;
    report->members = handle_.status->members;
    replay.replayer->pass_timestep(*handle_.status);
    is_saving = !replay.replayer->has_calls_left() && replay.replayer->front().is_saving;
    is_moving = !replay.replayer->has_calls_left() && replay.replayer->front().is_moving;
    replay.is_recording = true;
    replay.wants_base = false;
    replay.note_progress_of_newcomer();
  });
  if (!is_due) return std::nullopt;
  // Otherwise the others would begin to compute only once this rank had finished.
  if (is_moving && !is_saving) session_.serve_replay([] { return false; });
  if (!is_saving) return Access::outcome(report);
  pack_if_threads_run_on();
  return save_through_replays(std::nullopt);
}

engine::DigestKeepers CheckpointSteps::digest_keepers() {
  const std::vector<Rank>& partner_of = partners();
  engine::DigestKeepers keepers{partner_of[self_]};
  for (Rank rank = 0; rank < ranks_; ++rank) {
    if (partner_of[rank] == self_) keepers.kept.push_back(rank);
  }
  return keepers;
}

// All ranks begin to record together, so one that lacks the memory for it dies.
void CheckpointSteps::note_confirmation() noexcept {
  Replay& replay = store_.replay;
  store_.is_save_put_off = false;
  store_.idle_since_base = std::exchange(idle_nodes_, std::nullopt);
  if (session_.out_of_reach()) return;
  if (!base_) {
    return session_.change_record([&] {
      if (whole_ == Collective::restore) return replay.note_restore();
      replay.stop_recording(whole_ == Collective::save ? "save() was called" : kUndeclared);
    });
  }
  const engine::DigestKeepers keepers = digest_keepers();
  session_.tell_keepers(keepers);
  session_.under_lock([&] { replay.begin_record(*base_, self_, keepers.kept); });
  session_.note_base(*base_);
}

}  // namespace checkpoint

Outcome Communicator::begin_timestep(const RankState& state, Timestep declared) {
  using checkpoint::CheckpointSteps;
  return CheckpointSteps(*handle_, state, Collective::begin_timestep,
                         CheckpointSteps::Saves::blocking)
      .begin_timestep(declared);
}

void Communicator::discount_time(std::chrono::nanoseconds time) {
  checkpoint::CheckpointStore::of(*handle_).timer.discount(time);
}

}  // namespace gridcast
