# The ocean waited for ever for a rank

## How it showed

A rank whose disk was full used up its restarts. The others were still waiting for it 40 s later.

## Cause

The wait until nobody is missing had no end, and a rank cannot know whether another will be restarted.

## Fix

After 30 s with no change of members, the job names the missing ranks and ends with 1. A fourth argument sets
the time. The same command then goes on from the checkpoints.

## Test

`tests/jobs/examples/ocean_files_test.py`: `the_job_ends_when_a_rank_has_used_up_its_restarts`. It sets the wait to 1
s, which the old program refuses.

An independent check read the fix and ran the first case again, which held.

## Cost

A job whose lost machine is brought back by hand needs a longer wait than the default.
