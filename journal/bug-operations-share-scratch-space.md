# Two operations that shared scratch space gave a wrong sum

**How it showed.** A sum and a maximum were open at once, on two communicators, and both operations kept an operand in one variable. The sum
succeeded with a wrong value. At `24e4f93` it was right.

**Cause.** [Each communicator got a thread](bug-slow-operation-holds-up-other-calls.md), and only operations
[with one signature](bug-operation-runs-twice-at-once.md) took turns.

`24e4f93` ran one operation at a time, but did not promise to. Its header said that an operation "runs on a thread of the library's, or on any that is
inside a call, and may take any time", and its limits that a slow one "only delays the calls that need it". Yet nothing warned a program with one thread that
its functions might meet. The drop-in was never at risk: it runs an operation on the thread that made the call, and takes only blocking calls. So two meet only
under `MPI_THREAD_MULTIPLE`, where they do on the hosts too.

**Fix.** All of a rank's operations take turns (`runtime/operation_turns.hpp`). One may be waiting for the other's call, so a use that has taken a second
and is asleep may be overtaken. Its result is then thrown away, and it is run again on its own operands. So is the one that overtook, if the sleeper's CPU clock
has moved meanwhile. A sleeper that is overtaken every time, as behind a lock that the program keeps taking, stands once two tries agree.

**What is left has no fix.** Nothing says what memory an operation uses, or what it waits for. Take a use that has not returned after any time T, and
another operation that is due.

- *The first is asleep.* In one program it waits for a lock that is held across the second's call, so the second must run. In another it wakes by itself
  just after T, and has left something half changed that the second reads, so the second must not. Running the second and checking it later is no way out: the
  first program goes on only once that result has been given as a success. Nor is a copy of the process, which is as half changed. Another rank could run the second,
  but every rank may be in the same state. The first program was promised to work and the second was not, so the second is the one that is left.
  An operation that hands its work to other threads, and sleeps meanwhile, is of that kind too. So is one that frees scratch space that a sleeper points to.
- *The first is computing.* In one program the two share nothing, and the second was promised not to wait. In another they share scratch space. Stopping the first
  for a while would only make it a sleeper, at any instruction. Here a wait is chosen over a wrong sum. One that polls is of this kind, if it wakes during each use of the second.
  That two such tries agree shows nothing, since a sleeper that wakes at each element spoils both alike.

**Test.** `jobs.SharedScratch.*`. The three that pass gave wrong sums before, and at `24e4f93` the one with a lock hung.
`one_that_overtakes_does_not_find_what_a_sleeper_has_left` and `one_that_computes_for_long_does_not_hold_up_another` are expected to fail.

An independent check found that a poller hangs a rank if it waits for a call whose operation outlasts a poll, as it did not before the turns. `nor_does_one_that_polls` shows that, and is
expected to fail. Overtaking only a sleeper that waits for a mutex would make the wrong result rarer, but would hang `jobs.HeldOperation.*`, whose operations poll for a file.

**Cost.** A rank's operations no longer use several cores. A call with a custom operation waits up to a second for another's that sleeps, or twice that one's time if it is being
run again, and for as long as one computes. A use that is overtaken runs at least twice. Calls with built-in operations wait for none.
