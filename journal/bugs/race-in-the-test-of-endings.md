# A race in the test of endings

**How it showed.** `make races` failed `.ci/run` on a fresh clone, and 4 of 12 runs under load, with a data race in `ending_cpp`.

**Cause.** The test's own. In `tests/careless/endings/ending.cpp` the watchdog thread handed its buffer to the main thread, which stored it in
the global `buffer`. Nothing ordered that store before the watchdog's exit handler, which reads `buffer`: only a sleep lay between.
The C and Fortran programs set their buffer before they start the thread.

**Fix.** The watchdog stores `buffer` itself, before it lets the main thread go on. So its handler now always destroys the buffer that is in
use, where it could have destroyed the old one.

**Test.** `careless.no_ending_spoils_a_success_in_cpp` under ThreadSanitizer. 108 jobs of that ending, twelve at a time on two cores, then had no race.

An independent check read the change, and found the test as strict as before.

**Cost.** None. The library is unchanged.
