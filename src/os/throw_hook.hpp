// Runs a function of ours whenever an exception is thrown, before anything is destroyed.
//
// libstdc++ hands each exception to the unwinder through its table of imported functions, and this
// changes those two entries. A function of ours with the unwinder's name would be found only in
// programs that happen to load this library first.
#pragma once

namespace gridcast::os {

// It runs on the thread that throws, also for exceptions of its own.
using ThrowHook = void() noexcept;

// At most once for each process, and for good. With another C++ library it does nothing.
void hook_throws(ThrowHook* hook);

}  // namespace gridcast::os
