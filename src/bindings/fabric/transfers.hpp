// libfabric's sends and receives, as Gridcast's messages. The caller holds the endpoint's lock.
//
// An address is a rank, a tag is a tag, and remote data is the note. Gridcast does all the
// matching. Untagged messages have a communicator of their own, so tagged ones keep all 64 bits.
//
// Short sends. MPI lets a send wait for its receive, but many programs count on short ones not to.
// So one that Gridcast keeps open for lack of credit is *released* once the host has had to wait:
// the host is told that it is complete, and it goes on from a copy. Those take kMostReleased at
// most. The hosts inject only empty messages, such as a barrier's or an answer to MPI_Ssend. Those
// are never refused, since the others may leave only after them.
#pragma once

#include <rdma/fabric.h>

#include <list>
#include <unordered_map>

#include "completions.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::ofi {

// The arguments of any of libfabric's sends and receives.
struct Posting {
  std::span<std::byte> buffer;
  fi_addr_t peer = FI_ADDR_UNSPEC;
  Tags tags = 0;
  std::uint64_t data = 0;
  std::uint64_t flags = 0;  // With FI_TAGGED or FI_MSG.
  void* context = nullptr;
};

class Transfers {
 public:
  static constexpr std::size_t kMostReleased = 16 << 20;

  Transfers(Communicator tagged, Communicator untagged)
      : tagged_(std::move(tagged)), untagged_(std::move(untagged)) {}

  // These return 0, or a negative error of libfabric's.
  ssize_t send(const Posting& posting);
  ssize_t receive(const Posting& posting, std::uint64_t number);        // For withdraw(), or 0.
  bool peek(const Posting& posting, std::chrono::nanoseconds timeout);  // Whether it found one.
  void cancel(void* context);
  bool withdraw(std::uint64_t number);  // Returns whether that was in time.
  bool is_receiving_for(const void* context) const;
  void set_least_room(std::size_t bytes) { least_room_ = bytes; }  // FI_OPT_MIN_MULTI_RECV.

  void on_ended(void* label);  // From the rank's MessageQueue.
  bool has_room_for_untagged() const {
    return !is_receiving_untagged_ && !untagged_buffers_.empty();
  }
  bool take_untagged();  // Returns whether one had come, and has room.
  void release_short_sends();
  Completions& completions() { return completions_; }

  // For the end. The first cancels all receives, and the second drops a message if one has come.
  void cancel_receives();
  bool drop_message();
  bool is_idle() const { return open_.empty(); }

 private:
  struct Open {
    std::list<Open>::iterator place;
    std::optional<Request> request;
    Completion completion;
    bool is_reported = false;  // The host wants to hear of its success.
    bool is_cancelled = false;
    std::uint64_t number = 0;
    std::size_t room = 0;
    bool is_short = false;  // A send that has not been released yet, but may be.
    std::size_t cost = 0;   // Of one that has.
    bool is_untagged_receive = false;
    Rank sender = 0;
    // Of a claimed message, which is received into `held` until the host says where it belongs.
    std::unique_ptr<std::byte[]> held;
    std::optional<Posting> claimant;
    bool has_ended = false;
  };

  Open& open(const Posting& posting, std::uint64_t direction);
  void close(Open& open);
  void start_receive(Open& open, Communicator& communicator, std::span<std::byte> room, Rank from,
                     Tags tags);
  bool release(Open& send);
  ssize_t receive_claimed(const Posting& posting);
  void deliver_claimed(Open& claim);
  void report(Open& open, std::size_t bytes);

  Communicator tagged_;
  Communicator untagged_;
  Completions completions_;
  std::list<Open> open_;
  std::list<Open> spare_;
  std::unordered_map<void*, Open*> claims_;  // By the host's context.
  std::size_t short_sends_ = 0;
  std::size_t released_bytes_ = 0;
  int releases_left_ = 0;  // So many more are released as they begin.

  // Untagged messages are received one at a time, each into the first of these.
  std::deque<Posting> untagged_buffers_;
  bool is_receiving_untagged_ = false;
  std::size_t least_room_ = 16 << 10;
};

}  // namespace gridcast::ofi
