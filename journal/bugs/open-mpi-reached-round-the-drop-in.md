# Open MPI lost data when a program went round the drop-in

## How it showed

An independent check of MPI programs found it by reading. The provider asked only whether the drop-in was loaded, and not whether the program's calls passed through it.
A program that looks `MPI_Init` or `MPI_Mrecv` up in the host's own library kept [Open MPI's flaws over libfabric](../decisions/provider.md#what-the-hosts-get-wrong). Both cases then gave wrong data with success, on real processes.

## Fix

The drop-in marks the thread while it is in `MPI_Init`, `MPI_Session_init`, `MPI_Mrecv` or `MPI_Imrecv`. The provider ends the job if Open MPI opens its endpoint, or receives a claimed message, with no such mark.
The mend of persistent sends is in the host's own table, so it holds however a later call gets there. An `MPI_Cancel` that goes round the drop-in still crashes, which is no wrong answer.

Mending `MPI_Mrecv` in that table too would have let such programs run. Its layout differs between Open MPI 4 and 5, and nothing checks it.

## Tests

`provider.FlawsOfOpenMpi.a_start_that_goes_round_the_drop_in_is_refused` and `a_matched_receive_that_goes_round_the_drop_in_is_refused`. No static Open MPI is packaged, so that case was not run.
