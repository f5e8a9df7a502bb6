# A restarted rank that ended with 0 before it had joined turned all restarts off

**How it showed.** An independent tester ran the ocean under a wrapper that always exits with 0, as `./model | tee log` does. A rank was killed, was restarted, and was killed again inside `join()`.
The launcher said nothing and restarted no node from then on, with 8 restarts left. The ocean aborted for its missing rank (4 of 4).

**Cause.** An exit with 0 counted as a finish unless the rank's note said that it was a member. That note is written only when `join()` returns, so "never got in" looked like "has left".

**Fix.** Once the job has had a map, here or on another machine, only a rank with the note that it has left can finish. Any other exit with 0 is treated like [`_exit(0)`](death-with-zero-stops-restarts.md),
by `--restarts` and by `--fail-fast`: it counts once another rank makes a call without it. The death that caused the restart stays the one to blame. The tester's job now ends with 0 and the same bits.

**Tests.** `jobs.Restarts.a_restart_that_ends_with_0_before_it_has_joined_is_restarted_again` and `so_is_the_first_start_on_a_machine_that_came_back`. Without the fix the rank never comes back.

**Cost.** A restarted program that chooses to exit with 0 instead of joining is restarted until its restarts are used up, if the others go on making calls. If the temporary folder has no room for even an empty file, so is one that leaves alone.

**An independent check.** The first case ended with 0 and the same bits. A restart whose `join()` throws or times out under a wrapper now comes back too, and `--fail-fast` ends the job once its restarts are used up.
In 27 cases on one machine and 12 under two to six launchers, each compared with `fcd28e5`, programs that never join, chains of programs and ranks that leave alone ended as before, also under `--fail-fast`.
Two things changed, both as documented. A rank that calls `_exit(0)` while it waits to leave is now restarted if the others go on. A job whose second program loses a rank inside `join()` ends with 1 in seconds, where a wrapper had hidden a start timeout.
A death inside the very first `join()`, after the vote and before any rank has got in, would by the code still count as a finish. 60 timed kills did not hit that moment. It has since been [brought about and fixed](wrapper-hides-a-death-in-the-first-join.md).
