// Saving and restoring. Each rank keeps its own image and its partner keeps a copy, as in the
// double checkpoints of Charm++. The messages are ordinary collectives of the world:
//
//   save     sizes   allgather  how large each rank's image is. A request does without it.
//            copy    exchange   each image goes to its partner. Its success confirms the
//            checkpoint.
//
//   restore  survey  allreduce  who still holds what
//            fetch   exchange   copies go to the ranks that have lost their own, if any have
//            remake  exchange   images go to the present partners that lack them. Its success is
//                               the restore's, and only then are the program's buffers written.
//
// Invariants, which tests/model/checkpoints.pml checks:
//
// 1. A step writes only to the draft, which replaces what is confirmed once the step has succeeded.
// 2. A step has one outcome on all live ranks, and a rank that was left out forgets all. So any
//    image that is held is of the newest confirmed checkpoint, and needs no version.
// 3. Which step comes next follows from agreed outcomes alone. Whatever goes wrong on one rank,
// such
//    as a want of memory, refuses a step for all.
//
// engine/era.hpp says how other calls are held back until a restore has succeeded.
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "client/post.hpp"
#include "client/state_image.hpp"

namespace gridcast {
namespace client {
namespace {

// The survey's result is each field's maximum over all ranks.
struct Holding {
  std::uint64_t size = 0;  // Of this rank's image, or 0 if nobody has it.
  std::uint64_t has_own = 0;
  std::uint64_t copy_on = 0;  // 1 + the rank that has its copy.

  Rank keeper() const { return static_cast<Rank>(copy_on) - 1; }
};

bool failed(const Outcome& outcome) { return outcome.peek() != Error::none; }

// Only a pattern with a name is planned at full speed, and a name stands for one set of messages.
// Nodes forget names when an era ends, and within one, a step's messages follow from `agreed`.
template <class T>
std::string pattern_name(const char* step, const std::vector<T>& agreed) {
  const std::span bytes = std::as_bytes(std::span(agreed));
  return fmt::format("gridcast {} {}", step, XXH3_64bits(bytes.data(), bytes.size()));
}

// One save or restore, on one rank.
class Steps {
 public:
  Steps(CommHandle& handle, const RankState& state, Collective whole)
      : handle_(handle),
        session_(*handle.session),
        store_(session_.checkpoints()),
        state_(state),
        whole_(whole),
        self_(handle.identity().rank),
        ranks_(handle.identity().size) {
    if (is_world() && !session_.out_of_reach()) store_.catch_up(handle.identity().incarnation);
  }

  Outcome save();
  Request start_save();
  Outcome restore();

 private:
  template <class Spell>
  Request step(const char* name, Spell spell);
  bool is_world() const { return handle_.identity().id == engine::CommunicatorId::world; }
  void check_call();
  const StateImage& image();
  Call exchange(std::span<const std::byte> input, std::span<std::byte> output) const;
  std::vector<PeerCount> copies_to_keep(const std::vector<std::size_t>& sizes);
  const std::vector<Rank>& partners() { return store_.partners(*era_, handle_.identity().homes); }

  Call copy(PendingCall& pending, const std::vector<std::size_t>& sizes);
  Outcome survey();
  Outcome fetch();
  Outcome remake();
  Outcome no_checkpoint(const OutcomeData& survey) const noexcept;

  CommHandle& handle_;
  Session& session_;
  CheckpointStore& store_;
  const RankState& state_;
  const Collective whole_;
  const Rank self_;
  const int ranks_;

