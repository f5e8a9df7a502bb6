# A slow pipe passes for another input

**How it showed.** An independent check of the launcher brought rank 0's machine back with the same input, from a pipe that was written 1.5 s later. Rank 0 was refused. It gets in if the bytes are there at once, and with `b901ad5f`.

**Cause.** `may_be_the_same` compares the bytes that have come so far, and does not wait for as many as it knows of.

**Fix.** The first host waits up to 30 s for its first bytes.

**Test.** `jobs.APipeThatIsAllRight.is_awaited_if_its_first_bytes_are_late`.
