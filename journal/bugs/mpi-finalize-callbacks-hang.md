# Calls from the callbacks of MPI_Finalize hung

## How it showed

An independent check: a message or a long sum from a delete callback of `MPI_COMM_SELF` hung or aborted the job.

## Cause

The drop-in left the job before the host ran the callbacks.

## Fix

It leaves in a callback of its own, which is the oldest and so runs last. Where the host's `MPI_Finalize` does not
wait for all ranks, it adds a barrier there, so that ranks on standby outlast the others' first call. That is tested
with Open MPI's `async_mpi_finalize`. MPICH from 4.1 gets it too, untested.

An independent check found that this hung a job which Open MPI alone ends: after a callback that returns an error, it
skips the rest, ours too, and waits for ranks that wait for this one. So there the standby thread asks `MPI_Finalized`
once a second, and leaves by itself. With a summary or `async_mpi_finalize`, the others wait in the host instead,
and that still hung. So the drop-in now also stands in for Open MPI's `ompi_attr_delete_all`, and ends its service once that has returned for
`MPI_COMM_SELF`, whatever language the callbacks were in. An Open MPI that is linked with `-Bsymbolic` would not call ours, and has only the first cure.

## Test

`the_callbacks_of_finalize_may_communicate` and `ranks_stay_on_standby_though_the_hosts_finalize_would_not_wait`, in
`tests/mpi/drop_in_test.py`.

`a_callback_of_finalize_that_fails_on_one_rank_hangs_nobody` hung before that. The check also finalized from an exit
handler, with half the ranks on standby, which held.

`jobs.DropIn.with_a_summary_a_callback_of_finalize_may_fail_on_one_rank` and `nor_does_it_if_the_hosts_finalize_would_not_wait` hung before the second.

## Cost

That barrier, and one name from inside Open MPI.
