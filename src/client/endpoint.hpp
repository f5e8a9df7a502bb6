// A rank's line to its node. Each driver provides one, and the public API is built on it.
#pragma once

#include <memory>

#include "client/checkpoint_layer.hpp"
#include "client/job_end.hpp"
#include "client/library_buffers.hpp"
#include "client/unchecked_failure.hpp"
#include "client/zero.hpp"
#include "engine/commands.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::client {

class LocalMail;

// Memory that is touched for the first time is slow, so a rank hands this from call to call.
struct ScratchBuffer {
  std::shared_ptr<std::byte[]> bytes;
  std::size_t size = 0;
  bool is_shared = false;  // See Endpoint::share().
};

// All of a rank's memory that a call reads and writes.
struct Loan {
  std::span<const std::byte> input;
  std::span<std::byte> output;
  std::shared_ptr<std::byte[]> shared;  // Set if both lie in what Endpoint::share() gave.
  std::array<std::shared_ptr<LibraryBuffer>, 2> owners = {};  // Of each, if it is the library's.
};

inline constexpr std::size_t kLongestMeeting = 128 << 10;  // A full node has room for less.

// With `only`, the call is one that is too long for a single meeting. Its buffers are then in use
// through several, and if one fails, part of the output has been written.
enum class Pieces : bool { no, only };

// A short call among exactly the ranks of this rank's node.
struct Meeting {
  const engine::CollectiveArgs& call;
  std::span<const std::byte> input;
  std::span<std::byte> output;
  int incarnation = 0;
  Rank rank = 0;
  std::size_t ranks = 0;
  std::uint64_t turn = 0;  // The same on all ranks. It grows with each call in the same series.
  Pieces pieces = Pieces::no;
};

enum class Awaited : std::uint8_t { no_message, message_in_ring, message_by_node };

class Endpoint {
 public:
  virtual ~Endpoint() = default;

  // Never blocks for long. It may be called while another thread is in receive().
  virtual void post(engine::Command&& command) = 0;
  // For a rank with no call open. If meet() is true, the call has succeeded on all ranks without
  // the node. Otherwise it has on none, and is to be posted. It waits only for a moment.
  virtual bool holds_meetings() const { return false; }
  virtual bool meet(const Meeting& /*meeting*/) { return false; }
  // It grows with each failure, recovery and restore, before any call can fail for that.
  virtual std::uint64_t count_upsets() const { return 0; }
  // Null if messages between the node's own ranks go by way of the node too.
  virtual LocalMail* local_mail() { return nullptr; }
  // A hint for receive(), which changes only how it spends its time.
  virtual void expect(Awaited /*what*/) {}
  // Likewise for post(): this thread will wait for the call that it posts next.
  virtual void will_wait() {}
  // For a node that has not answered NodeRequest::retire. If this is true, it never touches the
  // buffers of an open call again, and all their outcomes come without it.
  virtual bool take_calls_back() { return false; }
  // Notices come in order, to one thread at a time. With `wait`, one is always returned.
  virtual std::optional<engine::Notice> receive(bool wait) = 0;
  // A driver without real time need not wait.
  virtual std::optional<engine::Notice> receive_within(Duration /*timeout*/) {
    return receive(false);
  }
  // How many notices have come in all, with every outcome after which the node has touched a later
  // call's buffers. Nothing if only the node itself can tell.
  virtual std::optional<std::uint64_t> count_notices() { return std::nullopt; }
  // Likewise, of those that receive() has given or would give at once.
  virtual std::uint64_t count_arrived_notices() const { return 0; }
  // Adds a RingsHaveNews to those, for another thread that is in receive().
  virtual void wake_receiver() {}
  // The rank ends well, whether or not its node is still there to hear of it. An outsider has been
  // told `evicted` or `isolated`, and has not rejoined.
  virtual void note_leaving(bool /*is_outsider*/) {}
  // Before any of the program's threads can know of it, and so end the process. Only a job with
  // neither checkpoints nor spares can end with ranks `absent`.
  virtual void note_end_of_job(JobEnd /*end*/, std::span<const Rank> /*absent*/) noexcept {}
  // A call has failed because these left or came. `roster` has their world ranks, unless it is
  // empty.
  virtual void note_change(std::span<const Rank> /*left*/, std::span<const Rank> /*came*/,
                           std::span<const Rank> /*roster*/) noexcept {}
  // From now on, something other than the program calls `attend` after a notice that
  // tells_of_a_loss(), after call_attendant(), and after any notice while it last returned true.
  // Null ends that, and waits for it.
  virtual void set_attendant(std::function<bool()> attend) = 0;
  virtual void call_attendant() = 0;
  // After the last notice: returns once no thread of the driver runs.
  virtual void hang_up() {}

  // False if exit() may have destroyed the buffers of a call that this thread begins now.
  virtual bool may_lend_buffers() { return true; }
  // Whether the library hears of exit() before that destroys anything.
  virtual bool guards_exits() const { return true; }
  // For the call that is posted next, unless that is a refusal.
  virtual void lend(const Loan& /*loan*/) {}
  // Room for a request's copies, where the node can reach them even while this rank is stopped. If
  // there is no need or no such room, it gives `spare` back.
  virtual ScratchBuffer share(std::size_t /*size*/, ScratchBuffer spare) { return spare; }
  // These two are for any thread, and throw std::bad_alloc. The size is not 0.
  virtual std::shared_ptr<LibraryBuffer> allocate(std::size_t size) {
    return allocate_privately(size);
  }
  virtual std::shared_ptr<ResultView> open_result(std::uint64_t /*key*/, std::size_t /*size*/) {
    throw std::invalid_argument("this driver has no shared results");
  }
  // During exit(): returns once the node has stopped for good. Its last notice comes a little
  // later.
  virtual void halt() {}
  virtual void warn(std::string_view /*text*/) {}

  // Whether the node must know when this rank waits for a request.
  virtual bool times_waits() const { return false; }
  // Whether CollectiveArgs::input_copy may be set.
  virtual bool follows_input_copies() const { return false; }
  // False in a simulation, where a buffer may be no more than a range of addresses.
  virtual bool can_copy_buffers() const { return false; }
  // False in a simulation, where a rank is one fiber.
  virtual bool may_have_threads() const { return false; }
  // Where to tell of failures that the program did not look at. Empty: nowhere.
  virtual Warn unchecked_failure_log() { return {}; }
  // Clears the output of a call that failed.
  virtual void zero(std::span<std::byte> bytes) { zero_bytes(bytes); }
  // True once the rank's process counts as dead, so that its destructors must not wait for
  // anything.
  virtual bool abandoned() const { return false; }
};

// Waits for admission and returns the world. Throws JoinError.
Communicator open_world(std::unique_ptr<Endpoint> endpoint,
                        std::unique_ptr<CheckpointLayer> checkpoints);

}  // namespace gridcast::client
