# The ocean went on from its old tile files before it had stored them anew

## How it showed

The changelog allows the `tile-*` files to be removed once the ocean has gone on from them. An independent check of upgrades did
that, and cut the power 2 s later. The next job began at step 0.

## Cause

`start_over()` does not wait for the disk. Its checkpoint was confirmed only two saves later.

## Fix

An ocean whose state is from an earlier version flushes before it says `starting from step`. It knows such a state by its coast, and not
by having just read the files, since a death in that flush is followed by a restore from memory.

## Test

`tests/jobs/disks/earlier_results_test.py`: `TheOceansTileFiles`.

## Cost

Such an ocean waits for the disk after each restore.
