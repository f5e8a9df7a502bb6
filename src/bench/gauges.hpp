// Turns a node's running totals into what has changed since they were last reported.
#pragma once

#include "bench/tally.hpp"

namespace gridcast::bench {

class Gauges {
 public:
  // The map that admits a node is no recovery of its own.
  Epoch admitted(const Statistics& now) { return seen_ = now.maps.back().epoch; }
  void read(const Statistics& now, NodeId node, PartTally& tally, Loads& loads);

 private:
  Statistics last_;
  Epoch seen_{};
};

}  // namespace gridcast::bench
