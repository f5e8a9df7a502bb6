// Keeps a request's custom operation from running while an exception may be destroying what it
// refers to, such as a table that was declared after the request.
//
// The operation runs on a thread of the library's. Before it begins, and again before its result is
// used, that thread looks at the one that started the request. If that is unwinding or is in a new
// `catch`, the operation waits for one of these:
//
//   the handler ends, or the program asks for the outcome    the request has survived
//   the program's thread waits in the library                it may need this request to finish
//   another thread waits there, after kLongestUnwinding      the first may be waiting for that one
//
// Time alone shows nothing, since a handler may take as long as it likes. A request that is
// destroyed meanwhile ends its incarnation before it waits, so the result goes nowhere.
// journal/bug-exception-destroys-a-table.md says why no more can be done.
#pragma once

#include <memory>

#include "gridcast/types.hpp"

namespace gridcast::client {

class UnwindingGuard {
 public:
  // Thrown in place of a result, once call_all_off() has been called.
  struct CalledOff {};

  // For a process that is exiting: a handler that has called exit() never ends.
  static void call_all_off();

  // What keeps other uses of an operation out. The thread that runs one lets go of it while it
  // waits.
  class Exclusion {
   public:
    virtual ~Exclusion() = default;
    virtual void take() = 0;
    virtual void give_up() = 0;
  };
  static void set_exclusion_of_this_thread(Exclusion* held);

  // Watches the calling thread.
  UnwindingGuard();

  // The guard must outlive the result.
  Combine guarded(Combine operation);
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
  void wait_out_doubt();
  void sleep_while_in_doubt();

  std::shared_ptr<Thread> thread_;
  // Its exceptions when the request was last seen to be alive. Guarded by the thread's mutex.
  const void* handled_ = nullptr;
  unsigned uncaught_ = 0;
};

}  // namespace gridcast::client
