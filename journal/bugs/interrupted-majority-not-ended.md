# A job whose majority had been interrupted was not ended

## How it showed

An independent check pressed Ctrl-C on two machines of three. The third waited for `isolation-timeout`.

## Cause

The census took an interrupted machine for one that is out of reach, whose nodes may be well, and began only
once a launcher that stayed had seen a process end.

## Fix

A machine whose launcher has left, or whose port another launcher holds, has no nodes, and starts the census.

## Test

`jobs.Leaving.a_job_whose_majority_was_interrupted_is_ended`

An independent check read the fix and ran the first case again, which held.

## Cost

The launchers ask one node each, twice a second, while a machine is away.
