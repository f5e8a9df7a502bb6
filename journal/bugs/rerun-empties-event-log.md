# The command that was run again emptied the live event log

## How it showed

After a crash the same command was run again, as the launchers advise. The running launcher's `--event-log`
lost its events, and had zero bytes in their place.

## Cause

The file was emptied as it was opened, before the command knew that it would only hand over. A machine that
came back, or shared the file with others, emptied it too. So it was with `bench --history`.

## Fix

Both are only appended to (`launch/files/log_file.hpp`). They are emptied when a new job's processes start, by a
launcher that finds no other's lock on the file.

## Test

`tests/jobs/reports/launcher_output_test.py`: `EventLogs`, and `machines_may_share_a_history`.

An independent check found that a machine which came back before the first map [still emptied
it](frozen-launcher-takes-in-the-next-job.md).

## Cost

A command that starts nothing leaves the earlier log. Appends from several machines are only as safe as the
disk makes them, and NFS was not tried.
