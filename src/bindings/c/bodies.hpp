// What is open inside the subroutines that Fortran makes batches of. bodies.cpp says what for.
#pragma once

#include <memory>

#include "gridcast/gridcast.h"
#include "gridcast/gridcast.hpp"

namespace gridcast::c {

struct Body;

// While it exists, no failure leaves a body that was running on the thread that made it.
class BodyHold {
 public:
  BodyHold();
  BodyHold(const BodyHold&) = delete;
  BodyHold& operator=(const BodyHold&) = delete;
  ~BodyHold();

 private:
  std::shared_ptr<Body> innermost_;
};

void note_batch_begun(const gridcast_comm* comm) noexcept;
// Of a call with no `outcome` on another communicator, if the batch that is to end has no body.
std::optional<Outcome> take_caught_failure(const gridcast_comm* comm);
void note_batch_ended(const gridcast_comm* comm, const Outcome& outcome);

}  // namespace gridcast::c
