# MPICH over TCP hung in MPI_Finalize

## How it showed

An independent check: a program that sent nothing hung with the drop-in, even with no grid.

## Cause

The drop-in's exchanges in `MPI_Init` left endpoints that MPICH must flush, and a rank in its last barrier never
answers a flush.

## Fix

Under MPICH before 4.2 on UCX, the exchanges go through the launcher's PMI-1 socket. The drop-in no longer
duplicates the world: it packs on a duplicate of `MPI_COMM_SELF`, and polls the world itself.

## Test

`the_drop_in_leaves_nothing_in_the_host_that_hangs_finalize`, in `tests/mpi/drop_in_test.py`.

An independent check read the change and ran the first case again, which held.

The hang that is left is a known issue: `jobs.DropIn.a_summary_leaves_nothing_in_mpich_that_hangs_finalize`.

## Cost

Each rank asks its launcher for every rank's string, in each of up to four exchanges. The job's key passes through
the launcher. Only Hydra was tried. With a summary, or without that socket, the drop-in still sends through the
host, and the hang is still possible.
