// Which of the program's buffers its requests hold, and how each call gives them back. It is
// guarded by the session's lock.
//
// A request of an ended era holds nothing up. If a later call or a state uses its output, it lets
// go of that for good, and gives `restore_needed`.
#pragma once

#include <map>

#include "client/standing.hpp"

namespace gridcast::client {

class HeldBuffers {
 public:
  HeldBuffers(Endpoint& endpoint, const Standing& standing, const EraNews& news)
      : endpoint_(endpoint), standing_(standing), news_(news) {}

  // As a call is issued. `call` becomes a refusal if it uses the output of an open request.
  void hold(PendingCall& pending, engine::CollectiveArgs& call);
  void hold(PendingCall& pending);  // One whose buffers have passed require_unheld().
  // Leaves the program's buffers as the call's outcome promises.
  void settle(PendingCall& pending);
  // As the program is given a request's outcome. With none yet, it does nothing.
  void hand_back(PendingCall& pending) noexcept;
  // Lets go of a request's buffers without touching them.
  void release(PendingCall& pending);
  bool has_output_to_write() const;
  bool awaits_outcome_of_ended_era() const;
  bool holds_any_output() const { return !held_outputs_.empty(); }
  // Throws std::invalid_argument if they overlap the output of an open request.
  void require_unheld(std::span<const std::byte> bytes);
  void require_writable(std::span<const std::byte> bytes) const;  // Likewise, for a shared result.
  LibraryBuffers& of_library() { return of_library_; }

  // The memory that an earlier call's copies used, unless it is larger than this.
  ScratchBuffer take_spare(std::size_t largest);

 private:
  bool is_of_ended_era(const PendingCall& request) const { return request.era < news_.era; }
  void give_way(PendingCall& request);
  const PendingCall* request_that_writes(std::span<const std::byte> bytes);
  void refuse_if_held(PendingCall& pending, engine::CollectiveArgs& call);

  Endpoint& endpoint_;
  const Standing& standing_;
  const EraNews& news_;
  // The requests that hold an output, by where it begins. No two of those overlap.
  std::map<const std::byte*, PendingCall*> held_outputs_;
  ScratchBuffer spare_;
  LibraryBuffers of_library_;
};

}  // namespace gridcast::client
