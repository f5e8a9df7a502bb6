// Gridcast: collectives for clusters wired as a mesh or torus. docs/api.md is the guide.
//
//   gridcast::Communicator world = gridcast::join();
//   gridcast::Outcome sum = world.allreduce(mine, total, gridcast::Op::sum);
//   if (!sum) std::cerr << sum << '\n';  // Every live rank is here, with the same failure.
//
// A fault is a value: an Outcome. So is a call that is wrong by itself, such as one with a short
// buffer. It takes its number and fails on every rank with `refused`, so that all stay in step.
#pragma once

#include <complex>
#include <concepts>
#include <iosfwd>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

#include "gridcast/reduction.hpp"
#include "gridcast/shared_buffer.hpp"
#include "gridcast/state.hpp"
#include "gridcast/types.hpp"

namespace gridcast {

namespace client {
struct Access;
struct CommHandle;
struct DropInAccess;
struct FortranAccess;
struct PendingCall;
struct OutcomeData;
}  // namespace client

// How a call ended. A collective's is the same on every live rank. A failure is logged unless the
// program looks at some copy of it: as a bool, with error() or message(), or by printing it.
class [[nodiscard]] GRIDCAST_API Outcome {
 public:
  Outcome();  // A success, of no call.
  explicit operator bool() const { return error() == Error::none; }
  Error error() const;
  // For a wrapper that only passes the error on: error(), but it does not count as a look.
  Error peek() const;
  Sequence sequence() const;
  Collective collective() const;
  // The ranks that took part, ascending. After membership_changed, those that will from now on.
  const std::vector<Rank>& members() const;
  // For membership_changed and restore_needed. A rank that was restarted is in both.
  const std::vector<Rank>& left() const;
  const std::vector<Rank>& came() const;
  // For mismatch, deadline_missed, refused, no_checkpoint and state_lost.
  const std::vector<Rank>& culprits() const;
  // For refused: what was wrong with the call of the first of culprits(). For mismatch: what
  // differed, with the values of the two most common calls. For deadline_missed: a rank for which
  // no spare is left, if any.
  const std::string& reason() const;
  // Of a call inside a batch. Its result is exact, but counts only if the batch's end succeeds.
  bool provisional() const;
  // Whether the call has confirmed a checkpoint. So has one that then stopped the job or moved
  // ranks.
  bool saved() const;
  // The schedule that carried a success, such as "fences".
  const std::string& algorithm() const;
  // Of a send, and of a receive or a probe that has found a message, even one that is too long.
  // peer() is the rank at the other end, and bytes() is the whole message's size.
  Rank peer() const;
  Tag tag() const;
  std::size_t bytes() const;
  std::uint64_t note() const;
  // "collective 812 (allreduce) failed: rank 530 at (16,18) left"
  std::string message() const;

 private:
  friend struct client::Access;
  std::shared_ptr<const client::OutcomeData> report_;
};

GRIDCAST_API std::ostream& operator<<(std::ostream& out, const Outcome& outcome);

// A call in flight. Its buffers belong to the library until wait() or test() gives an outcome of
// any kind. Destroying an open request is a mistake: it does what abandon() does, and logs it.
// It works on copies, so that an exception may destroy it and its buffers in any order: start()
// reads the input, and the output is written as the outcome is given. See Call::zero_copy.
class [[nodiscard]] GRIDCAST_API Request {
 public:
  Request(Request&&) noexcept;
  Request& operator=(Request&&) noexcept;
  ~Request();

  Outcome wait();
  [[nodiscard]] std::optional<Outcome> test();
  [[nodiscard]] std::optional<Outcome> wait_for(std::chrono::nanoseconds timeout);
  Sequence sequence() const;
  // Takes the buffers back without waiting for other ranks, as after Ctrl-C. One rank cannot cancel
  // a collective, so if it is still open this ends the node's incarnation: all the calls of all the
  // node's ranks give `evicted`. If it has finished, this only writes its output.
  // The same goes for a send or a receive, unless cancel() can end it.
  void abandon();
  // Ends a receive or a probe that no message has matched, whose outcome is then `refused`. For any
  // other request it returns false and does nothing.
  bool cancel();

