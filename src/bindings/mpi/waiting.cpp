#include "waiting.hpp"

#include <algorithm>
#include <utility>

#include "access.hpp"
#include "host.hpp"
#include "over_provider.hpp"

namespace gridcast::mpi {

// On a communicator of one rank, MPICH would answer without making progress. So would either host
// if the message were there, but no program leaves messages to itself under all these tags.
void poll_host() {
  constexpr int kUnlikelyTag = 32717;
  for (int tag = kUnlikelyTag, found = 1; found != 0 && tag < kUnlikelyTag + 50; ++tag) {
    GRIDCAST_HOST(Iprobe)(world_rank(), tag, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  }
}

Outcome outcome_of(Communicator& communicator, Call call, Errands* errands) {
  call.zero_copy = true;  // To the program this is a blocking call.
  // A program's operations meet only if its own threads call at once, as they would on the host.
  Request request = client::DropInAccess::start_out_of_turn(communicator, call);
  Outcome outcome = wait_beside_host([&](std::chrono::nanoseconds pause) {
    if (errands != nullptr) {
      errands->serve();
    } else if (provided_rank() != nullptr) {
      // The host's messages move in this very wait. It needs a turn only to answer some, as in
      // one-sided calls, and each turn interrupts the node's work.
      constexpr std::chrono::nanoseconds kLongestPause = std::chrono::milliseconds(4);
      pause = std::clamp(provided_rank()->idle_time() / 4, pause, kLongestPause);
    }
    return request.wait_for(pause);
  });
  end_attempt_after_a_loss(outcome);
  return outcome;
}

void Errands::run(const std::function<void()>& errand) {
  if (std::this_thread::get_id() == waiter_) {
    // This thread is inside the library, which may have set its own rounding.
    std::fenv_t librarys{};
    std::fegetenv(&librarys);
    std::fesetenv(&waiters_arithmetic_);
    errand();
    std::fesetenv(&librarys);
    return;
  }
  std::unique_lock lock(mutex_);
  if (closed_) return;
  const std::future<void> done = waiting_.emplace_back(errand).get_future();
  lock.unlock();
  done.wait();
}

void Errands::serve() {
  std::unique_lock lock(mutex_);
  if (waiting_.empty()) return;
  auto errands = std::exchange(waiting_, {});
  lock.unlock();
  for (auto& errand : errands) errand();
}

// Destroying a task wakes whoever waits for it.
void Errands::close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  waiting_.clear();
}

}  // namespace gridcast::mpi
