# A machine that came back struck all past faults again

## How it showed

It was found by reading, and the audit had worked around it.

## Cause

Faults were timed from the start of the launcher's own processes, and under `bench` from when it heard that a
timestep had begun.

## Fix

An invitation tells the run's age, and reports give a timestep's beginning as such an age. A fault that was
due before the launcher came is not struck. If it is a lasting fault of a link, or a heal, the link is still
put in that state.

## Test

`jobs.Verdicts.a_machine_that_comes_back_strikes_no_past_fault_again_but_keeps_its_cuts`

An independent check brought a machine back under `bench`, with a file's faults and with random ones, and that
held. It found that this fix had [lost the order of faults](faults-due-together-change-order.md).

## Cost

None.
