# Two operations that shared scratch space gave a wrong sum

**How it showed.** A sum and a maximum were open at once, on two communicators, and both operations kept an operand in one variable. The sum
succeeded with a wrong value. At `24e4f93` it was right.

**Cause.** [Each communicator got a thread](slow-operation-holds-up-other-calls.md), and only operations
[with one signature](operation-runs-twice-at-once.md) took turns.

`24e4f93` ran one operation at a time, but did not promise to. Its header said that an operation "runs on a thread of the library's, or on any that is
inside a call, and may take any time", and its limits that a slow one "only delays the calls that need it". Yet nothing warned a program with one thread that
its functions might meet. The drop-in was never at risk: it runs an operation on the thread that made the call, and takes only blocking calls. So two meet only
under `MPI_THREAD_MULTIPLE`, where they do on the hosts too.

**A first fix, which was undone.** All of a rank's operations took turns, but one that had taken a second and was asleep could be overtaken, since it might be waiting for
the other's call. Whichever might have been disturbed was run again. That saved scratch space, but not state that the sleeper had left half changed: the one that overtook
read it, and gave a wrong result as a success. It also [cost a node its place](overtaken-operation-costs-a-node.md). So the cure for a hang had brought a wrong result, which is worse.

**Fix.** A turn lasts until the use returns (`runtime/operation_turns.hpp`), as at `24e4f93`. No operation is run again for another's sake. The rest of
[the cure](slow-operation-holds-up-other-calls.md) stays: a slow operation holds up no call without a custom operation, no `test()` or `wait_for()`, and no other rank's links.
The drop-in's operations take no turns, so an MPI program's may wait for each other as they may on the host.

**What is left has no fix.** Nothing says what memory an operation uses, or what it waits for. Take a use that has not returned after any time T, and
another operation that is due. In one program the first waits for a lock that is held across the second's call, or polls for its result, so the second must run. In another it goes on by itself
just after T, and has left something half changed that the second reads, so the second must not. Both may be asleep on a mutex, or both computing.

- Running the second and checking it later is no way out: the first program goes on only once that result has been given as a success.
- A copy of the process is as half changed.
- Another rank could run the second, but every rank may be in the same state.

So one of the two programs must suffer, and a wait is chosen over a wrong sum. A deadline does not end that wait, since a call has no outcome while its operation may yet run.

**Test.** `jobs.SharedScratch.*`. `another_does_not_find_what_a_sleeper_has_left` gave a wrong result under the first fix, and `two_operations_take_turns` before it.
`jobs.DropIn.an_operation_may_wait_for_a_lock_that_is_held_across_another_threads_sum` hangs if the drop-in's take turns.
`one_may_wait_for_a_lock_that_is_held_across_the_others_call`, `one_that_computes_for_long_does_not_hold_up_another` and `nor_does_one_that_polls` are expected to fail.
The first of them passed under the first fix. So did `jobs.HeldOperation.*` with a custom operation in the holder's other sum, which now has a built-in one.

**Cost.** A rank's operations do not use several cores, and a call with a custom operation waits for any other's that is running. Calls with built-in operations wait for none.
A local rank's calls, and its leader's requests for an operation, say whether it takes turns.

**Checked.** An independent tester reran the three first cases of a slow operation, which held. A program built against `24e4f93` gave a wrong result while the flag for turns lay in `Call`'s padding, and is right in 3 of 3 jobs now that it is gone.
The lock's test and `HeldOperation`'s are not as strict as before: the first is expected to fail, and the second no longer gives the holder another custom operation. That is the price above, and the README lists it. The other renamed tests assert what they did. But the operations of `dirties`, `throws` and `destroys` now sleep for 4 s and not 60, and the last two only on rank 0. They slept to be overtaken, and nothing overtakes them any more.
