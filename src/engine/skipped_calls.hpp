// Keeps a communicator's ranks in step, although some have skipped *inner calls* in a batch that
// failed (client/inner_calls.hpp). A number at which any rank skips can only fail. The question is
// whose failure that is, and all nodes answer from the agreed failure alone:
//
// 1. If it names an outer batch, it is the inner call's. A later call passes over that number.
// 2. A change of members is the next call's, whatever that is. So is a failure that no inner call
//    had reached, or that ends a batch outside which has given results.
//    So where an inner call takes it, the first call outside gets it too, with its number.
//
// Either way the rank's queued calls all move by one number. Its library goes on counting as
// before, and the node translates.
#pragma once

#include "engine/recovery_report.hpp"

namespace gridcast::engine {

// Of one rank, on one communicator.
class SkippedCalls {
 public:
  struct Owed {
    OuterBatch batch;
    Sequence sequence = 0;
    Failure failure;
  };

  static bool passes_over(const CollectiveArgs& call, const Failure& failure);
  void on_failure(const CollectiveArgs& call, const Failure& failure);
  void on_success() { owed_.clear(); }
  // For the first call in the queue: its failure by rule 2, if it has one.
  std::optional<Owed> take_owed(const CollectiveArgs& call);

 private:
  std::vector<Owed> owed_;
};

}  // namespace gridcast::engine
