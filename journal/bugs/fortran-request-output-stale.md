# Optimized Fortran read a request's output before the wait

**How it showed.** An independent tester called `wait()` inside the loop that used the result. At `-O2` and `-O3` the program got the output's old value, as a success, in every run.
The project's own tests declare their buffers `asynchronous`, which hid it, but no document asked for that.

**Cause.** The interface of `gridcast_buffer` lacked `target`. gfortran then tells the optimizer that the address does not escape, so that no later call can change a local variable.

**Fix.** It has `target`. So have the other arguments through which an address passes: those of `c_describe` and `c_issue`, and the buffers of `start`, `move` and `issue`. Those were not seen to do harm.
The blocking calls' buffers had it already, and the only `pure` interface is `strlen`'s.

A routine of the program's that returns with a request open must itself declare its dummy arguments `target`, since its caller is compiled without sight of the library. [The guide](../../docs/languages.md#fortran) now says so.

**Test.** `jobs.Fortran.an_optimized_program_reads_a_requests_output_after_the_wait` fails without the fix. It also passed, by hand, with the module and the program optimized together by `-O3 -flto`.

**Cost.** Programs must be compiled again.

**An independent check.** The first case passes in all five builds. So did the requests of a program built with `-O2`, copying and `zero_copy`, closed by `wait` or by `test`, under kills and pauses.

**Still open, with no fix in the library.** The guide first said that `asynchronous` on such a dummy argument would do as well. An independent tester followed it, and read the old output in every run at `-O2`.
gfortran 12 heeds only `target` there, or `asynchronous` on the caller's own variable, which the standard asks for. The caller is told by the program's own interface that the address does not escape,
and `wait()` is not given the buffers, so nothing that the library declares or does can reach it. The guide is corrected, which is a weaker promise.
`so_it_does_if_another_routine_started_the_request` has the two ways that work, and `it_is_enough_that_the_starting_routines_buffers_are_asynchronous` is expected to fail.

What was left open here went with [the typed module](../decisions/typed-fortran.md).
