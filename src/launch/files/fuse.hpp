// Has the kernel kill some process groups at a deadline, even if they and this process are frozen.
//
// A timer can signal only its own process. So a child has a timer for SIGKILL, and the only writing
// end of a pipe. For each group this process has a reading end, which sends that group SIGKILL when
// the writer has gone. The timer's clock goes on while the machine is suspended.
#pragma once

#include <vector>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace gridcast::launch {

class Fuse {
 public:
  explicit Fuse(Time deadline);  // Throws os::Unavailable, as tie() does.
  Fuse(const Fuse&) = delete;
  Fuse& operator=(const Fuse&) = delete;
  ~Fuse();  // It kills no group.

  void put_off_until(Time deadline) const;  // In vain, once the last has passed.
  void tie(int group);

 private:
  os::Descriptor to_child_;
  os::Descriptor pipe_;
  std::vector<os::Descriptor> ties_;
  int child_ = 0;
};

}  // namespace gridcast::launch
