# A throw by a library with its own libstdc++ went unheard

**How it showed.** A developer's test: a shared library with a hidden libstdc++ threw, the exception [destroyed a table](exception-destroys-a-table.md) that an open operation used, and the others had a wrong sum as a success.

**Cause.** Throws were heard only in the shared libstdc++ and in the program.

**Fix.** Such a library still hands its exceptions to `libgcc_s`, which looks up each frame through its own import of `_Unwind_Find_FDE`. That entry is now changed too. The first frame of a throw is
`_Unwind_RaiseException`'s own, so only an address in that function counts, and a backtrace or a thread's exit does not. No other library is touched, so one that is loaded in mid-call is heard as well.

**Test.** `jobs.Unwinding.so_is_a_throw_by_a_library_that_carries_its_own` was expected to fail, and now passes. It has two more cases, in which the library is loaded in mid-call and catches its own exception.
One gave a wrong sum before, and the other is a correct program. `a_backtrace_or_a_threads_exit_is_not_taken_for_a_throw` guards another.

**Cost.** Such a library's throws now cost what others do: a snapshot, and the place of a rank whose operation cannot run there. So does anything else that `libgcc_s` raises, in any language.
Once a process has made a call with a custom operation on copies, an ordinary throw passes the hook twice, which is three more system calls.

**What is left** is a library that carries an unwinder too, or uses another, such as LLVM's (`so_is_one_by_a_library_that_carries_its_own_unwinder`, which is expected to fail). That has no whole fix.
An exception that it catches itself may call nothing outside it but `malloc` and the loader's search for a frame, which a backtrace calls too. Its imports could be changed only once it is loaded, and it may be loaded,
and throw, in mid-call. Two narrower ways were not built. To change the imports of every library that is loaded as a call begins would write into some that another thread has half loaded. To listen where libstdc++ looks at a frame
would hear only the exceptions that leave the library, and would take each thread's exit for one.

An independent tester had such a library throw beside open sums, from the calling thread and from another, and every sum was right. Backtraces, also from a profiling signal, and cancelled threads cost no rank its place.
The new and changed tests passed 40 times in parallel.

## Closed

The mechanism above is gone: [operations own what they use](../decisions/operations-own-what-they-use.md).
