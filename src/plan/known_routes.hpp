// Routes follow from the map and from how flows compare, and not from the vector's length. So a
// plan for a new length can usually keep those of an earlier one.
//
// Members have each their own past, and must still agree. So routes are always sought for the
// flows' rounded proportions, which are also the key to what is kept.
#pragma once

#include <deque>

#include "base/codec.hpp"
#include "plan/routing.hpp"

namespace gridcast::plan {

class KnownRoutes {
 public:
  // `topology` must be the same in every call.
  Routing route(const CommTopology& topology, const Demand& demand, bool borrow);

 private:
  std::deque<std::pair<base::Bytes, Routing>> known_;  // The latest first.
};

}  // namespace gridcast::plan
