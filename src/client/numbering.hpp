// Gives each call its number and its era (see engine/era.hpp). It is guarded by the session's lock.
#pragma once

#include "client/open_batches.hpp"

namespace gridcast::client {

class Numbering {
 public:
  // It may refuse a call inside a batch.
  void number(PendingCall& pending, engine::CollectiveArgs& call, bool is_step_of_restore);
  void begin_batch(const std::shared_ptr<CommStatus>& status);
  OpenBatches& batches() { return batches_; }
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
  void number_outside(CommStatus& status, engine::CollectiveArgs& call, bool is_step_of_restore);
  // Moves a communicator on to the era of the last restore, if it has not been used since.
  void bring_up_to_date(CommStatus& status) const;

  OpenBatches batches_;
  EraNews latest_{0, std::make_shared<std::atomic<engine::Era>>(0)};
  engine::Era restored_ = 0;
  engine::Era restoring_ = 0;
  Sequence next_step_ = 0;  // Of the world, while those two differ.
};

}  // namespace gridcast::client
