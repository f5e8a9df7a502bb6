# `stop` did not name hosts that may still run

## How it showed

An independent check of standbys cut a host off, and ran `gridcast stop` on a standby. It said "The job has ended", and gave 0. So it did on any host, once a standby had taken that one's place.

## Cause

A standby listed missing hosts only once no launcher was left, and it ended before it wrote that list. A launcher listed places, and not hosts.

## Fix

Both now name each silent host that had ranks when it was last heard, and has not told of its end.

## Test

`tests/jobs/stops/stop_command_test.py`: `AStopWithAHostOutOfReach`.

## Cost

`stop` also names a host that died or was shut down, and was replaced, and gives 1. The roster cannot tell that from a cut.
