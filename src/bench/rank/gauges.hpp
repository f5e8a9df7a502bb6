// Turns a node's running totals into what has changed since they were last reported. A node that
// has ended, as one may that comes in while the others leave, gives empty totals.
#pragma once

#include "bench/results/rank_report.hpp"

namespace gridcast::bench {

class Gauges {
 public:
  // The map that admits a node is no recovery of its own.
  Epoch admitted(const Statistics& now);
  // Those that no timed part has sent.
  void pass_over_sent_bytes(const Statistics& now);
  void read(const Statistics& now, NodeId node, PartTotals& totals, Loads& loads);
  Epoch latest_map() const { return seen_; }

 private:
  Statistics last_;
  Epoch seen_{};
};

}  // namespace gridcast::bench
