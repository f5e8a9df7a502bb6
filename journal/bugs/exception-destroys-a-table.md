# An exception destroyed a table that an open operation used

## How it showed

Rank 1 started a sum whose custom operation referred to a table, declared after the request, and then threw. The table was
destroyed first, a slow destructor came next, and the others had a wrong sum as a success in 3 of 3 jobs.

## Cause

The operation runs on a thread of the library's, which knew nothing of the exception until the request was destroyed.

## Fix

That thread now reads the count of exceptions that the C++ runtime keeps for the thread that started the request, before the
operation and again before its result is used (`client/unwinding.hpp`). While that thread unwinds, or is in a new `catch`, the
operation waits. A request that is destroyed meanwhile ends its incarnation first, so nothing made from junk leaves the node. An
unrelated exception only delays the operation until its handler ends.

That left a destructor that waits for the request. With the table declared before it the program is correct, and with the table after it the sum was wrong. The
library saw the same calls from both, so it had to look at what the operation gives. Now a hook hears of each throw before anything is destroyed (`os/throw_hook.hpp`), and
takes a snapshot of the process (`os/snapshot.hpp`). Each later use of the operation is made both there and in the rank. If the bits agree, the result is what the operation
gave as things stood at the throw. If not, the node ends its incarnation before the result can leave. That also covers a wait after the handler has ended, a rethrow, and a table of
another thread's. And it lets an operation go on after 30 s wherever the handler waits, which ends [a hang](long-handler-gave-a-wrong-sum.md).

| not chosen | why not |
| --- | --- |
| Fail every such call | It evicts the correct program too. That is now done only where the snapshot gives no answer. |
| Have another rank run the operation | All ranks often throw together, and then there is none. |
| Replay a sample from before the exception | There is none if the others call late, as in the test, unless `start()` waits for an operation on invented operands. And `free()` spoils only a few entries of a table, which a sample would miss. |
| Use the snapshot's result alone | Another thread may have been halfway through changing what the operation reads. |

**Where the snapshot gives no answer**, as when the operation reads a file or needs another thread, the two programs look the same again, and one outcome must serve both.
At first the result stood unchecked if the exception was over. A developer's test of that (`one_that_needs_a_file_does_not_use_a_destroyed_table`) gave a wrong sum as a success. Now
no result stands unless the snapshot confirms it: the node ends its incarnation, and the call fails alike on the others. So that an operation may still log, the snapshot's files
lead to `/dev/null`. It is not given the files to read, since a destructor may have changed them for both.

