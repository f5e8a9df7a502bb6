// What the libfabric provider shares with the MPI drop-in in the same process, which finds it by
// its name. It is no part of the API.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::ofi {

using ReceiveNumber = std::uint64_t;

class ProvidedRank {
 public:
  // The provider makes no collective on it before finish().
  virtual Communicator& world() = 0;
  // A host polls for its messages in MPI_Wait just as in MPI_Test, and only the first may sleep.
  // `waits` tells whether the calling thread is in a call that blocks. Until then none sleeps.
  // `has_threads` is for MPI_THREAD_MULTIPLE.
  virtual void sleep_while(bool (*waits)(), bool has_threads) = 0;
  // For how long the host's polls have found nothing.
  virtual std::chrono::nanoseconds idle_time() = 0;
  // Does `work` while no other thread handles completions. Until then it calls `poll`, which must
  // have the host read its queue. Neither may wait for a completion.
  virtual void between_handlers(void (*poll)(), const std::function<void()>& work) = 0;
  // The last receive from any rank that this thread has begun since its last call of this.
  virtual std::optional<ReceiveNumber> take_receive_from_any_rank() = 0;
  // Cancels that receive, as the host would. False if it has had its message.
  virtual bool withdraw(ReceiveNumber receive) = 0;
  // The program has made its last call. Returns once all ranks have, and meanwhile calls `poll`.
  virtual void finish(void (*poll)()) = 0;
  // As when a message has failed so. It does not return.
  virtual void end_attempt(const Outcome& failure) = 0;

 protected:
  ~ProvidedRank() = default;
};

}  // namespace gridcast::ofi

// Null unless the host has the provider's endpoint open.
extern "C" GRIDCAST_API gridcast::ofi::ProvidedRank* gridcast_provided_rank();
// The drop-in's. Whether this thread has entered the host through a call whose flaws it mends.
extern "C" GRIDCAST_API bool gridcast_mends_this_call();
