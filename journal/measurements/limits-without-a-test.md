# Limits that have no expected failure

Each open bug has a test that is expected to fail. These limits of the manual and the journal were weighed for one, and got none. The verdicts are by reading, unless they give a run.

## By design

| limit | why |
| --- | --- |
| `gridcast run` begins afresh if all its checkpoint folders are empty or unmounted. | That looks exactly like a first start. Promise 13 covers a job that finds any of its disks, and a named run, which has its test with all disks unmounted. |
| A job is `isolated` for good if over half of its nodes die, or stay cut off for `isolation-timeout`. | Promise 7 demands it, so that two sides never both go on, and tests hold the job to it. This is less than going on with any survivors. A named run gets past it from disk. |
| A rank and its partner are both lost before a restore has remade the copies. | Memory has two copies, and `no_checkpoint` says so. A grid of one row, or a machine with over half of the nodes, takes the majority along anyway. But [nodes that retire together](../bugs/stalling-nodes-retire-together.md) are a bug. |
| A failure does not zero the output in Fortran, in a batch, or in a buffer that cannot be trusted. | Promises 2 and 12 and their limits say so. The call still fails alike on all. |
| A job that has lost more nodes than it has spares waits. | Promise 10: no collective goes ahead while a rank has no holder. That it may [spin meanwhile](../bugs/restore-spins-while-spares-are-short.md) is a bug. |
| A save gets its rank killed where the kernel overcommits. | The allocation succeeds, so the library has nothing to refuse. The others see a death. |
| All wait for a rank that never calls. | It looks like one that computes. Deadlines and `rank-timeout` end the wait, and no default suits every model. |
| A rank whose standard error is blocked ends late, and so is restarted late. | It waits for its last lines, as [the manual says](../../docs/observing.md). In the two jobs that showed it, the audit itself was blocking the log. |
| A start by hand gives up if a founder is replaced, or a rank dies before it has joined. | By promises 7 and 9 that is an error at start-up: a replacement might be another job's. `a_founder_gives_up_if_its_neighbour_is_replaced` demands it. |
| A node is evicted whose only link damages 95% of its long packets, is slow to reconnect, and has a pausing sender. | Such a link cannot be told from one that loses them all, which counts as cut after 10 to 20 s. `damaged_data line 500 pausing lossy` left the node out after 12 s. With 400 ms to reconnect it stayed, and no sum ended in 65 s. The scene once reported an eviction only if the paused node heard of it in time, so its tests could not fail. The survivors now report it. |
| A rank hangs that reopens a nested communicator only through its closed parent. | [The whole path](../../docs/api.md#names) finds it, so the error is the random client's. Seed 9002002320 hangs at `b901ad5f`, and passed at `b9f199b0` with that client unchanged. Why was not traced, and is no sign of a fix. The client now tries the whole path. |

## Covered by another known issue

| limit | where |
| --- | --- |
| Two jobs are taken for one if they differ only in what a flag lets differ, or a script's first run repeats a command. | To the library these are jobs with one name, command, folder and environment: `start_nothing_if_only_a_file_that_they_read_differs`. |
| Custom operations differ in their captures or globals, or share a signature. | With [those whose tables differ](../bugs/operations-with-other-tables-pass-for-one.md). |

## Cannot be made to show every time

| limit | why |
| --- | --- |
| A node leader held 55 MiB beyond its buffers, and once 51, where the audit allows 48. | It was [the links' rings](../bugs/leader-keeps-its-rings-pages.md), and has tests now. |
| A survivor grows by 3 to 8% in 300 deaths. | [No leak showed](memory-through-deaths.md). The growth is 100 to 200 kB of glibc's heap, takes minutes, and differs from run to run. The [leak in Fortran](../bugs/fortran-skip-leaks-allocations.md) is a bug. |
| Threads that make MPI communicators hang under the drop-in. | [A few jobs did, and hundreds did not](../bugs/unsettled.md). Open MPI alone hangs in the same function. |
| A starved host loses healthy nodes or links. | [It was never traced](../bugs/unsettled.md), and took a load that would fail the tests beside it. |
| On AArch64, a rank that exits in a call on `main`'s arrays may spoil a sum. | Only the hook's own test runs there, under QEMU. The same with [`exit-hook` off](../bugs/unhooked-exit-spoils-a-sum.md) has a test. |
