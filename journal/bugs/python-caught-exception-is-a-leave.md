# In Python, a caught exception is a leave unless the communicator is in a `with`

## How it showed

An independent tester joined in a function, which raised. Its caller caught that, and took over a second to exit with 1. The others got `Mismatch`, since
the rank had left, where they were promised `MembershipChanged`. No result was wrong.

## Cause

Python destroys nothing while it unwinds. The traceback keeps each frame and its variables, until the handler is over and the exception is dropped. By then
`sys.exc_info()` is empty, so the communicator seems to be destroyed by a program that goes on. Only `with` is told of the exception.

## Why it is still open

| way out | why not |
| --- | --- |
| A destructor that looks at whether the current instruction ends a handler | It was built, and the tester's rank died. But so did one that only did `del world` in a handler of `Mismatch` and went on, which is promised a leave: the traceback of a failed call holds the communicator too. It would also miss an exception that is kept for later. |
| Let only `close()` and a good exit leave | That breaks the same promise, for every program that drops its communicator. |
| A profiling hook, which hears of each frame's end | It slows every call of the program's, and there is one for each thread, which profilers need. |

`with gridcast.join() as world:` has no such trouble.

## Test

`jobs.Python.a_caught_exception_is_a_death_without_a_with_statement` is expected to fail.

An independent tester reran the first case: `MembershipChanged` with `with`, and `Mismatch` without, as the README says.

It can also hit an exception that nothing catches, if the interpreter takes over a second to exit. `Departures.a_python_exception_is_a_death` once failed so, at a load of 60 beside a build, in a job that took 15 s.
Now a rank waits 20 s more for the exit code once the interpreter's exit handlers have run (`expect_exit()`). With no limit, a last step that waits for a rank which is leaving, such as mpi4py's `MPI_Finalize`, would hang.
`Departures.a_python_exception_is_a_death_if_the_interpreter_is_slow_to_end` failed without that.