A mutex, or [a `FILE`'s or the allocator's lock](logging-operation-was-evicted.md), that was held at the throw is taken from its holder there (`os/lone_thread.hpp`). If the holder then finishes its change, the answers may differ, or the snapshot [may crash](logging-operation-was-evicted.md#what-is-left). If it never does, [they agree](#a-step-that-the-throw-skips).
A correct program that changes its table after the throw leaves the same memory as one whose destructor does, and is evicted too.

A `zero_copy` call is not guarded. Two more gaps were at first only written down as limits. A developer's tests showed a wrong sum for each:

- *A table in shared memory* was destroyed in the snapshot too. The snapshot now copies such mappings before the throw goes on (`os/unshared_memory.hpp`), up to 64 MB, and makes the rest
  inaccessible, so that an operation that needs them gets no answer. A copy without a bound could take all of a machine's memory at each throw, on each rank.
- *A program with libstdc++ linked in* threw past the hook. Its own imports are now changed too. If it also carries the unwinder, the hook sits on the loader's `_dl_find_object`, which that calls for each frame.
  Other libraries' imports are left alone: one may be half loaded, be bound to another unwinder, or come after the call has begun. If they carry a C++ library, their throws are [heard in the shared unwinder](librarys-throw-goes-unheard.md), or not at all.

The snapshot cannot hold what lies outside the process. A file that the operation opens by name or has mapped for reading is the same for both, and another process's exception is not heard of.
To the rank, a destructor's change there is a correct program's change, such as another process filling the table before its first use.

## Test

`jobs.Unwinding.an_operation_does_not_use_a_table_that_an_exception_has_destroyed`, and for correct programs
`jobs.Unwinding.a_request_that_outlives_an_exception_goes_on`. `a_destructor_that_waits_does_not_use_a_destroyed_table` and each case of
`nor_does_a_later_wait_or_a_helper_threads_call` gave wrong sums without the snapshot. `a_handler_may_wait_for_an_operation_that_writes_to_a_file` lost its node while the
snapshot's files were closed. `nor_is_a_destroyed_table_used_that_lies_in_shared_memory` and `a_program_that_carries_its_own_libstdcxx_is_guarded_too` gave wrong sums before their mends.
What is left is shown by `a_handler_may_wait_for_an_operation_that_reads_a_file`, `an_operation_may_need_another_thread_after_an_exception`,
`a_table_may_lie_in_a_large_shared_mapping`, `so_is_one_by_a_library_that_carries_its_own_unwinder`, `a_table_may_be_filled_after_an_exception_and_before_its_first_use` and `an_exception_costs_no_copy_of_what_the_program_changes`, which are expected to fail.
The second and third of those passed while results stood unchecked.

An independent check tried correct programs on the snapshot. Logging, counters and `thread_local` scratch space held. These did not, and each test failed before its mend:

| what happened | now | test |
| --- | --- | --- |
| A sum of `long double`s through `Call::combine` got its rank evicted, since it copied padding from the stack. | If the bits differ, the snapshot runs it again on other litter. Bits that [follow the litter](scratch-space-passed-for-padding.md) are not compared. | `an_operation_may_leave_junk_in_its_padding` |
| A mutex that was held at the throw evicted a correct rank, and let a destroyed table pass. | It is taken from its holder. | `a_handler_may_wait_for_an_operation_that_needs_a_lock_that_was_held_at_the_throw`, `such_an_operation_does_not_use_a_destroyed_table` |
| A wait for another thread held the call up for 20 s. | It is seen in 0.1 s. | `a_snapshot_that_waits_for_another_thread_holds_nothing_up` |
| An operation that missed its file called `exit()`, which ran the program's handlers in the snapshot. | It ends before them. | `an_operation_that_exits_in_the_snapshot_runs_no_exit_handler_there` |
| For lack of memory, the kernel was as likely to kill the rank as the snapshot. | The snapshot goes first. | `the_snapshot_is_the_first_to_be_killed_for_lack_of_memory` |

At first another thread's throw could take the snapshot before the operation was in its place, which evicted a correct rank.
`another_thread_may_throw_just_as_a_call_begins` showed that in 1 of 3 jobs.

An independent check of the first fix found [two more bugs](long-handler-gave-a-wrong-sum.md), and added `nor_does_one_of_a_local_rank`, since no
test had run the guarded operation outside a node's leader.

## Cost

A request with a custom operation makes no progress on its node for 30 s, while its thread is in a handler and does not wait or test.
A request that is destroyed by an exception at just the moment when it finishes may end its incarnation needlessly.

The first throw during such a call costs a fork, after up to 0.1 s for a use that is running. The thrower then waits until the snapshot has copied its shared memory. In a rank of 1.5 GB, on a crowded host, that took 60 ms, and then rewriting it all took 1.6 s.
Until the call ends, each page that the program changes is held twice, and
each use runs twice, or waits 20 s once if the snapshot hangs. An operation that does not repeat its bits, such as one that rounds at random or leaves an address in a struct's padding, gets its rank
evicted after any exception. `custom()` now clears padding. After 30 s in a handler, or once the program waits, an operation may run on a table that is gone, and crash its rank, as it could before the fix
(`a_table_that_is_unmapped_does_not_crash_its_rank`, which is expected to fail). To the others that is a death like any other. Only running the operation tells whether it crashes. A trial in a second
copy would cost a fork for each use, and the table could still go between the trial and the use.

## Why the fix stays, though it brought these

Each is new since `24e4f93`, and each would go if the fix were undone. But the old bug gave every other rank a wrong sum as a success, and nothing told them. None of these does.

| what the fix brought | why it is not mended | why the old bug was worse |
| --- | --- | --- |
| A correct rank is evicted if its operation cannot run in the snapshot. | A process cannot be copied with its threads, or with the world that it reads. To trust the result then is the old bug. | The call fails alike everywhere, the rank says why, and it can rejoin. |
| So is one that changes its table after the throw. | Its memory is that of a program whose destructor does. | Likewise. |
| Pages that the program changes are held twice. | Nothing says which of them the operation will read. | It costs memory until the call ends. If that runs out, the snapshot is killed first, and the rank is evicted. |

Each needs a throw while a call with a custom operation is open, and `zero_copy` declines all three.

## A later check

An independent tester reran the first case, and linked the test program in eight ways with libstdc++ or the unwinder in it (GNU ld, gold and lld, with and without PIE). All 56 jobs came out as promised. It found two bugs in the snapshot:
an operation whose scratch space was half filled at the throw passed a destroyed table off as padding (a wrong sum in 5 of 5 jobs), and one that logged or allocated was evicted once unconfirmed results no longer stood.
`a_snapshot_that_waits_for_another_thread_holds_nothing_up` is less strict than it was, since it accepts a failure. Its old assertion is now the known issue `an_operation_may_need_another_thread_after_an_exception`.
The two tests with a file are as strict, and now cover writing and reading apart.

## A step that the throw skips

An independent tester's program held a mutex until it had set its operation's weight, and threw before it did. The sum of 3 and 4 came out as 0, as a success, in 2 of 2 jobs, and in 1 of 1 on `e07fd12`.
That is what the program's operation gives: its weight on that rank was 0 throughout the call, and nothing was destroyed. With a branch in place of the `throw`, so that no exception is involved, a developer
got the same 0 in 2 of 2 jobs. So it breaks no promise, and the values that an operation has captured are not compared between ranks.

To fail whenever the snapshot takes a mutex would catch this program, but not the one with the branch, and would evict correct ones that only log under a lock, which look the same.
The documents had claimed more, and now say this. They had also said that all of glibc's own locks are taken. Its read-write locks are not: the same tester's operation, which called `strerror()` beside
a thread in `setlocale()`, was evicted in 5 of 7 jobs. That is the known issue `an_operation_may_need_a_shared_mutex_that_was_held_at_the_throw`.

## Closed

The mechanism above is gone: [operations own what they use](../decisions/operations-own-what-they-use.md).
