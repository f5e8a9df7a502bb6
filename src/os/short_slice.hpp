// The thread that drives a node often shares its core with threads that compute. It works for
// microseconds at a time, but would wait for their time slices first, and so would every hop of a
// pipeline or of a recovery's waves.
#pragma once

#include <cstdint>
#include <optional>

namespace gridcast::os {

// While it lasts, this thread runs as soon as it wakes, without a larger share of the CPU. It needs
// no privilege, and does nothing before Linux 6.12, or under a policy that the user has chosen.
class ShortSlices {
 public:
  ShortSlices();
  ~ShortSlices();
  ShortSlices(const ShortSlices&) = delete;
  ShortSlices& operator=(const ShortSlices&) = delete;

 private:
  std::optional<std::uint64_t> slice_before_ns_;
};

}  // namespace gridcast::os
