# With a full temporary folder, `abort()` and `stop` did not end the job

## How it showed

Once the disk of the launcher's folder was full, the job still ran 15 s after `abort(7)`, and `gridcast stop`
found no launcher.

## Cause

Both give their order by creating a file there.

## Fix

The launcher makes a named pipe as it starts, and an order that cannot be filed goes through that. The note of
absent machines, which `stop` reads, now keeps its room on the disk and is never emptied.

## Test

`tests/jobs/endings/launcher_endings_test.py`: `FullTemporaryFolder`.

An independent check found that a second command on such a disk reported failure, though it had restarted the
nodes. The answer is now an empty note if there is no room
(`jobs.Reruns.the_answer_comes_through_a_full_temporary_folder`).

## Cost

One more descriptor in a launcher.
