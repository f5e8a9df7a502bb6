# A machine that came back forgot its own wrong results

## How it showed

An independent check damaged a rank's output under `gridcast bench`, and then lost and brought back its
machine. That launcher exited with 0, and the others with 1.

## Cause

A launcher skipped all lines of its own machine, as counted already. Those of an earlier launcher there were
not.

## Fix

It skips only the lines that it published itself.

## Test

`jobs.Verdicts.a_machine_that_comes_back_counts_what_it_reported_before`

An independent check read the fix and ran the first case again, which held.

## Cost

None.
