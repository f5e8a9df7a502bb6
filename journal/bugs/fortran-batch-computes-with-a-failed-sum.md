# A Fortran batch computed on with a sum that had failed

**Found by** an independent check of the bindings.

**How it showed.** A sum without `outcome` failed, and the subroutine went on: inside an inner `row%batch`, through a handle from `reopen()`, or after an inner batch had
started a request that was since waited for.

**Cause.** The module kept its own account of what is open. It looked only at the innermost body, compared handles where it meant communicators, and passed a count of
requests outwards that it never took back. Wherever it made no jump, it returned in silence.

**Fix.** The library keeps that account (`bindings/c/bodies.cpp`), and one routine ends every Fortran call. A failure goes to the body whose batch it has failed, by the
communicator and the number. A request holds its bodies for as long as it exists, whichever thread waits for it. A skip that it held back now comes at its `wait`, where
it used to need a further failure.

**Cost.** An allocation for each batch. The module needs the library of this release.

**Tests.** The first five of `SkipsInFortran`.
