# A dying rank's last warning held up the whole job

## How it showed

An independent check of [the queue for standard error](full-standard-error-evicts-a-node.md) had a rank call `exit(3)`, or
`gridcast::abort`, while its standard error was full and a warning was waiting. The other ranks waited in their next call for as long as
nobody read.

## Cause

The process waited for its warning to be written, and its node went on answering. So it was neither dead nor silent.

## Fix

After a second of that wait, the node of a rank that can no longer leave falls silent, and the others evict it. The process still waits,
so the warning is kept. Its links stay open, as for any exit with a call open.

## Test

`jobs.FullStandardError.does_not_keep_the_others_waiting_for_a_rank_that_has_failed` and `nor_for_one_that_has_aborted`. Both
fail without the fix.
A later independent check only read the fix, and found nothing.

## Cost

The others lose a second and the suspicion timeout. With `evict-silent` off they still wait for the reader, as for any stopped process.
