# Launchers blamed a rank that only followed, and exited with different codes

## How it showed

One rank crashed, and the others exited with 1 on hearing of it. On three machines an independent check got 1,
or several codes, where one machine gives 139.

## Cause

Each launcher took the first failure in its own copy of the log, which came from whichever launcher looked
first.

## Fix

All put the failures in one order, which needs no clock. Before a rank is given a failed outcome under a new
map, it notes that map's number for its launcher. Failures go by that number, then by a logical clock, then by
rank.

Calls of `abort()` on several machines had the same fault, and go by the same number.

## Test

`jobs.Verdicts.every_launcher_blames_the_rank_that_failed_first`, which stops the failing rank's launcher
until the others have told theirs, and `launch.RankEnds.*`

An independent check read the fix and ran the first case again, which held.

## Cost

On several machines, each rank writes one small file for each map under which a call of its fails. An outcome
carries the map's number, between a node's processes and in recordings.
