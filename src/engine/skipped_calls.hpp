// Keeps a communicator's ranks in step, although some have skipped *inner calls* in a batch that
// failed (client/inner_calls.hpp). A number at which any rank skips can only fail. The question is
// whose failure that is:
//
// 1. If it names the outer batch, it is the inner call's. A later call passes over that number.
// 2. A change of members is each rank's next call's, whatever that is. So is a failure that no
// inner
//    call had reached, or that ends a batch outside which has given results.
// 3. An inner call that takes such a failure leaves it *owed*. If its batch fails, the rank's next
//    call outside that communicator's batches is held back, until a recovery shows how the others
//    took that number. If any did so outside, the call gets that failure too, with its number.
//
// By 1 and 3 the rank's queued calls all move by one number. Its library goes on counting as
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
    bool is_due = false;
  };

  static bool passes_over(const CollectiveArgs& call, const Failure& failure);
  void on_failure(const CollectiveArgs& call, Sequence sequence, const Failure& failure);
  void on_success();

  // These two are for the first call in the queue, in this order.
  std::optional<Owed> take_owed(const CollectiveArgs& call);
  bool holds_back(const CollectiveArgs& call) const { return !owed_.empty() && owes(call); }

  // A call that is held back past its deadline takes the failure, and so has all others take it.
  void report(CommProgress& progress, bool is_held_too_long) const;
  void on_verdict(const CommProgress& verdict);

 private:
  bool owes(const CollectiveArgs& call) const;

  std::vector<Owed> owed_;
  std::vector<TakenFailures> taken_;
};

}  // namespace gridcast::engine
