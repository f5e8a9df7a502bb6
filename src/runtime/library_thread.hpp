#pragma once

#include <functional>
#include <thread>

namespace gridcast::runtime {

// A thread that takes none of the program's signals, and rounds as IEEE 754 does by default
// whatever mode the program has set.
std::thread start_library_thread(const char* name, std::function<void()> body);

}  // namespace gridcast::runtime
