# A slow reader lost lines, and a blocked one defeated `stop`

## How it showed

With a reader that was 5 s late, `gridcast run` dropped short lines and exited with 0, and a long line ended
the job. With one that did not read at all, neither `gridcast stop` nor SIGTERM ended the job.

## Cause

The launcher's only thread wrote with stdio and checked nothing. It blocked on the full pipe, and each SIGCHLD
interrupted the write.

## Fix

Each file is written from a queue by a thread of its own (`launch/files/spool.hpp`), and that takes all that a
launcher prints. Once 1 MiB is queued, the ranks' pipes are no longer read, so ranks wait. The command waits
at its end until all is written. After `stop` or a signal it gives up on a reader that takes nothing for 3 s,
and says so.

## Test

`tests/jobs/reports/launcher_output_test.py`: `Readers`.

An independent check counted every line of 64 ranks that ended behind a slow reader, and ran these tests under
ThreadSanitizer. Both held.

It also found that once the ranks had ended, `stop` found no job, since the launcher had removed its folder. The command now keeps that folder, though
not its ports, until all is written, and looks there for an order while it waits. `stop_ends_a_launcher_that_waits_only_for_its_reader` shows that. It used to
wait for the folder to go, and now waits for the rank to end.

A later independent check raced `gridcast stop` with an abort 40 times. Each job ended with the code of one or the other, and left no folder.

## Cost

One or two more threads in a launcher. A launcher that is killed loses what it has queued. One that only waits for its reader still counts as a job,
so `stop` and `status` then ask for a folder if another job runs too.
