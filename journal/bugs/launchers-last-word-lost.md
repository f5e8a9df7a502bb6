# One reset at a job's end gave its launchers different exit codes

## How it showed

An independent check broke the launchers' connections as the last rank ended. One launcher exited with 0, and
the other took it for lost and exited with 1.

## Cause

A launcher sent its last standing once, and a connection that broke counted as told.

## Fix

It says farewell after its last standing, and goes on calling and listening until each launcher that it calls
has answered, has ended, or has had 15 s.

## Test

`jobs.Leaving.a_reset_at_the_end_leaves_the_launchers_with_one_exit_code`

An independent check ran eight jobs back to back on two to six machines, and every launcher had each job's
code.

## Cost

One more message each way. A launcher whose peer falls silent just at the end waits up to 15 s, where it
waited 2.
