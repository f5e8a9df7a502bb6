# Going back is a request, and the run decides

**The problem.** `create --from-checkpoint --source NAME` forged a record on each disk, with a stamp after that disk's
newest. The stamps then competed as if an attempt had written them, without a claim or a majority. Six bugs came of it:
the forgery lost, won too late, tied with a correction, or was never made on a disk that then removed the newest.

**The choice.** The command only leaves an empty file that names the checkpoint, under a claim of its own, on every
disk. The founders of the next attempt judge those files in `judge_disks()`, and write an ordinary record after their
claims, with the steps that already change a run's voters. Ranks know nothing of it. `src/storage/going_back.hpp` has
the three rules.

No clock orders anything. On one disk, claims order the commands, and any later record ends a request. Between disks
there is no order: they must agree.

| not taken | why |
| --- | --- |
| A history of names on each disk, so that a correction outranks what it has seen | `[X, Y]` beside `[X]` may also be X given last, and in part. To refuse costs one more command. |
| The majority's name wins | The minority's may be the correction. The model has this as a planted bug. |
| Every disk must be asked | A run could not go back while a machine is down. |
| Only a majority makes requests stand | A command on one of three stopped machines would be void, and the run would go on from the bad state. |
| Only a disk with the newest record makes them stand | A power cut can leave a record that was never confirmed on one disk, which is away as the others are asked. |
| A command without a source takes the request back | The last manual told operators to give exactly that on some disks. The newest's name does it, with no new flag. |
| The command asks the other machines | They run nothing while the run is stopped. |

**A wrong guess.** I first meant the founders to link the source's parts and keep the newest, in a step of their own.
But a disk that joins later would still remove the newest. So the folder does that before any record or removal, and the
command links the parts.

**Checked** by `tools/check-model going_back 3 2`: 22.7 million states, and seven planted bugs.
