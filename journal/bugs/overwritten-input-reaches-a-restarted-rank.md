# An overwritten input reaches a restarted rank

**How it showed.** An independent check of the launcher overwrote a job's input file in place, and killed rank 0. Sums went from 1003 to 10, as they do with `b901ad5f`.

**Cause.** The file's checksum is taken once, and only compared between machines. `open_afresh` does not take it again.

**Fix.** The file's first 16 MiB are checked at each start.

**Test.** `jobs.AFileAsInput.is_not_given_again_once_it_has_been_overwritten`.
