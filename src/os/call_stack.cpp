#include "os/call_stack.hpp"

#include <unwind.h>

#include "base/checksum.hpp"

namespace gridcast::os {

std::uint64_t checksum_of_call_stack() {
  const auto add = [](_Unwind_Context* frame, void* so_far) {
    auto& sum = *static_cast<std::uint64_t*>(so_far);
    sum = base::checksum_of_numbers(sum, _Unwind_GetIP(frame));
    return _URC_NO_REASON;
  };
  std::uint64_t sum = 0;
  _Unwind_Backtrace(add, &sum);
  return sum;
}

}  // namespace gridcast::os
