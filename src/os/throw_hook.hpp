// Runs a function of ours whenever an exception is thrown, before anything is destroyed.
//
// libstdc++ hands each exception to the unwinder through its table of imported functions, and this
// changes those two entries. A function of ours with the unwinder's name would be found only in
// programs that happen to load this library first. The program's own table is changed likewise, in
// case libstdc++ or the unwinder is linked into it. Other C++ libraries are heard in the unwinder
// that they share, libgcc_s, one of whose entries is changed too.
#pragma once

namespace gridcast::os {

// It runs on the thread that throws, also for exceptions of its own. It may run twice for a throw,
// and with an unwinder that is part of the program, again for each frame.
using ThrowHook = void() noexcept;

// At most once for each process, and for good. It misses a library with an unwinder of its own.
void hook_throws(ThrowHook* hook);

}  // namespace gridcast::os
