# The drop-in skips a library's profiling layer

An independent check of [the first fix](drop-in-skips-a-profiling-layer.md) found it.

**How it showed.** The executable needs a model's library, and that needs a layer which gives each half of an ensemble its own world. A sum was 4 for 2, under both hosts.

**Cause.** The preloaded drop-in needs the host's library, which the loader therefore puts ahead of the layer. `programs_layer()` finds the host's `MPI_X` next, and concludes that there is no layer.

**Fix.** `programs_layer.cpp` works out the order that the loader would have had without the drop-in, and asks the libraries that the host has overtaken.

**Test.** `jobs.ALibrarysLayer`.
