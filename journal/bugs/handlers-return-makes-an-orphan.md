# A handler's `return` made an orphan of what its exception had unwound, and a close beside a waiting thread hung

**How it showed.** An independent tester of [the fix for unwinding](reopen-unwinding-with-a-call-open-closes-for-good.md) found three programs that had run rightly before it, 5 of 5 each.

1. An exception unwound a child, and `catch (...) { return 1; }` then destroyed its parent. After the restart the world gave that child in place of a true orphan of its name, and a sum of nine ones succeeded with 1.
2. A caught exception destroyed a communicator while another thread waited for a call that could end only once the others had heard of that. The job hung.
3. All ranks left a scope by a caught exception, and one came back before the others' next call. It was given that scope's namesake, and the others hung. If the scope had held a live child's parent, it was given nothing.

**Cause.** That fix tells the node nothing of what an exception unwinds. But it did tell of the parent, and a dropped parent with an unmarked child looks closed. And it kept silent even while a thread was waiting.

**Fix.** After an exception, later closes are kept back too, until the rank calls or waits.

**Tests.** In `jobs.Communicators`, `a_handlers_return_does_not_make_an_orphan_of_what_the_exception_unwound` fails without the fix.

**Cost.** After a caught exception has destroyed any communicator, plain closes go unheard too until the next call.

**Still open.** The third. Until its next call, a rank that has caught an exception looks like one that is failing, and taking it for the former gave wrong sums, which is worse.
`reopen_passes_over_a_namesake_that_all_have_unwound_and_survived` and `it_finds_the_child_of_such_a_parent` are expected to fail.

**An independent tester** ran the first two cases again, and 10 of 10 jobs were right. So were 70 random jobs that reopen after exceptions and kills, of which 4 had the seed that fails before the fix.
But the fix has two regressions, each in 5 of 5 jobs, and in none with the `Session::close()` of `291c6b2`:

- **The cost above is a wrong answer.** One thread waits for a call, while another's exception unwinds the later of two namesakes and its handler calls `exit(1)`. The restarted rank was given the older,
  and the others had a successful 1008 for nine ones. With no waiting thread, or with SIGKILL, the sum was 9. A waiting thread might tell of such closes only after a grace, which was not tried.
- **Unrelated closes are kept back too.** All ranks handle an exception that unwinds one communicator, and then destroy another plainly. One is killed, and is back before the others' next call.
  If the second was a later namesake, that rank was given it and had `mismatch`, and the others hung. If it was a parent, `reopen()` gave nothing for its live child. Without the exception both were right.

**The fix of the second was undone.** It told the node at once if a thread was waiting. That ended the hang, but gave the wrong sum above, which is worse. `a_rank_that_fails_while_its_other_thread_waits_closes_nothing`
fails with it. So the hang is open, and `so_does_one_whose_other_thread_is_waiting_already` is expected to fail. Telling the node after a delay was not tried, and would still be wrong for a slow handler.
The plain closes that go unheard are open too: `it_passes_over_one_that_all_have_closed_after_such_an_exception`.

**An independent check of the undoing (`7da3271`).** The wrong sum is gone in 5 of 5 jobs, the orphan has not come back, and 62 fuzzed jobs held. The changed `so_does_one_whose_other_thread_is_waiting_already` still shows its bug,
and is as strict. It hangs in 3 of 3 runs, and in one that was given 25 s. With the `Session` of the commit before, it ends with `mismatch` within its 5 s, 3 of 3, and the new test of the wrong sum fails.
But the README of that commit says too little of two things, each seen in 3 of 3 jobs:

- **The hang is wider.** It also comes if the communicator is destroyed plainly, after a caught exception has destroyed another. That is new: before the undoing, and before closes were kept back, it gave `mismatch`.
- **Another thread can still cause the wrong sum**, 1008 for nine ones, as it could before. It does if it polls with `test()`, if it begins a call during the handler, or if it waits while the rank destroys the later
  namesake plainly and exits with 1. That is the known issue of a failing rank that still calls or waits, whose entry lost the words "or on another thread".

Each of those now has a test that is expected to fail. The hang's is `so_does_one_that_destroys_it_plainly_after_a_catch_beside_such_a_thread`, whose job ends with `mismatch` if the exception is left out.
The wrong sum's are [with that issue](reopen-unwinding-with-a-call-open-closes-for-good.md). The scenes with a waiting thread used to give it 2 s to begin its wait. They now also see that it sleeps.
