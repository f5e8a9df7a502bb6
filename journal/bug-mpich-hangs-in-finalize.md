# MPICH over TCP hung in MPI_Finalize

## How it showed

An independent check: a program that sent nothing hung with the drop-in, even with no grid.

## Cause

The drop-in's exchanges in `MPI_Init` left endpoints that MPICH must flush, and a rank in its last barrier never
answers a flush.

## Fix

Under MPICH before 4.2 on UCX, the exchanges go through the launcher's PMI-1 socket. The drop-in no longer
duplicates the world: it packs on a duplicate of `MPI_COMM_SELF`, and polls the world itself.

A summary is gathered that way too. If the launcher names a port and hands down no socket, the drop-in finds the host's connection to that port.
In `MPI_Finalize` the ranks meet twice at the launcher, and poll the host only until the first time, so none polls while another finalizes.

An MPICH that was built for PMI-2 or PMIx is left. The ranks must learn each other's addresses, and the only ways that they share are the host,
whose every message brings the flaw, and the launcher. MPICH 4.0 exports none of its own PMI functions, and no such build is at hand to try a second client on.

## Test

`the_drop_in_leaves_nothing_in_the_host_that_hangs_finalize`, in `tests/mpi/drop_in_test.py`.

An independent check read the change and ran the first case again, which held.

`jobs.DropIn.a_summary_leaves_nothing_in_mpich_that_hangs_finalize` and `nor_does_it_if_the_launcher_gives_a_port_and_no_socket` hung before the rest.
`jobs.DropIn.nothing_hangs_finalize_in_an_mpich_that_was_built_for_another_launcher` is expected to fail. It has the host say that it was built so.
In an independent check its job once ended within a second, too soon to have run its course, and the test took that for a fix. Its output was not kept, and over 1,400 more starts
did not do it again. The test now asks for an exit code of 0, and prints the output.

## Cost

Each rank asks its launcher for every rank's string, in each of up to four exchanges. The job's key passes through
the launcher. Only Hydra was tried. `MPI_Finalize` takes two more of its barriers, and five with a summary.
