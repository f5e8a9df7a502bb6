# A run that finished on a full disk gave 0, and later ran again

## How it showed

An independent check of checkpoints filled a shared folder just before a named run ended, as its results might. `resume` warned, and
gave 0. The next `resume` ran the last steps again. The same happened when the other machines died just after their ranks had finished.

## Cause

A launcher tried once to write the ending, waited 5 s for a majority, and then gave 0 either way.

## Fix

A finish is no success until most disks have it. The launcher writes it again every 2 s, and says what it waits for. If machines
are away, it leaves the attempt, since only then can it hear them return, and the next launcher goes on with the same task
(`NamedRun::unrecorded_finish`). It drops that if others have begun a newer attempt. `gridcast stop` and `--patience` end the wait, with 143 and 69.
While a host waits so, hosts without a place believe no ending.

Room could have been set aside for the record. That would have helped only against a full disk, and not on a file system that copies on write.

A new `resume` that finds the ending on some disk still believes it, unless it sees half of the machines fail to write it. A machine that is resumed
alone after a true end has no more to go by. So an ending on a minority can still give 0, if the waiting command is ended and run again while the rest are away.

## Test

`tests/jobs/endings/recorded_ends_test.py`.

## Cost

A run whose disks are full at its end waits until there is room. A machine that is cut off between its ranks' end and the record waits
until most machines run `resume` again. Hosts with standbys tell each other one more field.
