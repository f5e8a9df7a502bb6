# A standby kept `--lost-disks` for good

## How it showed

An independent check of the operator's tools found it. A machine with a stale disk got the flag with the rest, and stood by. When the others later
rebooted with their disks unmounted, it led an attempt, and the run went from step 67 back to 4.

## Cause

The flag was cleared only once the machine's own disk had a record of the attempt. That of a standby, of a machine of spares, or of one that is cut off early never has.

## Fix

A machine drops the flag as soon as it knows of any attempt: its own, one that is offered, or one for which it stands by. From then on, a newer checkpoint may exist.

## Test

`jobs.LostDisksOnAStandby`.

## Cost

If the attempt fails before its first restore, the flag must be given again. The run waits, and says so.