  std::shared_ptr<const engine::NewEra> era_;
  std::optional<StateImage> image_;
  Pattern pattern_;
  std::vector<std::size_t> sizes_;
  std::vector<Holding> holdings_;
};

// Issues the Call that `spell(pending)` returns. If that throws, the step is refused on all ranks.
// Its buffers are the library's own, so the node uses them where they lie.
template <class Spell>
Request Steps::step(const char* name, Spell spell) {
  return post(handle_, {}, [&](PendingCall& pending) {
    pending.part_of = whole_;
    check_call();
    pattern_ = {};
    Call call = spell(pending);
    call.signature = fmt::format("gridcast {} {}", gridcast::name(whole_), name);
    CheckedCall checked = check(call, handle_.identity());
    pending.buffers = CallBuffers(checked.input, checked.output);
    checked.issue.input = address_of(checked.input.data());
    checked.issue.output = address_of(checked.output.data());
    return std::move(checked.issue);
  });
}

void Steps::check_call() {
  if (!is_world())
    throw std::invalid_argument("a checkpoint is of the whole job: call this on the world");
  // It may be newer than the era that the step bears, but then the step fails.
  era_ = session_.latest_era();
  if (!era_)
    throw std::invalid_argument("this job keeps no checkpoints: run it with --checkpoints memory");
}

const StateImage& Steps::image() {
  if (image_) return *image_;
  for (const RankState::Part& part : state_.parts) session_.require_unheld(part.bytes);
  return image_.emplace(state_);
}

Call Steps::exchange(std::span<const std::byte> input, std::span<std::byte> output) const {
  return Communicator::typed(pattern_, input, output);
}

std::vector<PeerCount> Steps::copies_to_keep(const std::vector<std::size_t>& sizes) {
  std::vector<PeerCount> copies;
  for (Rank rank = 0; rank < ranks_; ++rank) {
    if (partners()[rank] == self_) copies.push_back({rank, sizes[rank]});
  }
  return copies;
}

Outcome Steps::save() {
  std::size_t own_size = 0;
  Outcome outcome =
      step("sizes", [&](PendingCall& /*pending*/) {
        own_size = image().size();
        sizes_.resize(ranks_);
        return Communicator::typed(Collective::allgather, std::span(&own_size, 1), sizes_);
      }).wait();
  if (failed(outcome)) return outcome;
  outcome = step("copy", [&](PendingCall& pending) { return copy(pending, sizes_); }).wait();
  if (!failed(outcome)) store_.sizes = std::move(sizes_);
  return outcome;
}

// A request is one collective, so each partner must know already how much will come.
Request Steps::start_save() {
  Request request = step("request", [&](PendingCall& pending) {
    if (store_.sizes.empty() || store_.sizes[self_] != image().size()) {
      throw std::invalid_argument(
          "start_save() needs a state of the last checkpoint's size: use save() for the first "
          "checkpoint, and when the size changes");
    }
    return copy(pending, store_.sizes);
  });
  if (is_world()) store_.note_request(Access::shared_pending(request));
  return request;
}

Call Steps::copy(PendingCall& pending, const std::vector<std::size_t>& sizes) {
  CheckpointShare& draft = store_.draft;
  draft.own.make_room_for({{self_, sizes[self_]}});
  draft.copies.make_room_for(copies_to_keep(sizes));
  image().pack(draft.own.bytes());
  pattern_ = {.name = pattern_name("copy", sizes),
              .sends = {{partners()[self_], sizes[self_]}},
              .receives = draft.copies.list()};
  store_.confirm_by(pending);
  return exchange(draft.own.bytes(), draft.copies.bytes());
}

Outcome Steps::restore() {
  Outcome outcome = survey();
  const auto lacks_own = [](const Holding& holding) { return holding.has_own == 0; };
  if (!failed(outcome) && std::ranges::any_of(holdings_, lacks_own)) outcome = fetch();
  return failed(outcome) ? outcome : remake();
}

Outcome Steps::survey() {
  std::vector<Holding> held;
  Request request = step("survey", [&](PendingCall& /*pending*/) {
    image();
    held.resize(ranks_);
    holdings_.resize(ranks_);
    for (const auto& [rank, size] : store_.confirmed.copies.list())
      held[rank] = {.size = size, .copy_on = static_cast<std::uint64_t>(self_) + 1};
    for (const auto& [rank, size] : store_.confirmed.own.list()) {
      held[rank].size = size;
      held[rank].has_own = 1;
    }
    return Call{.collective = Collective::allreduce,
                .input = std::as_bytes(std::span(held)),
                .output = std::as_writable_bytes(std::span(holdings_)),
                .type = Type::u64,
                .op = Op::max};
  });
  Outcome outcome = request.wait();
  if (failed(outcome) || std::ranges::count(holdings_, 0U, &Holding::size) == 0) return outcome;
  return no_checkpoint(Access::pending(request).report);
}

// The others have this outcome too, so with no memory for it the rank dies.
Outcome Steps::no_checkpoint(const OutcomeData& survey) const noexcept {
  const auto report = std::make_shared<OutcomeData>(survey);
  report->error = Error::no_checkpoint;
  report->algorithm.clear();
  for (Rank rank = 0; rank < ranks_; ++rank) {
    if (holdings_[rank].size == 0) report->culprits.push_back(rank);
  }
  return Access::outcome(report);
}

// A rank's copies lie end to end, so one that has several sends them all or none.
Outcome Steps::fetch() {
  const Holding& own = holdings_[self_];
  const auto spell = [&](PendingCall& /*pending*/) {
    std::vector<bool> sends(ranks_);
    for (const Holding& holding : holdings_) {
      if (holding.has_own == 0) sends[holding.keeper()] = true;
    }
    std::span<std::byte> input;
    std::span<std::byte> output;
    if (sends[self_]) {
      pattern_.sends = store_.confirmed.copies.list();
      input = store_.confirmed.copies.bytes();
    }
    if (own.copy_on != 0 && sends[own.keeper()]) {
      store_.draft.own.make_room_for({{self_, own.size}});
      pattern_.receives = {{own.keeper(), own.size}};
      output = store_.draft.own.bytes();
    }
    pattern_.name = pattern_name("fetch", holdings_);
    return exchange(input, output);
  };
  Outcome outcome = step("fetch", spell).wait();
  if (!failed(outcome) && own.has_own == 0) std::swap(store_.confirmed.own, store_.draft.own);
  return outcome;
}

// Likewise, a rank whose copies are not just those that it should keep gets them all again.
Outcome Steps::remake() {
  const std::span<const std::byte> own = store_.confirmed.own.bytes();
  std::vector<bool> receives;
  Request request = step("remake", [&](PendingCall& /*pending*/) {
    image().require_fit(own);
    receives.resize(ranks_);
    for (Rank rank = 0; rank < ranks_; ++rank) {
      const Holding& holding = holdings_[rank];
      sizes_.push_back(holding.size);
      if (holding.keeper() == partners()[rank]) continue;
      receives[partners()[rank]] = true;
      if (holding.copy_on != 0) receives[holding.keeper()] = true;
    }
    if (receives[partners()[self_]]) pattern_.sends = {{partners()[self_], own.size()}};
    std::span<std::byte> output;
    if (receives[self_]) {
      pattern_.receives = copies_to_keep(sizes_);
      store_.draft.copies.make_room_for(pattern_.receives);
      output = store_.draft.copies.bytes();
    }
    pattern_.name = pattern_name("remake", holdings_);
    return exchange(own.first(pattern_.sends.empty() ? 0 : own.size()), output);
  });
  Outcome outcome = request.wait();
  if (failed(outcome)) return outcome;
  if (receives[self_]) std::swap(store_.confirmed.copies, store_.draft.copies);
  store_.sizes = std::move(sizes_);
  if (session_.finish_restore(*handle_.status,
                              [this] { image().unpack(store_.confirmed.own.bytes()); }))
    return outcome;
  return Access::outcome(evicted_outcome(Access::pending(request).report));
}

}  // namespace
}  // namespace client

Outcome Communicator::save(const RankState& state) {
  return client::Steps(*handle_, state, Collective::save).save();
}

Request Communicator::start_save(const RankState& state) {
  return client::Steps(*handle_, state, Collective::save).start_save();
}

// A rank that comes late never sees the tries that further deaths have spoilt. So all ranks have
// one outcome only if none returns those.
Outcome Communicator::restore(const RankState& state) {
  for (;;) {
    const bool may_succeed = handle_->session->begin_restore(handle_->identity());
    Outcome outcome = client::Steps(*handle_, state, Collective::restore).restore();
    if (outcome.peek() != Error::restore_needed || !may_succeed) return outcome;
    outcome.error();  // Or it would be logged as one that the program overlooked.
  }
}

// It stays in the era of the restore that failed. After a further death it must fail in turn, since
// the newcomer begins with restore().
Outcome Communicator::start_over(const RankState& state) {
  Outcome outcome = client::Steps(*handle_, state, Collective::restore).save();
  if (outcome.peek() == Error::none) handle_->session->finish_restore(*handle_->status, [] {});
  return outcome;
}

}  // namespace gridcast
