// Has the kernel kill some process groups at a deadline, even if they and this process are frozen.
//
// A timer can signal only its own process. So a child has a timer for SIGKILL, and the only writing
// end of a pipe. For each group this process has a reading end, which sends that group SIGKILL when
// the writer has gone. The timer's clock goes on while the machine is suspended.
#pragma once

#include <map>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace gridcast::launch {

class Fuse {
 public:
  explicit Fuse(Time deadline);  // Throws os::Unavailable, as tie() does.
  Fuse(const Fuse&) = delete;
  Fuse& operator=(const Fuse&) = delete;
  ~Fuse();  // It kills no group.

  // In vain, once the last has passed. Twice a second it also ties the groups that the leaders'
  // descendants have made, as `timeout` and `setsid` do.
  void put_off_until(Time deadline);
  void tie(int group);  // Its leader is a child of this process.

 private:
  bool try_to_tie(int group);
  void tie_descendants();

  os::Descriptor to_child_;
  os::Descriptor pipe_;
  std::map<int, os::Descriptor> ties_;  // By group.
  Time next_search_;
  int child_ = 0;
};

}  // namespace gridcast::launch
