# A local rank that died as the nodes started hung the drop-in's job

## How it showed

An independent tester killed a node's second rank 0.2 to 3.5 ms after the job's first long sum had begun, under a launcher that does not end the job.
In 10 of 16 jobs, no rank's sum had returned after 30 s or more. It is a gap in [an earlier fix](mpi-waits-a-year-after-deaths.md).

## Cause

A leader noticed a local rank that refused the call that wakes it, and one that ended once it had attached. For one that ended in between, it waited for
`start-timeout`, which the drop-in sets to a year. It went on listening, so its neighbours took it for paused.

## Fix

The leader takes a pidfd of each rank as it wakes it, and looks at that twice a second until the rank has attached. If the rank has ended, the node fails to start, and the others
hear of that as before. Only a job on standby has such handles.

Calling the rank's socket again would not do. A rank that is paused or awake takes no calls there, so its queue would fill, and it would pass for dead.

## Test

`the_first_call_fails_if_a_local_rank_dies_after_it_was_woken`, in `tests/mpi/drop_in_test.py`, stops the rank before the sum, and kills it 4 s into that.
It takes 10 s. Without the fix it was still hanging when it was ended after 150 s. In all 8 of the tester's jobs, the sum now fails on all seven survivors.

## Cost

A leader holds one more descriptor for each local rank, until that has attached. Where there is no pidfd to be had, as before Linux 5.3, the gap remains.
