# A standby was refused only when it was needed

## How it showed

In an independent check of the operator's tools, a named run's standby had the same program in another folder. It said that it stood by. When a host was lost, it took
that place and exited with 2: "the run was created with another command". The run then waited. It did the same with `--latency 20us`, which is the default.

## Cause

`PlaceKeeper::follow_run` compares identities, which leave out the program's folder and most settings. Only a launcher compares the run's recorded command, and a standby has none until it takes a place.

## Fix

Hosts also compare a checksum of the recorded command, and of the settings that nodes compare. So such a standby is refused as it starts.

## Test

`tests/jobs/named_runs/unfit_standbys_test.py`.
