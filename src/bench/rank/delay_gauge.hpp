// Measures what held one rank up during one timed part. Between parts every rank checks its outputs
// at once, and waits for cores at no cost to the job, so only readings from inside a part will do.
#pragma once

#include "bench/results/delays.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::bench {

class DelayGauge {
 public:
  struct Reading {
    Time at;
    Duration cpu{};
    Duration run_queue_wait{};
    // A node's local ranks give only their own `pauses`.
    Statistics statistics;
    int times_continued = 0;  // By SIGCONT.
  };

  DelayGauge(Rank rank, const Shape& shape, NodeId node, Reading first);

  void step_ended(std::uint32_t step, const Statistics& now);
  Delays finish(std::uint32_t last_step, const Reading& last);

 private:
  // The links that exist, each with the number of its direction.
  std::vector<std::pair<std::size_t, Link>> links() const;
  void note_pauses(const Reading& last, MachineDelays& machine) const;

  Rank rank_;
  Shape shape_;
  NodeId node_;
  Reading first_;
  std::array<Statistics::Link, 4> before_step_;
  Delays delays_;
};

}  // namespace gridcast::bench
