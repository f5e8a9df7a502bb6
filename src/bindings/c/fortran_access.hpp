// What the Fortran module needs of the C++ API.
#pragma once

#include "gridcast/gridcast.hpp"

struct gridcast::client::FortranAccess {
  // Fortran's buffers may be the compiler's copies, so that a call in place does not look like one.
  // So a failure must not zero the output, and leaves it as it was.
  static Request start(Communicator& communicator, const Call& call, bool may_be_packed) {
    return communicator.start_with(call, may_be_packed);
  }
  static Outcome run(Communicator& communicator, const Call& call, bool may_be_packed) {
    return communicator.run_with(call, may_be_packed);
  }

  // Such a request may go out of scope.
  static bool is_of_ended_life(Request& request) { return request.is_of_ended_life(); }

  // See bodies.cpp. Python's `with` ends a batch likewise.
  static bool is_failed_by(const Batch& batch, const Outcome& failure) {
    return batch.is_failed_by(failure);
  }
  static bool can_pass_on(const Batch& batch, const Outcome& failure) {
    return batch.can_pass_on(failure);
  }
  static void drop_for(Batch& batch, const Outcome& failure) { batch.drop_for(failure); }
  static Outcome abandon_for(Batch batch, const Outcome& failure) {
    return batch.abandon_for(failure);
  }
};
