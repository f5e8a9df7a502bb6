# A check of names across restores, and of inner calls

Somebody who wrote neither [the rule for names](../decisions/a-restore-closes-changed-names.md) nor [that for inner calls](../decisions/inner-calls.md) read their code, and tried to break them.
Reading found everything below. The jobs with faults found nothing.

## Found

| what | how it showed | now |
| --- | --- | --- |
| A refused call inside a refused inner batch, as in `row.batch { column.batch { world.barrier() } }` | It took a number between that batch's calls, and the node died of an assertion. | Each such call takes a number of its own. |
| A member drops its communicator while its last inner call is open | The others took it for a deserter, and closed the split for good. No restore gave it back. | A drop says how many inner calls the member had made. |
| Data for inner calls that a node's ranks have yet to make | It lay outside the node's 64 MiB for early data, so it grew with the number of senders. | It counts. |
| A rank leaves inside a batch, after a call of the batch's own | Those in an inner call got `mismatch` after 3 s, where the manual says `refused`. | It abandons the batch. |
| An inner batch outlives the communicator of its outer one | `evicted`, which ended the rank's incarnation. | `refused`. |
| A name is split before the first restore and changed later, and the job is resumed from disk | `reopen()` gave the first teams: a wrong sum, and exit code 0. `05d548f0` does the same. | [The disks list such names](../decisions/names-on-disk.md). |

The last one has no mend within an attempt. Its split is a name's first, and so looks just like one that a program keeps for good, which a restore must not close.
Only the disks can tell them apart. They would have to list the names that were made before the first restore and have since changed or closed, and a restore from an earlier attempt would close those.
An unasked `start_over()` in a resumed attempt has the same cause (read, not run).

## Tried

| jobs | what they did | faults | result |
| --- | --- | --- | --- |
| 60 in C++, of 37 good batches each | Sums of 8 bytes to 3 MB, requests, custom operations, named exchanges, inner batches and claimed workers, on rows, columns, colours and a split of a split. One or two ranks a node, spares, `--restarts`, `rejoin()`. | Deaths, pauses of 1 s and 5 s, abandoned and dropped batches, and ranks that are 3.3 s late, each at a drawn call | Every sum was right for its members, and every batch had one outcome. |
| 40 in Python, each also without faults | Two nested names that change by step, short-lived splits, inner calls from two threads, `save` and `start_save`. Half had a disk that lagged. | One or two deaths around splits, batches and saves; lost states; all processes killed, and the job resumed | The same bits as without faults. |
| 48 in C++, each also without faults | Subgroups that pair up anew, and others for one step that are dropped inside a batch. One or two ranks a node, and spares whose ranks move home. | Likewise, but no resumed jobs | The same bits. Seven first failed without faults, since the program used a name again for the same ranks. They pass once it does not. |
| 5 in Fortran | Batches inside batches, with skips | A death at each of five places | One outcome, and right sums. |
| 20,000 batches with inner calls; 3,000 names, with saves and three restores | | 400 abandoned batches | A rank's memory grew by under 0.5 MB, and by under 40 kB in the last three quarters of the batches and the last half of the names. |

Links were not cut or slowed. An inner call on a communicator that a member has destroyed does give `mismatch`.

Left as they are, from reading:

- A rank that leaves an inner call out and then blocks in a later call hangs the job, as ranks that wait in two communicators always do.
- An inner result's `members()` may be stale if the change failed an earlier request of the outer communicator whose custom operation is still running.
- A communicator that is used only inside batches hears of no change. So its `members()` outside are stale, and its subgroups fail, until a call outside has told of it. The manual now says so.
- Recordings name an inner call's communicator only by a number.

## The tests that those two changes touched

| test | verdict |
| --- | --- |
| `SplitsAcrossARestore.go_back_if_the_whole_parent_has_died`, `SkipsAroundADeath`, `OtherCommunicatorsGoOnInside`, `ASplitASaveAndARestoreInsideAreRefused` | Stricter. |
| `inner_calls_test.cpp`: `go_on_outside()`, both tests of calls that have told of a death, and two that were only renamed | As strict, for the new rule. |
| `InnerCalls.ThatComeAfterAnotherBatchHasGivenResultsLeaveItOneOutcome` | Its new name hid that the outcome is now a success, which nothing asserted. It does now. |
| `ARankThatStrayedAndWaitsOnAnotherCommunicatorHangsNobody` | As strict. It allows exactly one recovery, which is the rule's price. |
| `hidden_deaths.py`, `skips.f90`, `two_components.py`, `batches_in_c.c` | Each old assertion is kept, and some are added. |
| `returns_behind_its_row.py` | As strict. Its row can no longer *finish* the next batch's sum early, so it only calls that. |
| `AModelOutlivesADeath`, with a worker | Stricter with a claim. The old program still hangs, and keeps its mark. |
| The campaigns of batches and checkpoints, and the audit's steps | They check more. The audit asks for a failure's later calls to fail only on one communicator. `ThatFailGiveTheirFailureToTheWholeBatch` covers the others. |
| The history's checker | Looser in batches with inner calls: `refused` need not name every wrong rank. That is what the library does, and the manual had not said so. It does now. |
