# Any connection woke a rank on standby

## How it showed

An independent check: one empty connection during `MPI_Finalize` got a rank killed. On machines with two addresses,
`MPI_Init`'s own probe of an address started the nodes, with the same end if they could not all start.

## Cause

A sleeper woke when a listener became readable. Its node then waited for neighbours that had gone, `MPI_Finalize`
gave up on it after a second, and the local rank's exit counted as a death.

## Fix

A sleeper takes calls itself, and wakes only for a signed one. A node repeats a signed, empty call to its western
and northern neighbours until they have called back. A leader sends its local ranks a signature.

`MPI_Finalize` now waits for the standby thread for as long as it takes. A paused leader could in theory have
outlasted the old second. Pausing one at five named points of its leaving did not show that.

## Test

`jobs.Standby.a_stranger_wakes_no_rank`. `a_leader_that_is_paused_as_it_leaves_from_standby_is_not_killed`, in
`tests/mpi/drop_in_test.py`, passed before the fix too.

An independent check read the change and ran the first case again, which held.

## Cost

A new kind of call between nodes. A sleeper holds about six more descriptors, and the call that wakes it must be
made again, 2 ms later.