 private:
  friend struct client::Access;
  friend struct client::FortranAccess;
  Request();
  bool is_of_ended_life();
  std::shared_ptr<client::PendingCall> pending_;
};

class Communicator;

// A batch that is open on this rank. Prefer Communicator::batch(), which cannot leave one open.
class [[nodiscard]] GRIDCAST_API Batch {
 public:
  Batch(Batch&&) noexcept;
  // If it is still open, this abandons it and waits for nobody.
  ~Batch();

  // Until its end, calls on `other` are part of this batch, whichever thread makes them. Throws
  // std::invalid_argument if another open batch has that communicator.
  void claim(const Communicator& other);

  // These two give the batch's one outcome, and throw std::invalid_argument if it has ended.
  Outcome end();
  // Fails it on all ranks: with `refused`, unless it fails for another reason first.
  Outcome abandon();

 private:
  // For the failure of a call that was made while this was open, on any communicator.
  friend struct client::FortranAccess;
  bool is_failed_by(const Outcome& failure) const;  // That call is one of this batch's.
  bool can_pass_on(const Outcome& failure) const;   // To all of this batch's ranks.
  Outcome abandon_for(const Outcome& failure);
  void drop_for(const Outcome& failure);  // Likewise, but as the destructor does.

  friend class Communicator;
  explicit Batch(std::shared_ptr<client::CommHandle> handle);
  std::shared_ptr<client::CommHandle> handle_;
};

// Any collective, spelled out. Communicator's typed methods fill one in.
//
// A rank's block in a whole vector follows those of all lower ranks, absent ones included.
// `input` and `output` may overlap in any way, at the cost of one copy of the smaller.
//
//   collective      input                     output
//   broadcast       the vector (root)         the vector (the root only if it is a shared result)
//   scatter         all blocks (root)         this rank's block
//   gather          this rank's block         all blocks (root)
//   allgather       this rank's block         all blocks
//   reduce          the vector                the vector (root)
//   allreduce       the vector                the vector
//   reduce_scatter  all blocks                this rank's block
//   halo            four sides, by Direction  four sides: what came from each Direction
//   exchange        the pattern's sends       its receives
//   alltoall(v)     a block for each rank     a block from each rank
//
// The tag changes with the members, so that a program built with other headers stops loudly.
struct [[gnu::abi_tag("v3")]] Call {
  Collective collective = Collective::barrier;
  std::span<const std::byte> input;
  std::span<std::byte> output;
  Type type = Type::byte;
  std::size_t element_size = 0;  // Only for Type::byte, where 0 means 1.
  Op op = Op::sum;
  Combine combine;  // For Op::custom. reduction.hpp says which ones a request takes.
  Rank root = 0;
  std::span<const std::size_t> counts;  // Elements in each rank's block, on all ranks. Empty: even.
  // For a wrapper with checks of its own. If this is set, the call is `refused` for this reason,
  // and `collective` may be `split` too. Leave out the buffers unless both are real memory.
  std::string refusal = {};
  // Anything else that all ranks' calls must agree on, or the call fails with `mismatch`. If it is
  // empty, the type of `combine` stands in for it, so two different lambdas do not match.
  std::string signature = {};
  // A request, or a blocking call in a program with several threads, then uses the buffers where
  // they lie, which saves memory and time. However the program ends, they must then outlive the
  // call, or others may get wrong results.
  // It is off for that risk. A request's sum of 16 MiB over loopback TCP took 20.4 ms with it and
  // 26.8 without, and at 64 KiB it gained about 1% at most. Turn it on for long calls whose buffers
  // are never freed, or where memory is short. See journal/decisions/endings.md.
  bool zero_copy = false;
  // The rest, like `counts`, are read only during run() or start(). These three are a Pattern's.
  std::string_view pattern_name = {};
  std::span<const PeerCount> sends = {};
  std::span<const PeerCount> receives = {};
  std::span<const std::size_t> receive_counts = {};  // For alltoallv, whose `counts` are sent.

