# A spare keeps its empty input

**How it showed.** An independent check of the launcher killed rank 0 of a program that opens `/dev/stdin` before `join()`, and reads it after. A spare took over, and sums went from 1003 to 3. So they did if the program
asked for its input's size before `join()`, or with gfortran's `inquire` after it. Opened after `join()`, the input is whole.

**Cause.** `join()` replaces only descriptor 0, and the launcher sees only whether the empty file in its place has been read by then.

**Fix.** None yet.

**Test.** `jobs.AFileAsInput.reaches_a_spare_that_has_opened_it_before_it_joined`, marked as a known issue.
