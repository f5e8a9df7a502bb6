// What the kernel has counted of this process and this machine.
#pragma once

#include <cstddef>

namespace gridcast::os {

struct ProcessMemory {
  std::size_t peak = 0;
  std::size_t shared = 0;  // Files and shared memory, as of now.
};
ProcessMemory process_memory();
// Its resident bytes now, with each page divided among all its mappings.
std::size_t proportional_memory();

// From its making on.
class HostLoad {
 public:
  // Of all cores' time, what went to neither this process nor its ended children.
  double others_share() const;
  // Of all cores' time, what a virtual machine's host gave to others while this one had work.
  double stolen_share() const;

 private:
  struct Ticks {
    double passed = 0;
    double others = 0;
    double stolen = 0;
  };
  static Ticks read();

  Ticks start_ = read();
};

}  // namespace gridcast::os
