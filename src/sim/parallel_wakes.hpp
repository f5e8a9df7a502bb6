// Wakes nodes on several threads, with exactly the outcome that one thread would have.
//
// A wake-up touches only its node and the ends of its links, and what it sends is not needed for
// one link's latency. So time goes on in windows of that length, as in conservative simulation:
//
// 1. The nodes that are due in a window are known when it begins. Each thread takes its own.
// 2. A node waits for any neighbour whose turn comes before its own. So it finds the packets that
//    it would have found on one thread, and its inbox keeps them in the order of the turns.
// 3. A wake-up that would do more, such as to wake a rank, puts that off and stops the threads. One
//    thread goes on from the earliest turn that is left, and catches up with the others' work.
// 4. Should that reach a node beside one that has had a later turn, the clock is spoilt, and the
//    simulation ends with RanAhead. That is rare, since recoveries and ranks' work are on one
//    thread.
#pragma once

#include <thread>

#include "sim/clock.hpp"

namespace gridcast::sim {

class ParallelWakes {
 public:
  using Wake = std::function<void(NodeId)>;

  ParallelWakes(std::size_t threads, const Shape& shape, Duration latency, Clock& clock,
                std::span<const base::WorkingSet> working_sets, Wake wake);
  ParallelWakes(const ParallelWakes&) = delete;
  ~ParallelWakes();

  // Wakes the nodes that are due before `end`, or fewer.
  void run_until(Time end);
  // For a node whose turn has come on one thread. Returns whether it had been woken already, and
  // has now done what it had put off.
  bool catch_up(NodeId node);

 private:
  struct Worker;
  struct Seat {
    std::array<NodeId, kDirections.size()> neighbours{};  // Itself, where it has none.
    Time woken_at;                                        // Last, by these threads.
    PutOff put_off;
  };

  void serve(Worker& worker);
  void run_windows(Worker& worker);
  void find_due(Worker& worker);
  void wake_due(Worker& worker);
  bool await_neighbours(WakeTurn turn) const;
  void take_turn(Worker& worker);
  Time meet(Worker& worker);

  Duration latency_;
  Clock& clock_;
  std::span<const base::WorkingSet> working_sets_;
  Wake wake_;
  std::vector<Seat> seats_;
  std::vector<std::atomic<Time>> alarms_;
  std::vector<Worker> workers_;
  Time begin_;
  Time end_;
  bool is_closing_ = false;
  alignas(base::kCacheLine) std::atomic<bool> is_stopped_ = false;
  std::atomic<int> stints_ = 0;  // The other threads sleep until this changes.
  std::vector<std::jthread> threads_;
};

}  // namespace gridcast::sim
