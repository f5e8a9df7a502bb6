# Libraries in the build folder searched the working folder

An independent check of MPI programs at a site found it. The run paths of both drop-ins, the provider, the Python extension and `gridcast-pmix` ended in an empty entry, which the loader takes for the working folder.
The manual preloads the drop-in from the build folder, so whoever could write a job's folder could plant a `libm.so.6`. Installed files were not affected.

**Cause.** CMake adds that entry to every target that it installs, as room for the installed run path.

**Fix.** Such a target is linked with a run path of our own, and installing sets the other (`cmake/RunPaths.cmake`). One path for both would not do: the provider's `$ORIGIN/../..` is then the build folder's parent, which may be `/tmp`.

**Test.** `jobs.RunPaths` reads every program and library, built and installed. It costs nothing.
