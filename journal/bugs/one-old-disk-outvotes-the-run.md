# One machine with an earlier run's folder made the others exit with 2

## How it showed

An independent check of named runs left an earlier run's folder on one machine of five. After a power cut, the four good machines were refused, and the stale one waited.

## Cause

Of two runs with one name, that with more attempts was taken to be meant.

## Fix

The run on most machines comes first. It is the rule that [keeps a new run from passing for finished](new-run-passes-for-finished.md).

## Test

`tests/jobs/named_runs/reused_names_test.py`: `AnEarlierRunWithMoreAttempts`.

## Cost

None. Attempts still decide while neither run is seen on most machines, so a good machine that meets only the stale one for 3 s is still refused.
