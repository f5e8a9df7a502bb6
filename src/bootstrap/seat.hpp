// A node's seat is that node of this job on this machine. It holds one process at a time, so a
// process that has it shows that all earlier ones in the same seat have ended. That is what lets
// half of a map go on (membership/agreement.hpp).
//
// The seat is held by binding an abstract socket, which the kernel frees when the process ends. No
// disk is involved. A process that cannot have it takes a random one, and so shows nothing.
#pragma once

#include "bootstrap/job_config.hpp"

namespace gridcast::bootstrap {

// It must outlive the node.
class Seat {
 public:
  explicit Seat(const JobConfig& job);

  std::uint64_t number() const { return number_; }

 private:
  os::Descriptor lock_;
  std::uint64_t number_ = 0;
};

}  // namespace gridcast::bootstrap
