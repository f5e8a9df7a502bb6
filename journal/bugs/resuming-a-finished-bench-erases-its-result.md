# `bench --resume` of a finished run emptied its result

## How it showed

An independent check of the operator's tools ran the command again, as after a reboot. It gave 0, and replaced the `--json` file with one of no timesteps.

## Cause

Every launcher wrote its result, even one that had started nothing.

## Fix

A benchmark with checkpoints on disk writes no result if it made no timestep and broke no promise.

## Test

`tests/jobs/disks/earlier_results_test.py`: `AFinishedBenchmark`.

## Cost

None.
