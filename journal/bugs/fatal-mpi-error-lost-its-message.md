# A fatal error under Open MPI sometimes gave no reason

## How it showed

`openmpi.Faults.a_mismatch_is_fatal_by_default_and_names_the_rank` failed once on a crowded host. The job had failed as it should, but in
place of the message `mpirun` printed "Data unpack would read past end of buffer" from its `show_help.c`.

## Cause

The drop-in left the text to the host's fatal error handler. Open MPI 4.1 sends that to `mpirun`, which could not read it.

## Fix

Where errors are fatal, the drop-in first prints the reason on standard error itself.

## Test

`openmpi.Faults.a_fatal_mismatch_is_told_even_if_the_host_loses_its_own_message`, which silences the host's messages.
A later independent check only read the fix, and found nothing.

## Cost

The reason may be printed twice.
