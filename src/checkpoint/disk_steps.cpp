#include "checkpoint/disk_steps.hpp"

#include <algorithm>

namespace gridcast::checkpoint {

using storage::CheckpointFolder;

constexpr Duration kLongestLook = std::chrono::seconds(1);

DiskSteps::DiskSteps(CommHandle& world, Collective whole)
    : world_(world),
      store_(CheckpointStore::of(world)),
      state_(store_.disk),
      settings_(store_.settings),
      whole_(whole),
      self_(world.identity().rank),
      ranks_(world.identity().size) {}

// For a reason that all ranks have found.
Request DiskSteps::refuse(const std::string& reason) {
  return step("refusal", [&]() -> Call { throw std::runtime_error(reason); });
}

Call DiskSteps::maximum(std::span<const std::byte> mine, std::span<std::byte> all) {
  return {.collective = Collective::allreduce,
          .input = mine,
          .output = all,
          .type = Type::u64,
          .op = Op::max};
}

storage::Stamp DiskSteps::stamp_of(const Request& step) const {
  return {state_.record->stamp.attempt, step.sequence()};
}

// A thread that hangs is reported once for each timeout. Saves in between succeed, in memory.
void DiskSteps::check_thread(Patience patience) {
  const Duration left = state_.timed_from + settings_.disk_timeout - os::clock_now();
  if (state_.thread.wait(patience == Patience::waits ? left : Duration())) return;
  if (patience != Patience::waits && left > Duration()) return;
  state_.timed_from = os::clock_now();
  throw std::runtime_error(
      fmt::format("the disk of {} has not finished in `disk-timeout`", settings_.folder.string()));
}

// A person may remove them, or empty the disk, under a rank that lives. A save waits only a moment
// for the answer, and once. If that comes later, it stands for the rest of the phase.
bool DiskSteps::has_lost_parts(Patience patience) {
  if (state_.parts.empty()) return false;
  const auto look = [parts = state_.parts](const CheckpointFolder& folder) {
    return std::ranges::any_of(
        parts, [&](const auto& part) { return !folder.has_part(part.first, part.second); });
  };
  if (patience == Patience::waits) return on_disk(look);
  if (state_.phase != DiskPhase::writing) return false;
  if (state_.late_look) return *state_.late_look;
  const auto are_lost = std::make_shared<bool>();
  begin(DiskPhase::writing,
        [=, path = settings_.folder] { *are_lost = look(CheckpointFolder(path)); });
  if (!state_.thread.wait(kLongestLook)) {
    state_.late_look = are_lost;
    return false;
  }
  state_.thread.require_success();
  return *are_lost;
}

Request DiskSteps::poll(Patience patience) {
  Progress mine;
  Request request = step("poll", [&] {
    if (patience != Patience::none && state_.untold_refusal)
      throw std::runtime_error(std::string(std::exchange(state_.untold_refusal, {})->reason()));
    if (patience != Patience::none) check_thread(patience);
    mine.is_busy = state_.thread.wait({}) ? 0 : 1;
    if (patience != Patience::none && mine.is_busy == 0 && state_.phase != DiskPhase::idle)
      state_.thread.require_success();
    if (patience != Patience::none && mine.is_busy == 0) {
      const bool was_late = state_.late_look != nullptr;
      mine.has_lost_parts = has_lost_parts(patience);
      mine.is_busy = !was_late && state_.late_look;
    }
    mine.is_new = is_open() ? 0 : 1;
    if (is_open()) {
      mine.teller = self_ + 1;
      mine.record_size = base::encode(*state_.record).size();
    }
    if (self_ == 0) mine.names_size = state_.names.size();
    mine.phase = static_cast<std::uint64_t>(state_.phase);
    mine.inverse_phase = ~mine.phase;
    mine.is_due =
        !state_.last_write || os::clock_now() >= *state_.last_write + settings_.disk_interval;
    mine.has_unwritten_checkpoint = state_.has_unwritten_checkpoint;
    mine.has_not_restored = state_.may_replace ? 0 : 1;
    mine.confirmed_call = state_.confirmed_call;
    mine.objects_to_keeping = objects_to_keeping();
    mine.objects_to_archiving = objects_to_archiving();
    mine.now = storage::unix_seconds_now();
    mine.archived_at = state_.older->archived_at;
    mine.last_request = state_.older->last_request;
    mine.resumed_from = state_.resumed_from;
    return maximum(std::as_bytes(std::span(&mine, 1)), std::as_writable_bytes(std::span(&all_, 1)));
  });
  if (has_failed(request)) return request;
  state_.confirmed_call = all_.confirmed_call;
  state_.resumed_from = all_.resumed_from;
  // A newcomer may have another disk, or an empty one.
  state_.has_unwritten_checkpoint =
      all_.has_unwritten_checkpoint != 0 || all_.is_new != 0 || all_.has_lost_parts != 0;
  // A newcomer's part of the phase may never have been written.
  if (all_.phase != ~all_.inverse_phase ||
      (all_.has_lost_parts != 0 && state_.phase == DiskPhase::writing)) {
    give_up_phase();
    state_.has_unwritten_checkpoint = true;
    all_.is_busy = 1;
  }
  remove_abandoned();
  if (all_.is_new != 0 && all_.teller != 0)
    request = tell(static_cast<Rank>(all_.teller - 1), all_.record_size, state_.record);
  if (is_open()) polled_ = stamp_of(request);
  return request;
}

// `prepare` fills the teller's `bytes`, and gives the others' their size.
Request DiskSteps::tell_bytes(const char* name, Rank teller, base::Bytes& bytes,
                              const std::function<void()>& prepare) {
  return step(name, [&] {
    prepare();
    const std::span<std::byte> mine = bytes;
    return Call{.collective = Collective::broadcast,
                .input = self_ == teller ? mine : mine.first(0),
                .output = self_ == teller ? mine.first(0) : mine,
                .root = teller};
  });
}

Request DiskSteps::tell(Rank teller, std::size_t size, std::optional<storage::DiskRecord>& record) {
  base::Bytes bytes;
  const auto prepare = [&] { bytes = self_ == teller ? base::encode(*record) : base::Bytes(size); };
  Request request = tell_bytes("tell", teller, bytes, std::cref(prepare));
  if (!has_failed(request)) record = base::decode<storage::DiskRecord>(bytes);
  return request;
}

Request DiskSteps::tell_names() {
  return tell_bytes("names", 0, state_.names, [this] { state_.names.resize(all_.names_size); });
}

// All ranks begin a phase together, so one that lacks the memory or a thread for it dies.
void DiskSteps::begin(DiskPhase phase, std::function<void()> task) noexcept {
  state_.thread.post(std::move(task));
  state_.phase = phase;
  state_.is_removing = false;
  state_.timed_from = os::clock_now();
}

// No record of a checkpoint exists while any live rank is still in its writing phase.
void DiskSteps::give_up_phase() {
  store_.unsent = {};
  if (state_.phase == DiskPhase::idle) return;
  state_.has_unwritten_checkpoint = true;
  if (std::exchange(state_.phase, DiskPhase::idle) == DiskPhase::writing)
    state_.abandoned = state_.writing;
}

// Only after a poll have all given up. A rank may have been alone in the call that was refused.
void DiskSteps::remove_abandoned() {
  if (!state_.abandoned) return;
  begin(DiskPhase::idle, [path = settings_.folder, stamp = *state_.abandoned] {
    CheckpointFolder(path).remove_checkpoint(stamp);
  });
  state_.abandoned.reset();
}

void DiskSteps::write_if_due() {
  if (state_.phase != DiskPhase::idle || all_.is_busy != 0 || all_.is_due == 0 ||
      !state_.has_unwritten_checkpoint || store_.sizes.empty()) {
    return;
  }
  state_.disk = std::make_shared<storage::FolderNames>();
  state_.has_waited_for_voters = false;
  if (state_.is_record_confirmed()) return write_parts();
  begin(DiskPhase::claiming,
        [path = settings_.folder, run = state_.record->run, stamp = polled_, disk = state_.disk] {
          *disk = CheckpointFolder(path).claim(run, stamp.attempt).names();
        });
}

void DiskSteps::write_parts() noexcept {
  state_.parts.clear();
  state_.late_look.reset();
  note_unsent_copies();
  for (const Images* images : {&store_.confirmed.own, &store_.confirmed.copies}) {
    for (const auto& [rank, size] : images->list()) {
      const storage::PartId part{state_.record->run, polled_, static_cast<std::uint64_t>(rank)};
      const bool is_copy = images == &store_.confirmed.copies;
      if (!is_copy || !is_unsent(rank)) state_.parts.emplace_back(part, is_copy);
    }
  }
  state_.has_unwritten_checkpoint = false;
  state_.last_write = os::clock_now();
  state_.writing = polled_;
  state_.is_keeping = all_.objects_to_keeping == 0;
  state_.names = store_.confirmed.names;
  std::erase_if(state_.saves,
                [&](const auto& it) { return it.first != state_.record->checkpoint; });
  state_.saves[polled_] = store_.confirmed.save;
  begin(DiskPhase::writing, [path = settings_.folder, record = *state_.record, stamp = polled_,
                             own = store_.confirmed.own, copies = store_.confirmed.copies,
                             parts = state_.parts, disk = state_.disk, keeps = state_.is_keeping,
                             older = state_.older, room = room_to_leave(),
                             on_progress = settings_.on_disk_progress] {
    const CheckpointFolder folder(path);
    const storage::Listing found = folder.claim(record.run, stamp.attempt);
    *disk = found.names();
    if (found.newest_record == storage::Stamp() || found.newest_record == record.stamp)
      folder.write_record_if_missing(record, found.disk);
    folder.make_room_for(stamp, record);
    for (const auto& [part, is_copy] : parts) {
      storage::KeptCheckpoints(folder.files(), record.run).leave_room(room);
      folder.write_part(part, is_copy, (is_copy ? copies : own).of(static_cast<Rank>(part.rank)),
                        on_progress);
    }
    if (!keeps) return;
    folder.keep_parts(parts);
    older->kept_at = storage::unix_seconds_now();
  });
}

void DiskSteps::log_confirmation() const noexcept try {
  const std::optional<storage::Stamp>& checkpoint = state_.record->checkpoint;
  if (self_ != 0 || !checkpoint || !state_.is_complete) return;
  std::string line = (settings_.folder / CheckpointFolder::folder_of(*checkpoint)).string() +
                     " is confirmed on disk";
  if (checkpoint == state_.writing && state_.last_write) {
    const std::chrono::duration<double> age = os::clock_now() - *state_.last_write;
    line += fmt::format(", {:.1f} s after its writing began", age.count());
  }
  settings_.log_info(line);
} catch (const std::bad_alloc&) {
  return;  // The save has not failed for that.
}

Request DiskSteps::move_on(Patience patience) {
  Request request = poll(patience);
  if (has_failed(request) || all_.is_busy != 0 || state_.phase == DiskPhase::idle) return request;
  if (!store_.unsent.copies.empty())
    return patience == Patience::waits ? send_copies() : std::move(request);
  if (state_.phase == DiskPhase::writing && all_.names_size != 0) request = tell_names();
  if (has_failed(request)) return request;
  if (state_.phase != DiskPhase::recording) return record_written();
  std::vector<storage::DiskSet>& sets = state_.record->disk_sets;
  if (sets.size() > 1) {
    const storage::DiskSet newest = std::move(sets.back());
    sets.clear();
    begin_record(polled_, newest);
  } else {
    begin_removal();
    archive_if_due();
    state_.confirmed_call = state_.record->stamp.call;
    log_confirmation();
  }
  return request;
}

// It also waits for what is older to be removed, so that the disks are ready for more.
Request DiskSteps::finish_phases() {
  for (;;) {
    Request request = move_on(Patience::waits);
    if (has_failed(request) || all_.phase == 0) return request;
  }
}

// Every write comes after this.
Request DiskSteps::require_right_to_replace(Request polled) {
  if (has_failed(polled)) return polled;
  if (state_.record->checkpoint && all_.has_not_restored != 0) return refuse_to_replace();
  state_.may_replace = true;
  return polled;
}

Request DiskSteps::refuse_to_replace() {
  return step("refusal", []() -> Call {
    throw std::runtime_error(
        "the folder holds a checkpoint that this job has not restored. To begin afresh, choose "
        "another folder");
  });
}

// The restore has succeeded even if the flush fails. The next call then tells of a death, and a
// later save finds a bad disk again.
void DiskSteps::end_restore(const Outcome& outcome) {
  const Error error = error_of(outcome);
  if (error == Error::refused) state_.may_replace = false;
  if (error == Error::none || finds_no_state(error)) state_.may_replace = true;
  if (error == Error::none && has_opened_ && !state_.is_complete)
    dismiss(DiskSteps(world_, Collective::save).flush().wait());
}

Request DiskSteps::advance() {
  Request request = move_on(Patience::until_overdue);
  if (!has_failed(request) && !is_open()) {
    request = load(nullptr);
    if (!has_failed(request)) request = poll(Patience::until_overdue);
  }
  return require_right_to_replace(std::move(request));
}

Request DiskSteps::flush() {
  Request request = finish_phases();
  if (has_failed(request) || !is_open()) return request;
  if (!state_.has_unwritten_checkpoint) return request;
  request = require_right_to_replace(std::move(request));
  while (!has_failed(request)) {
    all_.is_due = 1;
    all_.is_busy = 0;  // It has waited for all but a removal, which the write may follow.
    write_if_due();
    if (state_.phase == DiskPhase::idle) break;
    request = move_on(Patience::waits);
  }
  return request;
}

}  // namespace gridcast::checkpoint