  // A collective that reduces nothing ignores `op` and `combine`.
  bool runs_combine() const {
    return op == Op::custom && combine &&
           (collective == Collective::reduce || collective == Collective::allreduce ||
            collective == Collective::reduce_scatter);
  }
};

// A send, spelled out. docs/messages.md is the guide.
struct SendCall {
  std::span<const std::byte> data;
  Rank to = 0;
  Tag tag = 0;
  std::uint64_t note = 0;        // It goes along, and has no part in matching.
  bool waits_for_match = false;  // However short it is, it ends only once a receive has taken it.
  bool zero_copy = false;        // These two are as in a Call.
  std::string refusal = {};
};

// A receive, spelled out. A message may be shorter than `room`.
struct ReceiveCall {
  std::span<std::byte> room;
  Rank from = any_rank;
  Tags tags = any_tag;
  bool only_probes = false;  // It ignores `room`, and leaves the message for a later receive.
  bool zero_copy = false;    // These two are as in a Call.
  std::string refusal = {};
  bool keeps_room = false;  // No failure zeroes `room`. It takes a copy, unless that is declined.
};

template <class T>
constexpr Type type_of() {
  using Plain = std::remove_cv_t<T>;
  static_assert(std::is_trivially_copyable_v<Plain>, "elements travel as their bytes");
  if constexpr (std::is_same_v<Plain, double>) return Type::f64;
  if constexpr (std::is_same_v<Plain, float>) return Type::f32;
  if constexpr (std::is_same_v<Plain, std::complex<double>>) return Type::c128;
  if constexpr (std::is_same_v<Plain, std::complex<float>>) return Type::c64;
  if constexpr (std::is_integral_v<Plain> && sizeof(Plain) == 4) {
    return std::is_signed_v<Plain> ? Type::i32 : Type::u32;
  }
  if constexpr (std::is_integral_v<Plain> && sizeof(Plain) == 8) {
    return std::is_signed_v<Plain> ? Type::i64 : Type::u64;
  }
  return Type::byte;
}

// A span, a vector, an array or the like. A temporary vector is none, since a request outlasts it.
template <class Range>
concept Buffer = std::ranges::contiguous_range<Range> && std::ranges::sized_range<Range> &&
    std::ranges::borrowed_range<Range>;

// What a reduction takes: one of Op, or custom<T>() for the buffer's elements.
template <class Range>
using ReductionFor = Reduction<std::ranges::range_value_t<Range>>;

struct Grid {
  int rows = 1;
  int columns = 1;
  bool wrap = true;
  int ranks_per_node = 1;
};

struct Position {
  int row = 0;
  int column = 0;
};

// What a rank says of the timestep that it begins. See Communicator::begin_timestep().
enum class Timestep : std::uint8_t { ordinary, replayable };
inline constexpr Timestep replayable = Timestep::replayable;

struct Split;
using Counts = std::span<const std::size_t>;

// A group of ranks that make the same collectives in the same order. Copies are one communicator.
// Different communicators may be used from different threads.
class GRIDCAST_API Communicator {
 public:
  Rank rank() const;
  int size() const;                   // Absent ranks included.
  std::vector<Rank> members() const;  // As of the last outcome returned, or of admission.
  const std::string& name() const;    // "world", "world/rows", ...
  Grid grid() const;
  Position position(Rank rank) const;
  Rank world_rank(Rank rank) const;

  // Zeros, which this rank's node reads and writes in place: no call on them makes a copy, not even
  // a request. Any part may be a buffer of any call. It is no collective. Throws std::bad_alloc.
  template <class T>
  SharedBuffer<T> allocate(std::size_t count) {
    type_of<T>();
    return {allocate_bytes(count, sizeof(T)), count};
  }
  // One read-only result for all the ranks of a node that ask for this name and size, by any
  // communicator. All of it is the output of a broadcast, an allreduce or an allgather in which
  // every rank names it, on a communicator of whole nodes. A rank finds it changed only by such a
  // call of its own, and zero at first and after a failure. It is no collective. Throws likewise.
  template <class T>
  SharedResult<T> shared_result(std::string_view name, std::size_t count) {
    type_of<T>();
    return {open_result(name, count, sizeof(T)), count};
  }

