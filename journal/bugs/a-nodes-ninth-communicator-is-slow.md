# A node's ninth communicator is slow for good

## How it showed

An independent check of the system's limits found it, on real processes. Short sums among a node's two ranks
took 15 µs for 1.3 from the ninth communicator on, though the earlier eight were destroyed.

## Cause

By reading, `runtime/meetings.cpp` never frees a communicator's table.

## Fix

None has been tried yet. The likely one is to free it with its communicator.

## Test

`jobs.ANodesCommunicators.meet_in_shared_memory_however_many_went_before`, a known issue. It asks each outcome for its
algorithm, and times nothing.
