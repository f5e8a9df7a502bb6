# On one machine, the launcher blames a rank that only followed a slow death

**How it showed.** An independent tester's rank threw, and its handler took 2 s to return 3. The others heard `membership_changed` and returned 1.
On one machine the launcher named one of those, and exited with 1 (4 of 4). On two machines it named the rank that threw (3 of 3), as it did on one with a quick handler.

**Cause.** Ranks note which maps they were told of only on several machines. On one, failures go by the order in which the processes end.

**Still open.** The job fails all the same, and every failure is named. The tester suggests keeping the notes on one machine too. That was not tried.
By reading, it would trade this for another mistake that one machine does not make now: a rank that was told of fewer maps, such as a restarted one, would be blamed though it failed long after another.
Every rank would also write a file during each recovery, a thousand of them in one folder.

**Test.** `jobs.Blame.and_does_so_on_one_machine_too` is expected to fail. `goes_to_a_rank_that_is_slow_to_die_and_not_to_those_that_follow` is the same job on two machines, and passes.

**Since mended.** Ranks keep the notes on one machine too, so there is one rule. A note is written in place, and so changes the folder only once in a process's life.