  Outcome broadcast(Buffer auto&& data, Rank root) {
    return run(typed(Collective::broadcast, data, data, root));
  }
  // Every rank gets the root's `data` in `result`, the root too. Elsewhere `data` may be empty.
  template <class T>
  Outcome broadcast(Buffer auto&& data, const SharedResult<T>& result, Rank root) {
    return run(typed(Collective::broadcast, data, result, root));
  }
  Outcome scatter(Buffer auto&& blocks, Buffer auto&& mine, Rank root, Counts counts = {}) {
    return run(typed(Collective::scatter, blocks, mine, root, counts));
  }
  Outcome gather(Buffer auto&& mine, Buffer auto&& blocks, Rank root, Counts counts = {}) {
    return run(typed(Collective::gather, mine, blocks, root, counts));
  }
  Outcome allgather(Buffer auto&& mine, Buffer auto&& blocks, Counts counts = {}) {
    return run(typed(Collective::allgather, mine, blocks, 0, counts));
  }
  Outcome reduce(Buffer auto&& mine, Buffer auto&& total, const ReductionFor<decltype(total)>& op,
                 Rank root) {
    return run(typed(Collective::reduce, mine, total, root, {}, op));
  }
  Outcome allreduce(Buffer auto&& mine, Buffer auto&& total,
                    const ReductionFor<decltype(total)>& op) {
    return run(typed(Collective::allreduce, mine, total, 0, {}, op));
  }
  Outcome reduce_scatter(Buffer auto&& blocks, Buffer auto&& mine,
                         const ReductionFor<decltype(mine)>& op, Counts counts = {}) {
    return run(typed(Collective::reduce_scatter, blocks, mine, 0, counts, op));
  }
  // Each rank trades a side with the rank in the same place on each neighbouring node. A side with
  // no live member behind it is left untouched. The communicator must hold whole nodes. A torus
  // wraps however thin it is: with one row, a rank is its own neighbour to the north and south.
  Outcome halo(Buffer auto&& to_sides, Buffer auto&& from_sides) {
    return run(typed(Collective::halo, to_sides, from_sides));
  }
  // Each rank trades with peers of its own choice. A message to an absent rank is dropped, and one
  // from an absent rank is left untouched. Peers that disagree on a count get `mismatch` for all.
  Outcome exchange(const Pattern& pattern, Buffer auto&& to_peers, Buffer auto&& from_peers) {
    return run(typed(pattern, to_peers, from_peers));
  }
  // Block r of the input goes to rank r, and block r of the output comes from it.
  Outcome alltoall(Buffer auto&& to_all, Buffer auto&& from_all) {
    return run(typed(Collective::alltoall, to_all, from_all));
  }
  Outcome alltoallv(Buffer auto&& to_all, Counts send_counts, Buffer auto&& from_all,
                    Counts receive_counts) {
    Call call = typed(Collective::alltoallv, to_all, from_all, 0, send_counts);
    call.receive_counts = receive_counts;
    return run(call);
  }
  Outcome barrier() { return run(Call{}); }

  // A message between two ranks, which takes no number: see docs/messages.md. It arrives once,
  // whole, and in the order sent. A send's success means only that its buffer is free, and it may
  // wait for the receive. A message that is longer than `room` is dropped, and its receive refused.
  //
  // After a change of members, these fail until this rank has had the outcome of a collective that
  // failed for it, or has restored. Earlier messages are dropped. A wait for a rank that has left
  // or is absent gives `mismatch`. No deadline applies.
  Outcome send(Buffer auto&& data, Rank to, Tag tag = 0) { return send({bytes_in(data), to, tag}); }
  Outcome receive(Buffer auto&& room, Rank from, Tags tags = 0) {
    return receive({room_in(room), from, tags});
  }
  Request start_send(Buffer auto&& data, Rank to, Tag tag = 0) {
    return start_send({bytes_in(data), to, tag});
  }
  Request start_receive(Buffer auto&& room, Rank from, Tags tags = 0) {
    return start_receive({room_in(room), from, tags});
  }
  // Tells of the message that such a receive would take. The second gives nothing if none has come.
  Outcome probe(Rank from, Tags tags = 0) { return receive({{}, from, tags, true}); }
  [[nodiscard]] std::optional<Outcome> try_probe(Rank from, Tags tags = 0);
  Outcome send(const SendCall& call);
  Outcome receive(const ReceiveCall& call);
  Request start_send(const SendCall& call);
  Request start_receive(const ReceiveCall& call);

