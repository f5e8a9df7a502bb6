# A spare keeps its empty input

**How it showed.** An independent check of the launcher killed rank 0 of a program that opens `/dev/stdin` before `join()`, and reads it after. A spare took over, and sums went from 1003 to 3. So they did if the program
asked for its input's size before `join()`, or with gfortran's `inquire` after it. Opened after `join()`, the input is whole.

**Cause.** `join()` replaces only descriptor 0, and the launcher sees only whether the empty file in its place has been read by then.

**Fix.** `join()` replaces every descriptor of that empty file. It costs one listing of `/proc/self/fd`.

**Still open.** A size that was asked early is 0. No fix was tried. With the real file from the start, a spare that becomes another rank has seen
what that rank never had. A sparse file of the right size would give zeros to one that reads it by name.

**Tests.** `jobs.AFileAsInput.reaches_a_spare_that_*`. That of the size is marked as a known issue.
