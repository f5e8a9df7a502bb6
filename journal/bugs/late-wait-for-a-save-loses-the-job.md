# A late wait for a save loses the job

## How it showed

An independent check of the clients found it. A model waited for each started save just before the next. After a death
and a restore, that wait gave the survivors `restore_needed` again. They restored while the newcomer saved, and all got
`mismatch`.

## Cause

The manual says to wait only for requests that write into the state, and to answer `restore_needed` with a restore. But
any request keeps its failure beyond the restore.

## Fix

None yet. It may be a gap in the manual.

## Test

`jobs.ALateWaitForASave.does_not_lose_the_job`, a known issue.