  // Makes all the calls that `body` makes one collective, with one number and one outcome. Each
  // returns as soon as this rank holds its result, which is provisional. After a failure the rest
  // fail at once, so never repeat one inside: redo the batch from its starting state. An exception
  // abandons it. A split, a save, a restore or a message inside is refused, and so is a call on a
  // communicator that has other ranks. See docs/batches.md.
  Outcome batch(std::invocable auto&& body) { return batch({}, body); }
  // Likewise, with other threads' calls on the `claimed` communicators.
  Outcome batch(const std::vector<Communicator>& claimed, std::invocable auto&& body) {
    static_assert(std::is_void_v<decltype(body())>, "a batch's only result is its outcome");
    Batch open = begin_batch();
    for (const Communicator& other : claimed) open.claim(other);
    body();
    return open.end();
  }
  // Throws std::invalid_argument if this communicator has one open already.
  Batch begin_batch();

  // Any collective, blocking or not. `typed` spells a Call as the methods above do.
  Outcome run(const Call& call);
  Request start(const Call& call);
  static Call typed(Collective collective, Buffer auto&& input, Buffer auto&& output, Rank root = 0,
                    Counts counts = {}, const ReductionFor<decltype(output)>& op = Op::sum) {
    const auto room = as_output(output, &output);
    using T = typename decltype(room)::element_type;
    static_assert(std::is_same_v<std::ranges::range_value_t<decltype(input)>, T>,
                  "one element type, and a real output");
    Call call{collective,
              std::as_bytes(std::span(input)),
              std::as_writable_bytes(room),
              type_of<T>(),
              sizeof(T),
              op.op,
              {},
              root,
              counts};
    op.copy_to(call);
    return call;
  }
  static Call typed(const Pattern& pattern, Buffer auto&& input, Buffer auto&& output) {
    Call call = typed(Collective::exchange, input, output);
    call.pattern_name = pattern.name;
    call.sends = pattern.sends;
    call.receives = pattern.receives;
    return call;
  }

  // These are collectives too. `name` is the same on all ranks, and finds the result again after a
  // restart. Ranks of one colour are numbered by key, then by rank. A negative colour joins none.
  // Rows and columns keep places for absent ranks.
  Split split(std::string_view name, int colour, int key = 0);
  Split split_rows(std::string_view name = "rows");
  Split split_columns(std::string_view name = "columns");
  Split duplicate(std::string_view name);
  // A communicator of these ranks, in this order, which only they call for. It takes no number
  // here, and is the new communicator's call 0. They all give the same name and ranks, or they wait
  // for each other until this communicator's deadline. With none, that is a `mismatch`, unless
  // other threads might yet make the missing calls. To use that name for those ranks again is
  // `refused` until the next restore, or fails as it did before. It fails with `membership_changed`
  // if one of them is absent, or has left or come since a caller's last outcome here. Throws
  // std::invalid_argument for ranks that lack the caller, and on the world itself: only a split
  // tells all nodes to expect other communicators, so use a duplicate.
  Split subgroup(std::string_view name, std::span<const Rank> ranks);

