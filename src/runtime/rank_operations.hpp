// Runs one rank's custom operations, and passes its node's notices on to it.
//
// An operation may take any time, and may even wait for a call that needs no turn. So each
// communicator's operations run on a thread of their own, and only that communicator's outcomes
// wait for them. Those must, since the program may destroy an operation once it has the call's
// outcome.
#pragma once

#include <map>

#include "os/worker.hpp"
#include "runtime/custom_operation.hpp"
#include "runtime/inbox.hpp"
#include "runtime/operation_turns.hpp"

namespace gridcast::runtime {

// run() and notify() are for one caller at a time.
class RankOperations {
 public:
  explicit RankOperations(Inbox& inbox) : inbox_(inbox) {}

  // For a caller that must never run an operation itself. When there are no more threads to be had,
  // communicators then share those that there are. Throws std::system_error.
  void reserve_thread();

  // A communicator's answers come in order, on any thread. By its last, all the notices that were
  // held back for it are in the inbox.
  void run(CustomOperation operation, std::function<void(base::Bytes)> answer);
  void notify(engine::Notice&& notice);
  bool idle();

 private:
  struct Busy {
    std::size_t operations = 0;
    std::vector<engine::Notice> held_back;
  };

  os::Worker& worker_for(engine::CommunicatorId communicator);
  void note_return(engine::CommunicatorId communicator);

  const pid_t process_ = ::getpid();
  Inbox& inbox_;
  OperationTurns turns_;
  std::mutex mutex_;
  std::map<engine::CommunicatorId, Busy> busy_;
  std::optional<engine::Notice> last_notice_;  // It ends all calls, so it waits for all operations.
  std::map<engine::CommunicatorId, std::shared_ptr<os::Worker>> workers_;
};

}  // namespace gridcast::runtime
