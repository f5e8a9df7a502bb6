# A second without inodes loses the stop signal

## How it showed

An independent check of the known issues found it. The temporary folder had no free inode for the one second in which
the launcher got its `--stop-signal`. The run went on for good, and nothing was said.

## Cause

The launcher asks its ranks to stop by a note, which is a new file. It ignored the failure to make it.

## Fix

Each tick tries again until the note is there. It costs nothing. Other writes to the mailbox can still be ignored.

## Test

`jobs.FewInodes.lose_no_stop_signal`. Without the fix the run had not ended after 120 s.
