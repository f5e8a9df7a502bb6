# A long timestep that recurs overflows a record that it fits

## How it showed

An independent check of the system's limits found it, on real processes. With a `record-size` of 45 MB, nine
timesteps shared 1 MB each and the tenth 40 MB. The save came just after each long one, so a death in it sent all ranks
back. Only time is lost.

## Cause

By reading, `ReplayRecord::capacity` goes by the last timestep alone.

## Fix

None has been tried yet. The likely one is to go by the largest so far.

## Test

`jobs.ASparesRecord.has_room_for_a_long_timestep_that_recurs`, a known issue, at a hundredth of the size in the simulator.
