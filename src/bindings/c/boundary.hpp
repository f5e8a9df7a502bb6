// What crosses between C and C++: handles, and results in place of exceptions.
#pragma once

#include <string>

#include "gridcast/gridcast.h"
#include "gridcast/gridcast.hpp"

struct gridcast_comm {  // NOLINT(readability-identifier-naming)
  gridcast::Communicator communicator;
};

struct gridcast_request {  // NOLINT(readability-identifier-naming)
  gridcast::Request request;
};

namespace gridcast::c {

// Each of these sets this thread's last outcome.
gridcast_status remember(const Outcome& outcome);
gridcast_status remember(gridcast_status status, std::string message = {});
gridcast_status remember_current_exception();

// Runs `body`, which returns an Outcome, a status or nothing.
template <class Body>
gridcast_status guarded(Body body) {
  try {
    if constexpr (std::is_void_v<decltype(body())>) {
      body();
      return remember(GRIDCAST_OK);
    } else {
      return remember(body());
    }
  } catch (...) {
    return remember_current_exception();
  }
}

template <class T>
T* required(T* pointer, const char* what) {
  if (pointer == nullptr) throw std::invalid_argument(std::string(what) + " is NULL");
  return pointer;
}

template <class Comm>
auto& unwrap(Comm* comm) {
  return required(comm, "the communicator")->communicator;
}

// Clears the place for a new handle, so that a failure leaves no stale one there.
template <class Handle>
Handle*& cleared(Handle** place) {
  return *required(place, "the place for the result") = nullptr;
}

}  // namespace gridcast::c
