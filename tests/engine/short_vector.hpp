// A type that two files spell differently.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast {

template <class T, int kLength = 2>
struct ShortVector {
  T parts[kLength];
};

Reduction<ShortVector<double>> sum_of_short_vectors();

}  // namespace gridcast
