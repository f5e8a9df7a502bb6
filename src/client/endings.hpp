// How each of a rank's incarnations has ended: `evicted` or `isolated`. Every later call on one of
// its communicators fails alike. It is guarded by the session's lock.
#pragma once

#include <vector>

#include "gridcast/types.hpp"

namespace gridcast::client {

class Endings {
 public:
  // Incarnations count from 0, so this is also the number of the first that is not over.
  int count() const { return static_cast<int>(errors_.size()); }
  bool is_over(int incarnation) const { return incarnation < count(); }
  Error of(int incarnation) const { return errors_.at(incarnation); }

  // Only the first word of an ending counts.
  void note(int incarnation, Error error) noexcept {
    if (incarnation == count()) errors_.push_back(error);
  }

 private:
  std::vector<Error> errors_;
};

}  // namespace gridcast::client
