# Verdicts on the promises, after the rules were rebuilt

Somebody who wrote none of the code held [the promises](../../docs/promises.md) against records of real processes, with fresh seeds, on 32 cores at a load of 80 to 190.
They also read `begin_timestep()`, the coder's place in the engine, the shared choice of partners, and a part of the launcher's state machine. The verdicts are model-labelled.
No job had over 128 processes, and none ran on a second machine or under a sanitizer.

## What ran

| code | jobs | calls | faults | breaches |
| --- | --- | --- | --- | --- |
| `dba3125e` | 81 of the audit from seed 91000: 60 `steps-*`, and 21 of seven other families | 491,000 | 1,638 | One, of the audit's own (below) |
| `dba3125e` | 24 `ledger-*` from seed 91000, in C, Fortran and Python | 4,164 steps | 124 | One (below) |
| `dba3125e` | Bad weeks 9100 and 9101 | | 13 in the second | None. The first could not stage a power cut, since the copied build lacked a library. |
| With compression, before it landed | 6 of `process-faults` from seed 92001, with data that shrinks | 12,039 | 396 | None |
| Likewise | 9 of a model in Python | 21,844 | 163 | None |
| Likewise | 12 named runs of that model, on four launchers | 76,407 | 84 | None |
| `a5818b41`, with spare rows | 22 of the audit from seed 93000; 6 of the model, which lose whole rows; the ocean on 4x5 with disks | 101,000, and 1,700 steps | 281, and 40 deaths | None |
| `171a2cc7`, with stored names | 9 of the audit from seed 94000; 12 named runs of the model, which now regroups a name that it split before its first restore | 122,000 | 174 | None |
| `429d71b2` with all of compression | 16 of the audit from seed 95000; 5 jobs and 5 named runs of that model | 219,000 | 470 | One, of the audit's own (below) |
| `87d43f64`, with sums in one round | 2 of `process-faults` on 16 rows, and a named run | 8,517 | 100 | None |

That model calls `begin_timestep()`, and then broadcasts unaligned bytes, sums, gathers, trades, and runs a batch with an inner call. Its fields have land of 0, -0, 1e20 and NaN.
Each result had to have the bits of a run without faults, and with compression, in the jobs with no name, that run had `compress` off. All ranks had to agree on `saved`, and no restore to go behind a save or a stop.
The named runs met reboots, power cuts, pauses of up to 8 s, deaths, and stops with and without a death. The library was kept from seeing the host's load, so that it compressed: mostly to 26 to 39%.

## Verdicts

| promise | verdict |
| --- | --- |
| 1 to 3, 5: one outcome, nothing partial, exactly once, order | Held. A pause of 2 s in an all-to-all on 1x24 cost 1 MB with compression, and 4 without. |
| 4: same bits | Held, with compression on and off. |
| 6: no silent shrinking | Held. |
| 7: one map, no conflicts | Held. A slow link and a slow port are still named under compression. |
| 8: no hangs | Held. |
| 9: runs never mix | Held for attempts. Not tried for scripts and namesakes. |
| 10: spares | Held. |
| 11: checkpoints, `begin_timestep()` and `finish()` | Held. |
| 12: a batch is one collective | **Broken in Python**, and mended (below). Otherwise held. |
| 13: disks and named runs | Nothing confirmed was lost. One save was refused for a sound disk, which is mended (below). Unsynced writes were never dropped, so that is not tried. |
| The brief's 1,024 nodes, its window and its 2 GB; the MPI drop-in | Not tried. |

The [known issues](../../docs/known-issues.md) were not tried again, and these verdicts do not cover them.

## Found

- **In Python, a split of another communicator succeeded inside a batch**, and took a number outside it. Splits and saves run on a thread of their own, so that Ctrl-C works, and so counted as another thread's calls. They now claim their communicator first.
- **A save was refused just after a machine had rejoined with a copy of its disk** (`ledger-bad-disks-91001`), which ended the attempt. Its ranks agree on the copy's name in a temporary folder, and the fastest removed that as litter while another read it. The code of `05d548f0` is the same. The test puts that removal after the slower rank's renaming.
- **The audit took a loss of four nodes for one of a single node** (`steps-timed-91002`). They were killed between a restore's commit and their lines about it. The check now counts each rank's latest holder too. Somebody else read that change, and found it right. All 43 forgeries are still caught.
- **The audit's player without a launcher gives a sound job the exit code 1** (`spares-everything-95001`). A spare took an evicted node's ranks, whose processes exited with 1 as they must, and the job ended before the player had restarted them. It keeps each process's last code. Every rank finished, and all other checks passed. **This is not mended**, and has no test.
- **`begin_timestep()` is not refused on all ranks inside a batch of only some.** It fails that batch and takes no number, so the others wait for those ranks' next call on the world. The manual says so. To reach them it would need a number outside the batch, which promise 12 forbids. With a request open on one rank it was refused on all, and named that rank, in every job above.

## The changed tests

These were judged by their diffs alone.

| test | as strict? |
| --- | --- |
| `LocalRankMemory`, `FreshStarts`, `Partners`, the column of idle spares, takeovers, the drop-in over TCP, `disks.pml`, the audit's early deaths | Stricter. |
| The schedules' count of votes | New. Its later excuse, for a lowest member that is isolated and lives, is the manual's rule. It does not check that the lost half was restarted. |
| The stepper's members of a failed inner call | Yes. The client was wrong, and it opens batches only on the world. |
| The audit's and the schedules' timed saves | Only additions. The other styles' draws are unchanged. |
| `bulletin_test`, `host_disk_test` | Yes. Only the set-up differs. |
| Three tests of a finish's record, with `no-finish` | Yes. They run the old program again, so they say nothing of `finish()`. |
| The launchers' simulator, on lost letters | **Looser** than when it was written, though new since `05d548f0`. Any machine's broken disk or restart excuses every host. |
| A known issue that hides is skipped | **Looser**, on purpose. A mark now outlives its bug unless somebody sets `KNOWN_ISSUES_MUST_SHOW`, and CI does not. |
| The journal's index need not list bugs | **Looser**, on purpose. No promise depends on it. |
| The launchers' simulator, on a refused host's last report | Excuses one more moment. Read, and not judged. |
| Stored runs | Yes for `b901ad5f`. Those of `05d548f0` are new. |
| Refused words for `spares`; a machine of spares; `holders.pml` | Yes, or stricter. |
| Tests that gained `compress off` | Yes for raw bytes. But no test now bounds an all-to-all's memory, or finds a slow real port, with the default. |

## The last changes to tests

A further independent check read these, and ran nothing.

| change | verdict |
| --- | --- |
| `DisksWithoutRanks.are_read_when_both_files...` retires its nodes in another order | As strict. It still fails unless its case is staged. |
| The launchers' checker counts a refused host's last report (`72a31f87`) | Slightly looser. Others may exit on that stale report long after the folder is back. |
| It excuses letters that are lost with a disk (`2f2b27a4`) | **Too wide.** One broken disk or exit with 69 near the end excuses every host. It should excuse only a host that exited so after its letter came, or one whose messengers were all lost. |
| `ALongFile.*` | A fair replacement, with gaps: no spare reads a long copy, or an empty one, and then gets rank 1. The refusal's test checks no sums. |
