// How each of a rank's incarnations has ended: `evicted`, `isolated`, `moved` or `stopped`. Every
// later call on one of its communicators fails alike. It is guarded by the session's lock.
#pragma once

#include <optional>
#include <vector>

#include "client/job_end.hpp"
#include "gridcast/types.hpp"

namespace gridcast::client {

class Endings {
 public:
  // Incarnations count from 0, so this is also the number of the first that is not over.
  int count() const { return static_cast<int>(errors_.size()); }
  bool is_over(int incarnation) const { return incarnation < count(); }
  Error of(int incarnation) const { return errors_.at(incarnation); }
  std::optional<JobEnd> end_of_job() const { return end_of_job_; }

  // Only the first word of an ending counts.
  void note(int incarnation, Error error) noexcept {
    if (incarnation == count()) errors_.push_back(error);
  }
  void note(int incarnation, JobEnd end) noexcept {
    end_of_job_ = end;
    note(incarnation, end == JobEnd::stopped ? Error::stopped : Error::evicted);
  }

 private:
  std::vector<Error> errors_;
  std::optional<JobEnd> end_of_job_;
};

}  // namespace gridcast::client
