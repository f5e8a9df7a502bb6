# Open sums on many communicators stall the job

## How it showed

An independent check of the system's limits found it, on real processes. On 3x3 with default settings, 3,000
sums of 40 kB had not ended after 50 s. Ten at a time, they take 7 s.

## Cause

By a profile, each wake-up visits every active communicator, in `CommTable::advance` and `list_working_set`.

## Fix

None has been tried yet. The likely one is to visit only those with news.

## Test

`jobs.ManyOpen.sums_end_on_each_communicator`, a known issue. 300 together take 11 times the work of tens.
It compares the simulator's CPU time with that of the same load in small rounds, so a busy machine changes little.
