# A stop on a machine that was kept out claimed success

## How it showed

An independent check of the operator's tools found it. A machine whose folder could not be read waited beside the live attempt. `gridcast stop` there
said that the job had ended, and gave 0. The run went on.

## Cause

The order reaches only launchers of the same attempt. A launcher that had not begun named only machines that it had never heard, or had lost for 15 s.

## Fix

In a named run, it names every machine that has not taken the order up, and `stop` gives 1.

## Test

`jobs.OperatingANamedRun.a_stop_on_a_machine_that_is_kept_out_says_what_it_did`.

## Cost

None. The run must still be stopped on a machine that is in the attempt.
