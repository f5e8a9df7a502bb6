// The types of time. The core is told the time, and never reads a clock.
#pragma once

#include <chrono>

namespace gridcast {

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::steady_clock::time_point;
inline constexpr Time kNever = Time::max();

}  // namespace gridcast
