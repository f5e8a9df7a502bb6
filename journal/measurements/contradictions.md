# Where the documents contradicted each other

An independent list of the promises at `b901ad5f` named twelve contradictions. Ten are settled, and two stand for open bugs. The verdicts are by reading, unless they give a run.

| contradiction | what is true | what changed |
| --- | --- | --- |
| One error and one number on all, but ranks may make different numbers of failing calls | Both. Every number before the restore fails alike on each rank that uses it. | Promise 11 says so. |
| A pause costs no memory, but 400 MB of an all-to-all may wait | The promise, since [a relay's share is bounded](../bugs/pause-in-an-all-to-all-fills-a-relay.md). | The figure left `algorithms.md`. |
| A failure zeroes its output, but not if an open request has it | To zero it would spoil that request's result. | The limit on outputs that cannot be trusted names this case. |
| Every launcher has the same code, but not after a failed write or a freeze | The job's verdict is the same. A launcher may also fail by itself, or be lost. | `cluster.md` says so in one place. |
| A rank that exits with 0 after `evicted` is not restarted, but comes back as a spare | Each holds for its kind of job. On 2x3 with a column of spares and `--restarts 2`, a rank that was stopped for 6 s came back as a spare. | `cluster.md` names the exception. |
| What `reason()` is for | `refused`, `mismatch`, and a deadline that passed with no spare. | Both headers |
| What `left()` and `came()` are for | `restore_needed` too. | The header |
| Which thread runs a custom operation | The library's, or any that is inside a call. | `gridcast.h` |
| The drop-in survives no death, but a killed process is noticed | Both: the job ends, and does not hang. | Nothing |
| A checkpoint outlives any one disk, but two machines may need `--lost-disks` | The checkpoint is whole. One disk of two [cannot show that it is the newer](../bugs/a-snapshot-of-one-of-two-disks-takes-a-run-back.md), so a person may have to say so. That wait is a known issue. | Nothing |
| No hangs, but some are known | **Not settled.** The promise stands, and each hang is a [known issue](../../docs/known-issues.md). | |
| A bad link only delays, but some evict a node or hold a call for a minute | **Not settled**, likewise. | |
