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

With an MPICH that was built for PMI-2 or PMIx, the exchanges must go through the host, since MPICH 4.0 exports none of its own PMI functions. There the drop-in mends
the flaw itself (`ucx_answerer.cpp`). It stands in front of four functions of UCX, and from the host's first `ucp_disconnect_nb` until its `ucp_worker_destroy` a thread polls the host's workers.
So a rank in the last barrier still answers. No such build is at hand: this has run only on Debian's MPICH 4.0, made to say that it is one.

## Test

`the_drop_in_leaves_nothing_in_the_host_that_hangs_finalize`, in `tests/mpi/drop_in_test.py`.

An independent check read the change and ran the first case again, which held.

`jobs.DropIn.a_summary_leaves_nothing_in_mpich_that_hangs_finalize` and `nor_does_it_if_the_launcher_gives_a_port_and_no_socket` hung before the rest.
`jobs.DropIn.nothing_hangs_finalize_in_an_mpich_that_was_built_for_another_launcher` hung until the workers were polled. It has the host say that it was built so.
While it was expected to fail, in an independent check, its job once ended within a second, too soon to have run its course, and the test took that for a fix. Its output was not kept, and over 1,400 more starts
did not do it again. That is unexplained. The test now asks for an exit code of 0, and prints the output.

An independent tester ran 64 jobs with the workers polled, over TCP and shared memory, with threads and from an exit handler, and 32 without. All ended. The changed test waits longer, and is as strict about a hang.
At `0033bae`, a sum on [a node that is on two machines](mpi-node-on-two-machines.md) sent messages with no polling to follow. That hung 8 jobs of 8 over TCP, against 6 for the host alone, and none with the polling.
It has been [fixed since](mpi-split-node-hangs-finalize.md).

## Cost

Each rank asks its launcher for every rank's string, in each of up to six exchanges. The job's key passes through
the launcher. Only Hydra was tried. `MPI_Finalize` takes two more of its barriers, and five with a summary.

Under MPICH before 4.2, each poll of UCX passes through the drop-in. Where the drop-in mends the flaw, endpoints close one after another, and not all at once.
