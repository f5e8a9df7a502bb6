# A moved run could not lose a machine before its first restore

**Found by** an independent check of the fixes to checkpoints on disk.

**How it showed.** A named run was moved by copying, and its next attempt began on all four machines. One was lost while the program started up.
The run then waited for `--lost-disks`, though a machine of spares was free. `b901ad5f` goes on, and so does a run that was not moved.

**Cause.** Folders counted as copies until the ranks wrote a record, though the launchers had claimed all of them together.

**Fix.** The launchers write the two records that change the disks' names, before they start ranks. The rules of voting are as they were, and `disks.pml` does not tell launchers from ranks.
They do so only if each disk is there once, with a record. That may be an old one, as an idle machine's usually is.

| not taken | why |
| --- | --- |
| Letting a claimed copy vote as its original | The original may come back and vote too. And a stale backup is claimed as well. |
| One record, with the new names alone | If it reaches one disk only, the old set and the new have majorities that need not meet. |

**What is left, and why no rule can end it.** A machine that is lost before those records are written is as one that is away at the start. Under `gridcast run`, whose launchers claim nothing, that lasts until the first restore.
The job then sees copies of most disks, and nothing of the last. It would see the same files if those copies were last week's backups, their originals were unmounted, and the last machine had today's checkpoint.
It must not go on there, so it cannot here. Only the person who copied them knows, and `--lost-disks` is how they say so. `jobs.AMachineThatIsLostBeforeTheFirstRestore.is_replaced_if_it_never_came_after_the_move` is expected to fail.

**Test.** `AMachineThatIsLostBeforeTheFirstRestore` in `tests/jobs/disks/moved_runs_test.py`.

**Cost.** The first attempt after a move waits for every founder's claim, and for two more records. An offer and a launcher's status each have one more flag.
