#include "os/call_stack.hpp"

#include <unwind.h>

#include "base/checksum.hpp"

namespace gridcast::os {

// Code is loaded in whole pages, so a function keeps its place within one.
std::uint64_t portable_checksum_of_call_stack() {
  const auto add = [](_Unwind_Context* frame, void* so_far) {
    constexpr std::uintptr_t kSmallestPage = 4096;
    const std::uintptr_t function = _Unwind_GetRegionStart(frame);
    const std::uintptr_t place = _Unwind_GetIP(frame);  // 0 beyond the first function.
    auto& sum = *static_cast<std::uint64_t*>(so_far);
    if (place != 0)
      sum = base::checksum_of_numbers(sum, function % kSmallestPage, place - function);
    return _URC_NO_REASON;
  };
  std::uint64_t sum = 0;
  _Unwind_Backtrace(add, &sum);
  return sum;
}

}  // namespace gridcast::os
