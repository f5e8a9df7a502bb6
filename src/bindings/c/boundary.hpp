// What crosses between C and C++: handles, and results in place of exceptions.
#pragma once

#include <string>

#include "bodies.hpp"
#include "gridcast/gridcast.h"
#include "gridcast/gridcast.hpp"

struct gridcast_request {  // NOLINT(readability-identifier-naming)
  // Empty only while the call starts: the handle is allocated first, as that may fail.
  std::optional<gridcast::Request> request;
  gridcast::c::BodyHold hold;
};

namespace gridcast::c {

// Each of these sets this thread's last outcome.
gridcast_status remember(const Outcome& outcome);
gridcast_status remember(gridcast_status status, std::string message = {});
gridcast_status remember_current_exception();
const std::optional<Outcome>& last_outcome();  // None if the last call was no collective.
// The program is doing what `status` asks for. So if that is the last, it is not logged as ignored.
void count_as_checked(gridcast_status status);

// Runs `body`, which sets the last outcome itself and returns the status.
template <class Body>
gridcast_status attempted(Body body) {
  try {
    return body();
  } catch (...) {
    return remember_current_exception();
  }
}

// Runs `body`, which returns an Outcome, a status or nothing.
template <class Body>
gridcast_status guarded(Body body) {
  return attempted([&] {
    if constexpr (std::is_void_v<decltype(body())>) {
      body();
      return remember(GRIDCAST_OK);
    } else {
      return remember(body());
    }
  });
}

// What `fill(call)` makes of `call`. If it throws, the call so far is marked as refused, since it
// must take its number all the same.
template <class Fill>
Call filled(Call call, Fill fill) noexcept {
  try {
    fill(call);
  } catch (const std::exception& error) {
    call.refusal = error.what();
  }
  return call;
}

template <class T>
T* required(T* pointer, const char* what) {
  if (pointer == nullptr) throw std::invalid_argument(std::string(what) + " is NULL");
  return pointer;
}

// A handle that has never been given out before. The others count on this rank's communicator by
// now, so with no memory for it the rank dies.
gridcast_comm* wrap(std::optional<Communicator> communicator) noexcept;
Communicator& unwrap(const gridcast_comm* comm);
std::optional<Batch>& batch_of(const gridcast_comm* comm);  // That it has begun.
Batch take_batch(const gridcast_comm* comm);
bool is_live(const gridcast_comm* comm);  // It has not been freed.
void release(const gridcast_comm* comm);

// Clears the place for a new handle, so that a failure leaves no stale one there.
template <class Handle>
Handle*& cleared(Handle** place) {
  return *required(place, "the place for the result") = nullptr;
}

}  // namespace gridcast::c
