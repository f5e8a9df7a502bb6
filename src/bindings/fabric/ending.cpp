#include "ending.hpp"

#include <fmt/format.h>
#include <sysexits.h>

#include <thread>

namespace gridcast::ofi {

void refuse_job(std::string_view reason) {
  fmt::print(stderr, "gridcast: {}\n", reason);
  gridcast::abort(2);
}

void end_attempt(const Outcome& failure) {
  if (failure.error() == Error::refused) refuse_job(failure.message());
  // A launcher that has seen the death itself ends the attempt sooner, and names the true cause.
  std::this_thread::sleep_for(std::chrono::seconds(2));
  fmt::print(stderr, "gridcast: MPI cannot go on: {}\n", failure.message());
  gridcast::abort(EX_UNAVAILABLE);
}

}  // namespace gridcast::ofi
