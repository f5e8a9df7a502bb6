// A node's seat is that node of this job on this machine. It holds one process at a time, so a
// process that has it shows that all earlier ones in the same seat have ended. That is what lets
// half of a map go on (membership/agreement.hpp).
//
// The seat is held by binding an abstract socket, which the kernel frees when the process ends. No
// disk is involved. A process that cannot have it takes a random one, and so shows nothing.
//
// Two copies of one virtual machine may be alike in all that they booted with, and each has a
// socket of that name to give. So the machine is also known by a mark that this job has made in its
// kernel.
#pragma once

#include "bootstrap/job_config.hpp"
#include "os/kernel_mark.hpp"

namespace gridcast::bootstrap {

// It must outlive the node.
class Seat {
 public:
  explicit Seat(const JobConfig& job);

  std::uint64_t number() const { return number_; }
  // Call this often, for as long as the node runs.
  void keep(Time now);
  // Only once the job has ended, since this machine's other nodes have the same mark.
  void give_up() const;

 private:
  os::Descriptor lock_;
  std::optional<os::KernelMark> mark_;
  Time renew_at_;
  std::uint64_t number_ = 0;
};

}  // namespace gridcast::bootstrap
