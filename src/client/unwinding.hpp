// Keeps what a request's custom operation makes of junk from leaving the rank. An exception may
// destroy what the operation refers to, such as a table that was declared after the request.
//
// 1. When any thread of the program throws, and before anything is destroyed, it takes a
//    snapshot of the process (os/snapshot.hpp).
// 2. While the thread that started the request unwinds or is in a new `catch`, the operation waits
//    for one of these:
//
//      the handler ends, or the program asks for the outcome    the request has survived
//      the program's thread waits in the library                it may need this request to finish
//      kLongestUnwinding has passed                             so it may, wherever it waits
//
//    A request that is destroyed meanwhile ends its incarnation, and its operation never runs
//    again.
// 3. From the throw on, each use is also made in the snapshot, and its result stands only if both
//    give the same bits. If they differ, or the snapshot gives no answer, the incarnation is ended.
//
// journal/bugs/exception-destroys-a-table.md says why no more can be done.
#pragma once

#include <memory>
#include <span>

#include "gridcast/types.hpp"

namespace gridcast::client {

class UnwindingGuard {
 public:
  // Thrown in place of a result, once call_all_off() has been called.
  struct CalledOff {};

  // For a process that is exiting: a handler that has called exit() never ends.
  static void call_all_off();

  // What keeps the rank's other operations out. The thread that runs one lets go of it while it
  // waits.
  class Exclusion {
   public:
    virtual ~Exclusion() = default;
    virtual void take() = 0;
    virtual void give_up() = 0;
  };
  static void set_exclusion_of_this_thread(Exclusion* held);

  // Watches the calling thread.
  explicit UnwindingGuard(Combine operation);

  // The guard must outlive the result.
  // `end_incarnation` is called on the operation's thread, and returns once results go nowhere.
  Combine guarded(std::size_t element_size, std::function<void()> end_incarnation);
  // The node will make no use of any more results.
  void dismiss();
  void note_survival();
  // Whether an exception is under way that was not when the request was last seen to be alive.
  bool is_in_doubt();

  // For as long as it lives, the calling thread's guards hold nothing up.
  class Waiting {
   public:
    Waiting();
    Waiting(const Waiting&) = delete;
    Waiting& operator=(const Waiting&) = delete;
    ~Waiting();
  };

 private:
  struct Exceptions;
  struct Thread;
  struct Past;
  std::shared_ptr<Past> past();
  bool use(std::span<std::byte> into, const void* from, std::size_t count);
  bool relies_on_snapshot();
  void wait_out_doubt();
  void sleep_while_in_doubt();

  const Combine operation_;  // Before `past_`, since another thread's throw may copy it at once.
  std::shared_ptr<Thread> thread_;
  // Its exceptions when the request was last seen to be alive. Guarded by the thread's mutex.
  const void* handled_ = nullptr;
  unsigned uncaught_ = 0;
  std::shared_ptr<Past> past_;    // Null once dismissed. Guarded by the thread's mutex.
  bool has_waited_long_ = false;  // It belongs to the thread that runs the operation.
};

}  // namespace gridcast::client
