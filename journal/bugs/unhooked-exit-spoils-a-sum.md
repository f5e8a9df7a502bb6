# With `exit-hook` off, an exit spoils another rank's sum

**Found by** a reading of the manual, which gives it as the price of that setting.

**How it showed.** A signal handler called `exit()` while its rank waited in a sum of a `thread_local` buffer. The other rank's sum succeeded, with what the destructor had left there.

**Cause.** Without the hook, the library hears of an exit only from a handler, and those destructors run first.

**Fix.** With the hook off, a blocking call works on copies, as a threaded program's does.

**Cost.** Those copies' time and memory, with that setting only. `zero_copy` declines them.

**Test.** `jobs.UnnoticedMistakes.an_exit_that_is_not_hooked_spoils_no_sum`.
