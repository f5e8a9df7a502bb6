# A rank that failed with a call open closed its communicators for good

**How it showed.** In an independent tester's program a rank had a request open when an exception unwound the later of two namesakes. Restarted, it was given the older, and the others had a successful 1008 for
nine ones (5 of 5 jobs, and none with SIGKILL). The same happened with no request where closing is not put off: in a forked process, or under another launcher.

**Cause.** `Session::close()` closed at once in those cases, for fear that there might be no next call to take the word along.

**Fix.** What an exception unwinds is not told to the node at all, under any launcher, until the rank next makes a call or waits for one. Up to then the others see just what a kill would show them. That also ends
[the open case](reopen-passes-over-what-was-unwound.md) of a member that is yet to die, if it fails by an exception. Nor does an open request make any other closing prompt, unless a thread is waiting for a call.

**Tests.** In `jobs.Communicators`, `a_rank_that_fails_with_a_call_open_closes_nothing`, `nor_does_an_exception_where_closing_is_otherwise_not_put_off` and
`it_does_so_if_an_exception_is_what_that_member_fails_by` fail without the fix. `one_that_goes_on_to_wait_for_that_call_does_close_it` guards against a hang.

**Cost.** A rank that catches the exception and goes on looks like a failing one until its next call or wait. A member that is admitted meanwhile is given the unwound communicator in place of an older namesake.
No call on that can succeed, so it gets `mismatch` and no wrong answer. A member that is calling on it hears of the mismatch only then, too. A wait that another thread had already begun does not count, which [can hang the job](handlers-return-makes-an-orphan.md).

**Still open.** A destructor or handler that calls or waits does close what was unwound, though the rank then dies. Holding the word back longer would hang the job, since the others may be in a call on the unwound
communicator, and must fail there before they come to this one. `nor_does_one_whose_destructors_make_a_call` is expected to fail.
Another thread does the same if it polls or calls, or if it waits while the rank fails without an exception. For those, `nor_does_one_whose_other_thread_polls`, `nor_does_one_whose_other_thread_makes_a_call`
and `nor_does_one_that_fails_without_an_exception_beside_that_thread` are expected to fail.

**An independent check** found the first case mended, also with ranks started by hand. Jobs without faults that destroy communicators with requests open, or in a caught exception, ran as before: in C, in Python,
on three threads, and under both drop-ins. But it found three regressions, each in 5 of 5 jobs, and in none before the fix:

- An exception unwinds a child, and the handler's `return 1` then destroys its parent. Only the parent is marked, so the world stands in for it and gives that child for a true orphan. The restarted rank had a
  successful 1 for nine ones, and the others waited. Python does the same if only the child is in a `with`. So did 1 of 30 random jobs that fail in this way, by the look of it.
- One thread waits on the world while another's caught exception destroys a communicator on which the other ranks are calling. They used to get `mismatch`, and now the job hangs, with no fault.
- All ranks leave a scope by a caught exception, and one is killed and is back before the others' next call. If the scope held a later namesake, that rank gets the `mismatch` that is named above, but the others wait
  on the older one without an error. If it held the parent of a child that lives on, the world's `reopen()` gives nothing for that child.