  // Collectives of the world, in a job with the setting `checkpoints`: see docs/checkpoints.md.
  //
  // Makes every rank's state the job's checkpoint. Ranks' states may differ in any way, and from
  // one save to the next. After a failure the last checkpoint stands. But a save that moves ranks
  // is confirmed, and then gives `restore_needed` with those in left(): see docs/spares.md. One at
  // which the job stops is on disk, and gives `stopped`, as every later call does.
  Outcome save(const RankState& state);
  // For the start of each timestep. It is a save() if one is due, and saved() tells. The library
  // times those alike on all ranks, and makes one at once for a stop or a move. It is `refused`
  // while a request or a batch is open, whether or not a save is due.
  //
  // `replayable` declares that what this rank now does depends only on `state`, on what its calls
  // return and on files that do not change, and that it writes no file that another rank uses. That
  // holds until the next begin_timestep(), save or restore, and finish() is `refused` meanwhile.
  // A spare can then replay a dead rank alone, while the others wait: see docs/checkpoints.md.
  Outcome begin_timestep(const RankState& state, Timestep declared = Timestep::ordinary);
  // For a benchmark, between its calls on the world: the timing of saves leaves this time out.
  void discount_time(std::chrono::nanoseconds time);
  // A save() whose state is read before this returns, and may then change. It is `refused`
  // unless there is a checkpoint already, in which this rank's state had the same size.
  Request start_save(const RankState& state);
  // Writes the newest checkpoint into `state`, which must have the parts that were saved, and ends
  // `restore_needed`. It waits until every rank has a holder, and outlasts further deaths. A
  // failure leaves the state as it was. On a rank that holds a checkpoint and has not been given
  // `restore_needed`, it is an ordinary call, which a death fails with `restore_needed`.
  Outcome restore(const RankState& state);
  // After restore() has given `no_checkpoint` or `state_lost`: ends `restore_needed` with a state
  // that all ranks have made afresh, and saves that.
  Outcome start_over(const RankState& state);
  // In a job with checkpoints on disk, returns once the newest is confirmed there. A save does not
  // wait for that. With checkpoints in memory, this only waits for all ranks.
  Outcome flush();
  // The last collective, for when this rank's results are written and closed. It flushes standard
  // output and any checkpoint, and leaves the job. A death before its commit fails it like any
  // call. One after it changes nothing, not even the launcher's exit code. Later calls give
  // `evicted`.
  Outcome finish();
  // Whether the job has stopped at a checkpoint. Any thread may ask, on any communicator.
  bool stopped() const;
  // The save at which the job stops calls this, just before it gives `stopped`.
  void before_stop(std::function<void()> tidy_up);
  // Runs a program to its end through any deaths. It restores `state()`, or on a first start calls
  // `begin()`, which makes no collective, and saves what that made. Then it calls `work()`, which
  // goes on from the state, writes the results and returns its first failure, and then finish().
  // After `restore_needed` it does all that again. It returns any other failure, such as
  // `state_lost`, `stopped` or `moved`.
  Outcome survive(const std::function<RankState()>& state, const std::function<void()>& begin,
                  const std::function<Outcome()>& work) {
    for (;;) {
      Outcome outcome = restore(state());
      if (outcome.error() == Error::no_checkpoint) {
        begin();
        outcome = start_over(state());
      }
      if (outcome) outcome = work();
      if (outcome) outcome = finish();
      if (outcome.error() != Error::restore_needed) return outcome;
    }
  }

  // Later calls from this rank propose `deadline_missed` if still open after this long.
  void set_deadline(std::optional<std::chrono::nanoseconds> deadline);
  // Makes all later calls from this rank Call::zero_copy, at that risk. Like a deadline, it does
  // not pass to communicators that are split from this one, or that rejoin() gives.
  void set_zero_copy(bool zero_copy);

  // Ends the node's incarnation, as Request::abandon() does, whether or not a call is open. Any
  // thread may call it, so it is the way out of another thread's blocking call or split.
  void abandon();
  // After `evicted` or `isolated`: returns the world, once every rank of this node has asked and a
  // map has admitted it. Older Communicators go on failing. Several threads may each call this, and
  // all get the same world. Throws JoinError like join(), and always in a job with spares.
  Communicator rejoin();
  // Whether this rank came into a job that was already running.
  bool rejoined() const;
  // This rank's communicator from the latest split of that name, and never an older one's. `name`
  // is a path below this communicator, such as "rows" or "rows/halo", and a subgroup counts as a
  // split. It gives nothing if that split left this rank out, was not of this communicator or its
  // descendants, or was closed before this rank opened it. Nor does it after this rank's leave().
  //
  // Destroying a communicator changes no name. But a rank that goes on to a call or a wait without
  // it has given it up: the others' calls on it fail with `mismatch`, and only the rank's next
  // incarnation can reopen it. That rank's next successful split closes it.
  //
  // With checkpoints, only a save closes what was given up or left, and a restore gives it back.
  // But a restore closes every name whose teams have changed since its checkpoint. Calls on those
  // communicators are `refused`. So after each restore, reopen() a name, or else make it again.
  std::optional<Communicator> reopen(std::string_view name);
  // Closes this communicator now, for all its members, and waits for none. Calls on it then throw
  // std::invalid_argument on this rank. Its descendants stay open.
  //
  // On the world, the rank leaves the job instead, and waits for the others to leave too. Later
  // calls give `evicted`. That throws std::invalid_argument while a call is open, and both do
  // inside a batch.
  void leave();
  // Where this communicator stands: the number of this rank's next call, and how many collectives
  // have succeeded. A program that repeats failed calls catches up by skipping successes() calls.
  Sequence next_sequence() const;
  std::uint64_t successes() const;

  Statistics statistics() const;

