# Short messages to one rank stall the job

## How it showed

An independent check of the system's limits found it, on real processes. On 4x4 with default settings, 150,000
open sends of 64 B had not arrived after 60 s. A hundred at a time, they take 3.5 s. With 300,000, healthy links were
reported at 1% of their rate.

## Cause

By a profile, `ReceivingPort::next_in_turn` scans all waiting packets for each one that it serves.

## Fix

None has been tried yet. The likely one is a queue for each sender.

## Test

`jobs.ManyOpen.short_messages_reach_one_rank`, a known issue. 16,000 together take 30 times the work of hundreds.
It compares the simulator's CPU time with that of the same load in small rounds, so a busy machine changes little.
