# Machines that had missed a stop took in the next job

**How it showed.** An independent tester began a cut between two machines with TCP resets, and stopped the job on the second. The next job there, with another input, was let into the old run,
and [sums mixed old and new inputs](refused-call-marks-a-launcher-gone.md). Reading that again showed a plainer case, which needs no resets: stop the job on one machine of three while it is cut off, mend the network, and start the next job there.

**Cause.** Only the launchers of the old run judged a newcomer, and they had not heard of the stop. The one launcher that knew had ended.

**Fix.** A launcher that obeys an order to end a job of several machines first leaves an empty file, `stopped-gridcast-*`, in `TMPDIR` or `/tmp`. Its name is made from the key, the run and the machine.
It is removed if all machines are heard to have stopped. A later launcher that finds the file declines that run, and says why.

**Tests.** `jobs.HalfUnderALauncher.nor_if_the_cut_itself_began_with_resets` and `nor_does_a_majority_that_missed_a_stop_take_in_the_next_job` fail without the file.
Three older tests of missed stops now remove it, so that they still test what the other machines do.

**A second look.** An independent tester stopped a launcher that was still waiting to come back to a run that it could not reach. It knew no run, and so left no note, and the next job's input was mixed into the old sums (3 of 3).
It now leaves a note that holds for every run that it could come back to, and that goes once a run begins afresh on that machine. `jobs.CommandsThatStartedNothing.a_stop_of_one_that_waits_to_come_back_keeps_the_next_job_out`
fails without that. So a wrong command on a lost machine is best ended by Ctrl-C: after `gridcast stop`, the right one needs the file removed.

The tester also found that a cut-off machine stays out after `abort()`, or after its launcher ended the job for a rank that never joined. That is meant, since the next job follows those as it follows a stop, and docs/cluster.md now says so.
The message's advice failed as written, because the launcher that gave it was still waiting. It now says to interrupt that first.

**Cost.** An empty file stays after a stop that some machine missed. A machine on which the job was stopped, or aborted, no longer comes back to what is left of it, until the user removes the file that the message names.

**Still open.** If that folder has no room for the note (the launcher warns), or is emptied, as a reboot may do, or the next job has another `TMPDIR`, or starts on a machine that had left before the stop, nothing there knows of the stop, and the old rules apply.
A run that can go on then takes its command as "come back", as is documented, and so does half of one whose cut began with resets. `nor_if_the_stop_was_then_forgotten` is expected to fail.

**Closed.** A process now [founds a run or names one](../decisions/runs-never-mix.md), which replaces the rules above.