 private:
  friend struct client::Access;
  friend struct client::DropInAccess;  // It explains the next five.
  Split duplicate_aside(std::string_view name);
  Request start_out_of_turn(const Call& call);
  Split subgroup(std::string_view name, std::span<const Rank> ranks, Outcome (*wait)(Request&));
  void post_bulletin(std::string_view text);
  std::vector<std::string> bulletins() const;
  friend struct client::FortranAccess;  // It explains the next two.
  Request start_with(const Call& call, bool may_be_packed);
  Outcome run_with(const Call& call, bool may_be_packed);

  std::shared_ptr<void> allocate_bytes(std::size_t count, std::size_t element);
  std::shared_ptr<void> open_result(std::string_view name, std::size_t count, std::size_t element);

  // The second argument only chooses between these two.
  static auto as_output(auto& output, const void* /*any*/) { return std::span(output); }
  template <class T>
  static std::span<T> as_output(auto& output, const SharedResult<T>* /*result*/) {
    return {const_cast<T*>(output.data()), output.size()};
  }
  static std::span<const std::byte> bytes_in(Buffer auto&& data) {
    type_of<std::ranges::range_value_t<decltype(data)>>();  // It checks the elements.
    return std::as_bytes(std::span(data));
  }
  static std::span<std::byte> room_in(Buffer auto&& room) {
    type_of<std::ranges::range_value_t<decltype(room)>>();
    return std::as_writable_bytes(std::span(room));
  }

  Communicator() = default;
  std::shared_ptr<client::CommHandle> handle_;
};

struct [[nodiscard]] Split {
  Outcome outcome;
  std::optional<Communicator> communicator;
};

struct GRIDCAST_API JoinError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct JoinOptions {
  // By the names in docs/settings.md. These outrank GRIDCAST_* variables and the settings file.
  std::map<std::string, std::string> settings;
  // For a job with another launcher's channel: gives every rank's string, in rank order. Gridcast
  // then needs no addresses and no key file.
  std::function<std::vector<std::string>(const std::string& mine)> exchange;
  // Settings that hold only if they are given nowhere else.
  std::map<std::string, std::string> defaults = {};
  // If the job ends while this process is a spare, join() calls this, and then exit(0). It may
  // throw.
  std::function<void()> if_not_needed = {};
};

// What a wrapper needs to know of the settings in order to decide whether to join at all.
struct Preview {
  Grid grid;
  bool emulated = true;
  double bytes_per_second = 0;
  // By node, if `placement` is given outright.
  std::vector<std::uint64_t> placement;
  // The same for processes that share a kernel and a network namespace, whatever their host names.
  std::uint64_t this_machine = 0;
  std::optional<std::size_t> threshold;
  bool summary = false;
  int ports = 1;
  std::size_t spares = 0;
};

// Reads the settings as join() would, and does nothing else. Throws JoinError.
GRIDCAST_API Preview preview(const JoinOptions& options = {});

// Joins the job that the environment describes, and returns once a map holds this node. The rank
// leaves by the world's leave(), at exit(0) with no call open, or a second after its last
// Communicator and Request are destroyed. A failing exit, or an exception that unwinds past the
// last of them, is a death. With an exchange, it leaves only by leave() or by destroying them, and
// at once. Throws JoinError.
GRIDCAST_API Communicator join(const JoinOptions& options = {});

// join() in two steps, for a wrapper whose program may never make a call. A rank on standby knows
// its neighbours and listens for them, but has no node, and so takes no CPU time and sends nothing.
// Once any rank of the job is woken, all are.
class GRIDCAST_API Standby {
 public:
  // All ranks do this at once. It makes all of join()'s exchanges. Throws JoinError.
  explicit Standby(const JoinOptions& options);
  ~Standby();

  // Sleeps until some rank is woken, and then joins. Every rank must have a thread waiting here.
  // Gives nothing if cancel() comes first. Throws JoinError.
  std::optional<Communicator> join_when_woken();
  // Any thread may call these.
  void wake();
  void cancel();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Ends the whole job, whose launchers exit with `code`, or with 1 if that is 0. It flushes standard
// output, and runs no destructor. Without `gridcast run`, only this rank dies.
[[noreturn]] GRIDCAST_API void abort(int code = 1);

}  // namespace gridcast
