# The drop-in brought the system's MPI, and came before the user's preloads

An independent check of MPI programs at a site found both.

- A Fortran program of Open MPI 5 or MPICH 5 could not start under `--mpi`, and a model in a shared library ran on Debian's Open MPI in silence.
  The drop-in was linked with the system's MPI. The loader takes a preloaded library's needs before those of the program's libraries, so that one won wherever the executable did not name `libmpi` itself.
- A program with AddressSanitizer could not start, even with the sanitizer preloaded. A preloaded layer that uses `dlsym(RTLD_NEXT)` went round the drop-in, and was refused.

**Fix.** The drop-in names no symbol of MPI, which the linker checks. At its first call it finds the MPI that the program has loaded, even behind a Python module, and looks up each function and each of Open MPI's handles there (`host_library.cpp`).
So Python under MPICH needs no preload any more. The launcher puts the drop-in after the user's preloads, but before an MPI library among them. It turns off the sanitizer's check of the order, and gives the PMIx server no preloads.

Leaving the symbols undefined lost: Open MPI's handles are variables, which the loader binds at once, so `sh` and `python3` would not start.

**Test.** `jobs.AnMpiProgram`, which uses a copy of the system's MPI for the program's own.

**Cost.** A program that is linked with the drop-in and calls nothing else of MPI must keep its MPI with `--no-as-needed`. It is told so.
