# An old request stopped a run that had been resumed

## How it showed

In an independent check of named runs, a machine heard of `stop --at-checkpoint` and was then cut off. The others saved, stopped
and were resumed. When the machine came back, the run stopped again with 75, after which systemd does not restart it.

## Cause

Every machine that had heard of the request carried it into its next attempt, and spread it there.

## Fix

The machine that was asked carries the request on, since its command has not seen the job end. The others do so only while no newer record is on any disk.
At first they never did, and that [lost requests](heard-stop-is-forgotten.md).

## Test

`tests/jobs/stops/stop_signal_test.py`: `AStopThatWasGranted`.

## Cost

If the machine that was asked is lost together with the attempt, the request can still be lost, as that entry says.
