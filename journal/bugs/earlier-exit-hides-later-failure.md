# An earlier exit with 0 erased a later failure

## How it showed

An independent check interrupted a machine whose ranks exit with 0 on SIGTERM, brought it back, and had them
fail. Every launcher exited with 0.

## Cause

A rank's success made all its failures good, whichever came first.

## Fix

Ends carry a logical clock, and only a later success makes a failure good (`rank_ends.hpp`).

## Test

`jobs.Verdicts.an_earlier_exit_with_0_does_not_make_a_later_failure_good`,
`launch.RankEnds.AreMadeGoodOnlyByALaterSuccess`

An independent check read the fix and ran the first case again, which held.

## Cost

The lines that `gridcast run` publishes have another format.
