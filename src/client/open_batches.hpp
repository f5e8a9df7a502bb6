// A rank's open batches, and which calls belong to each. It is guarded by the session's lock.
//
// A call belongs to the batch of its own communicator. Failing that, it is an *inner call*
// (engine/inner_calls.hpp) of the batch that has claimed its communicator, or that its thread has
// open. A batch may be an inner call too, and all calls inside it then belong to the outermost.
#pragma once

#include "client/state.hpp"

namespace gridcast::client {

class OpenBatches {
 public:
  OpenBatches() = default;
  OpenBatches(const OpenBatches&) = delete;
  OpenBatches& operator=(const OpenBatches&) = delete;
  ~OpenBatches();

  const std::vector<std::shared_ptr<CommStatus>>& all() const { return open_; }

  // The outermost batch around the next call that this thread makes there, or null.
  std::shared_ptr<Outermost> around(const CommStatus& status) const;
  void begin(const std::shared_ptr<CommStatus>& status, engine::Era era, Sequence sequence);
  void begin_inside(const std::shared_ptr<CommStatus>& status, std::shared_ptr<Outermost> outer);
  void claim(CommStatus& by, const CommStatus& other);
  // For a call that `outer` is around. If the call may not be made there, this refuses it.
  void number(CommStatus& status, Outermost& outer, engine::CollectiveArgs& call);
  // Whether such a call may meet. An end may only if the node has heard nothing of the batch.
  bool may_meet(const CommStatus& status, const Outermost& outer, bool is_end) const;
  // In place of number(), once it has met. Returns its place.
  engine::BatchPlace note_met(CommStatus& status, Outermost& outer, bool is_end);

 private:
  void end(CommStatus& status, engine::CollectiveArgs& call);

  std::vector<std::shared_ptr<CommStatus>> open_;
};

// Those of its ranks that are members of the batch's communicator.
MemberList members_inside(const Outermost& outer, const CommStatus& inner);

}  // namespace gridcast::client
