// A failed call unwinds the model, however deep it is, and so abandons the timestep's batch.
#pragma once

#include <gridcast/gridcast.hpp>

namespace ocean {

struct Interrupted {
  gridcast::Outcome outcome;
};

inline void require(const gridcast::Outcome& outcome) {
  if (!outcome) throw Interrupted{outcome};
}

}  // namespace ocean
