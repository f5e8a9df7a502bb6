# A program with megabytes of thread-local data crashed in `join()`

**How it showed.** An independent tester gave a Fortran model a `threadprivate` array of 3.2 MB, under `ulimit -s unlimited`. Every rank died of SIGSEGV as it joined. So did a C program under the drop-in, which ran well without it.

**Cause.** glibc takes each thread's copy of that data out of its stack, which is 2 MB where there is no limit. The library's threads were left a few kB.

**Fix.** As the library is loaded, it adds the data's size to the default stack, if there is over 64 KiB of it. At first it did so only if the data took over half of the stack, and another tester then had an operation on large elements overflow the rest. This covers the threads of the drop-in and of the Python module too.

**Test.** `jobs.UnusualProcess.may_have_more_thread_local_data_than_a_stack_holds`, whose ranks crash without the fix.

**Cost.** In such a program, its own threads get the larger default too, which takes address space.

**Checked.** An independent tester reran the first cases on the first form of the fix, in Fortran and under both hosts' drop-ins, and none crashed. With the final one, 1,000,000 bytes of such data and elements of 256 KiB succeed in 3 of 3 jobs.
