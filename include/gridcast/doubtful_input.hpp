// For the Fortran module alone.
//
// gfortran describes an empty expression just as it does the assumed-size array a(0:*), whose
// length nobody knows. No other argument of an exact sum says which it is. But the other ranks pass
// the same expression or array, so it is taken for empty if any of them has an input of known
// length. If none has, the sum is refused.
#pragma once

#include <span>

namespace gridcast::client {

// It is empty, and known by its address.
inline std::span<const std::byte> doubtful_input() {
  static std::byte place;
  return {&place, 0};
}

}  // namespace gridcast::client
