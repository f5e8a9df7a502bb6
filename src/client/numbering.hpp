// Gives each call its number and its era (see engine/era.hpp). It is guarded by the session's lock.
#pragma once

#include "client/state.hpp"

namespace gridcast::client {

class Numbering {
 public:
  // In an inner call's signature.
  static std::uint64_t mark_of(const engine::OuterBatch& outer) {
    return std::uint64_t{1} << 63U | static_cast<std::uint64_t>(outer.communicator);
  }

  void number(CommStatus& status, engine::CollectiveArgs& call, bool is_step_of_restore);
  void begin_batch(CommStatus& status, std::vector<engine::OuterBatch> upsets);
  // The communicators that have one. Each is kept alive by its Batch.
  const std::vector<CommStatus*>& open_batches() const { return open_batches_; }
  // See inner_calls.hpp. Both are for a call that this thread makes next. The second gives the
  // upset that the communicator has yet to get over.
  std::optional<engine::OuterBatch> outer_batch(const CommStatus& status) const;
  std::optional<engine::OuterBatch> upset_of(const CommStatus& status) const;
  // Of the next call that can succeed. Once the program knows that a restore is needed, that is a
  // step of the restore, or comes after it.
  Sequence next_number(CommStatus status, bool is_world) const;

  // For a new incarnation, beside which the old one's batches may still be open. Having just
  // joined, the program knows of the latest era.
  void forget_eras();
  void note_era(engine::Era era) { latest_.era = era; }
  const EraNews& news() const { return latest_; }
  engine::Era restored() const { return restored_; }
  bool needs_restore() const { return latest_.era != restored_; }
  // From here until the restore has succeeded, only its own steps bear the new era. Returns false
  // if the restore is to fail instead, like any other call. It does on a rank that holds a
  // checkpoint and has not been told, since it may be going back to where no newcomer comes.
  bool begin_restore(engine::Era era, bool holds_checkpoint);
  void finish_restore(CommStatus& world);

 private:
  const CommStatus* outermost_around(const CommStatus& inner) const;
  // Moves a communicator on to the era of the last restore, if it has not been used since.
  void bring_up_to_date(CommStatus& status) const;

  std::vector<CommStatus*> open_batches_;
  EraNews latest_{0, std::make_shared<std::atomic<engine::Era>>(0)};
  engine::Era restored_ = 0;
  engine::Era restoring_ = 0;
  Sequence next_step_ = 0;  // Of the world, while those two differ.
};

}  // namespace gridcast::client
