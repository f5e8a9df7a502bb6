# An edited settings file, or `--wiring`, changed a named run's bits

**How it showed.** Two independent checks, of the launcher and of the design, found it. The `--settings` file was edited under a
run, and the next attempt summed with other `algorithms` than the record had. And `resume` took an added `--wiring`, which turns
emulation off, and so chooses other algorithms.

**Cause.** `resume` made its command once, but each attempt copied the file again. The record held only settings that were given,
and `--wiring` is none.

**Fix.** A launcher's process reads its settings, key, host and wiring files once (`os/first_readings.hpp`). A record's settings
have `links`, which is `emulated` or `real`. A record without it fits both, and the next attempt writes it anew.

**A wrong guess.** The first fix recorded `--wiring` as `emulate = false`. But `--wiring` outranks a settings file's `emulate = true`,
and such a new record looked like an old one, which must fit either way.

**Tests.** `jobs.TheNextAttempt.*`, `jobs.TheLinksOfANamedRun.*`.

**Cost.** The record's layout is the same, but an earlier release takes the new entry for another command. The first `resume` of an
earlier release's record cannot tell whether `--wiring` was added.
