// The steps of a save. checkpoints.cpp lists them, with their invariants.
#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast::checkpoint {
namespace {

// The others have this outcome too, so with no memory for it the rank dies.
Outcome stopped_outcome(const OutcomeData& end) noexcept {
  const auto report = std::make_shared<OutcomeData>(end);
  report->error = Error::stopped;
  report->saved = true;
  report->algorithm.clear();
  return Access::outcome(report);
}

}  // namespace

bool CheckpointSteps::may_state_be_destroyed() const {
  std::size_t bytes = 0;
  for (const RankState::Part& part : state_.parts) bytes += part.bytes.size();
  return !handle_.zero_copy && session_.buffers_may_be_destroyed(bytes);
}

// While this thread waits, another's exception may destroy the state. So it is read before any
// wait, even that for an earlier request. If that fails, the step that needs the image is refused.
void CheckpointSteps::pack_if_threads_run_on() try {
  if (!may_state_be_destroyed()) return;
  check_call();
  const std::size_t size = image().size();
  const bool is_draft_in_use = store_.has_open_request() || session_.is_in_replay();
  Images own = is_draft_in_use ? Images() : std::exchange(store_.unused().own, {});
  own.make_room_for({{self_, size}}, memory_);
  image().pack(own.bytes());
  packed_ = std::move(own);
} catch (const std::exception&) {
  why_not_packed_ = std::current_exception();
}

Outcome CheckpointSteps::save() {
  if (disk_) {
    if (Outcome outcome = disk_->advance().wait(); failed(outcome)) return outcome;
  }
  Agenda agenda;
  Outcome outcome = agree_on(agenda);
  const Time began = store_.settings.now();  // No rank is waited for from here on.
  if (!failed(outcome)) outcome = copy_in_pieces(agenda.pieces);
  if (failed(outcome)) return outcome;
  note_confirmation();
  const Time now = store_.settings.now();
  store_.timer.note_save(now - began, now);
  store_.wish_in_last_save = agenda.own_wish;
  store_.sizes = std::move(sizes_);
  store_.may_lack_room_for_forms = false;
  store_.seconds_remade_in.reset();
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
  std::array<std::uint32_t, 3> own{};
  std::array<std::uint32_t, 3> any{};
  Outcome outcome =
      step("agenda", [&](PendingCall& pending) {
        pending.parts_messages = true;
        if (image().size() >= kStop) throw std::bad_alloc();
        const Petition petition = own_petition();
        agenda.own_wish = petition.wish;
        word = image().size();
        if (whole_ != Collective::restore && store_.settings.is_asked_to_stop()) word |= kStop;
        sizes_ = store_.sizes;
        sizes_.resize(ranks_);
        damage = damage_to_tell();
        const std::uint32_t pieces = store_.pieces_wanted(image().size(), packed_.has_value());
        own = {word != sizes_[self_] || petition.wish != Wish::stay,
               pieces > 1 && each_has_one_partner() ? pieces : 1,
               static_cast<std::uint32_t>(damage.size())};
        word |= std::size_t{petition.packed()} << kPetitionShift;
        return maximum(std::as_bytes(std::span(own)), std::as_writable_bytes(std::span(any)));
      }).wait();
  const auto [has_news, most_pieces, damage_size] = any;
  // New partners may give a rank two copies, which cannot come in pieces.
  agenda.pieces = damage_size == 0 ? most_pieces : 1;
  // So may those of a replay that this step has waited for.
  if (agenda.pieces > 1 && !failed(outcome)) {
    era_ = session_.latest_era();
    if (era_->replay != 0 && !each_has_one_partner()) agenda.pieces = 1;
  }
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

// With several pieces, a rank whose image keeps its size has room for only one in its draft.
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
Outcome CheckpointSteps::stop(Outcome saved) {
  // The program's deadline is for a save that waits for no disk. This has `disk-timeout`.
  const std::optional<Duration> deadline = std::exchange(handle_.deadline, std::nullopt);
  Outcome outcome = flush_and_end(JobEnd::stopped);
  handle_.deadline = deadline;
  if (failed(outcome)) {
    dismiss(outcome);
    if (error_of(outcome) == Error::refused) store_.disk.untold_refusal = std::move(outcome);
    return saved;
  }
  arithmetic_.reset();
  std::function<void()> tidy_up;
  session_.under_lock([&] { std::swap(store_.before_stop, tidy_up); });
  if (tidy_up) tidy_up();
  return stopped_outcome(Access::report(outcome));
}

// The end is a barrier, and so one outcome for all. The rank then leaves, even with calls open: to
// wait for those could hang, since their other members may have meant to call later.
Outcome CheckpointSteps::flush_and_end(JobEnd end) {
  if (disk_) {
    if (Outcome flushed = flush(); failed(flushed)) return flushed;
    store_.disk.finish_removal();
  }
  Outcome outcome =
      post_step(handle_, whole_, "end", [&](PendingCall& pending) {
        session_.require_no_batch("a job cannot finish");
        if (!is_world())
          throw std::invalid_argument("finish() ends the whole job: call it on the world");
        if (store_.is_declared_replayable) {
          throw std::invalid_argument(
              "a job cannot finish in a timestep that is declared replayable: save() after the "
              "last "
              "timestep, and only then write the results");
        }
        pending.ends_job = end;
        return Call();
      }).wait();
  if (!failed(outcome)) session_.leave();
  return outcome;
}

Outcome CheckpointSteps::flush() {
  if (is_world() && store_.flush_beside_leavers) return *store_.flush_beside_leavers;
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
    pending.parts_messages = true;
    return copy(pending, sizes_, {0, 1}, false);
  });
  store_.note_request(Access::shared_pending(request));
  if (sizes_ != store_.sizes && !failed(request.wait())) store_.sizes = std::move(sizes_);
  return request;
}

Request CheckpointSteps::start_save() {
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
          "checkpoint, and when the size changes, as it does with each shared result");
    }
    pending.parts_messages = true;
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
  const bool packs_afterwards = !packed_ && store_.pieces_wanted(whole, false) > 1 &&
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
  const std::string name = piece.count == 1 ? "copy" : "piece of " + std::to_string(piece.count);
  pattern_ = {.name = pattern_name(with_damage(name.c_str()).c_str(), sizes),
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

}  // namespace gridcast::checkpoint
