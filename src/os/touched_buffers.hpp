// Names the buffer if this process dies of touching one that the program has protected.
//
// A probe would cost two system calls a collective, and a walk over every page. This costs nothing
// until the fault. The process still dies of SIGSEGV, at the same instruction.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace gridcast::os {

// From now on such a fault writes `opening` and the reason to standard error. A program that has a
// handler for SIGSEGV keeps it, and gets no such line: its handler may be about to mend the fault.
void report_protected_buffers(std::string_view opening);

// These may be touched for as long as it lives. A process has one at a time.
class TouchedBuffers {
 public:
  TouchedBuffers(std::span<const std::byte> input, std::span<const std::byte> output) noexcept;
  TouchedBuffers(const TouchedBuffers&) = delete;
  TouchedBuffers& operator=(const TouchedBuffers&) = delete;
  ~TouchedBuffers();

  // Empty if the address is in neither.
  std::string_view reason_for_fault_at(const void* address) const noexcept;

 private:
  std::span<const std::byte> input_;
  std::span<const std::byte> output_;
};

}  // namespace gridcast::os
