# A standby is refused only when it is needed

## How it showed

In an independent check of the operator's tools, a named run's standby had the same program in another folder. It said that it stood by. When a host was lost, it took
that place and exited with 2: "the run was created with another command". The run then waited. It did the same with `--latency 20us`, which is the default.

## Cause

`PlaceKeeper::follow_run` compares identities, which leave out the program's folder and most settings. Only a launcher compares the run's recorded command, and a standby has none until it takes a place.

## Fix

None yet.

## Test

`tests/jobs/unfit_standbys_test.py`, marked as a known issue.
