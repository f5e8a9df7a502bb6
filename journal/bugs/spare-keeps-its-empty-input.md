# A spare keeps its empty input

**How it showed.** An independent check of the launcher killed rank 0 of a program that opens `/dev/stdin` before `join()`, and reads it after. A spare took over, and sums went from 1003 to 3. So they did if the program
asked for its input's size before `join()`, or with gfortran's `inquire` after it. Opened after `join()`, the input is whole.

**Cause.** `join()` replaces only descriptor 0, and the launcher sees only whether the empty file in its place has been read by then.

**Fix.** `join()` replaces every descriptor of that empty file. It costs one listing of `/proc/self/fd`.

The placeholder has the size of the real file, but is sparse and open at its end. `join()` empties it on a spare that becomes another rank.
One that has opened it anew and read zeros before that is refused, whatever its rank. With the real file from the start, every spare that reads early would have to be.

**Cost.** A spare that becomes another rank has been told the input's size, where that rank's first holder was told 0. No answer suits both, since the size is asked before there is a rank.

**Tests.** `jobs.AFileAsInput`.

**Since then** a spare has [a copy of the file](../decisions/a-spare-has-a-copy-of-the-input.md), and no placeholder.
