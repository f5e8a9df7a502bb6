// Runs a function of ours at the very start of exit(), before any handler or destructor.
//
// The C library has no way to ask for that. A handler runs after the thread_local destructors and
// after all newer handlers. A function of ours named `exit` would miss errx(), error() and a return
// from main, and would never be found in a library that is loaded late. But in glibc they all come
// to exit() or quick_exit(), and each of those is a few instructions that end in the same call:
//
//   exit:        ...  call __run_exit_handlers           becomes    jump to the stub
//   quick_exit:  ...  call __run_exit_handlers           becomes    jump to the stub
//   the stub:    jumps to our entry, which runs the hook and then __run_exit_handlers
//
// The hook runs on a stack of its own. After a return from main, the thread's would be where main's
// local arrays still lie. On AArch64 exit() itself saves two registers there, so that is changed
// too.
//
// So this changes one instruction of each, in this process's own copy. Open MPI and UCX rewrite
// munmap() for the same reason: to hear that a buffer is about to go. journal/decisions/endings.md
// has the options.
#pragma once

namespace gridcast::os {

using ExitHook = void(int status);

// At most once for each process, and for good: forked children inherit it. Throws
// std::runtime_error if the code is not as above, or if the system forbids changing it.
void hook_exit(ExitHook* hook);

}  // namespace gridcast::os
