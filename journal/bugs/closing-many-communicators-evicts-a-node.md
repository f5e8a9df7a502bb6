# Closing many communicators evicts a healthy node

## How it showed

An independent check of the system's limits found it, on real processes. Rank 0 destroyed 24,000 communicators
together. Its node showed no life for over 3 s, and was evicted. With checkpoints, communicators under new names pile up
until a save closes them: 10,000 made a save take 5 s, and a healthy link was called cut.

## Cause

By a profile, `CommTable::drop_ended` visits every communicator for each one that has ended, with no heartbeat in
between. By reading, a save's closing in `engine/register.cpp` is quadratic too.

## Fix

None has been tried yet. The likely one is to index by path, close in one pass, and call `keep_in_touch()`.

## Test

`jobs.ManyOpen.communicators_close_together`, a known issue. 4,000 together take 15 times the work of hundreds.
It compares the simulator's CPU time with that of the same load in small rounds, so a busy machine changes little.
