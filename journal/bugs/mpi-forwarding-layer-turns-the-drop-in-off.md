# A forwarding layer turns the drop-in off

## How it showed

An independent check of the clients loaded a layer whose `MPI_Init` calls what `dlsym(RTLD_NEXT, "PMPI_Init")` gives.
No call was taken, and no summary or warning came.

## Cause

The drop-in's `MPI_Init` calls the layer's, and counts on that to call its `PMPI_Init`. But the next one after the
layer is the host's.

## Fix

None yet, but `MPI_Init` now says so, and names the order of loading that works. Starting the drop-in after such a layer's
`MPI_Init` was not tried: it would miss the frees of communicators and operations that the layer passes on.
Any collective that the layer wraps would still go to the host, and then in silence. To reach those the drop-in would have to replace `dlsym` for the whole process, which was judged riskier than the bug.
The change that brought this stays, since it ended a wrong sum.

## Test

`jobs.AForwardingLayer.leaves_the_drop_in_on`, a known issue.
