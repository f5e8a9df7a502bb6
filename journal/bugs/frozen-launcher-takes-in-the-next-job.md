# A launcher that was frozen before the first map took in the next job

## How it showed

An independent check froze one launcher of two before its ranks had joined, and stopped the job on the other
machine. The next job's launcher there was let into the old run, and started its ranks beside the leftover's.

## Cause

Before the first map there are no nodes to ask, and half of the machines sufficed. One of two is half.

## Fix

Most of the machines must be heard. Half will do only if the newcomer's predecessor left, or was found gone
within 5 s of a fresh beat: it cannot then have ended the run alone. Beats that waited while this launcher was
frozen are not fresh.

## Test

`jobs.BeforeTheFirstMap.*`. The second also shows that a machine which came back before the first map emptied
its own event log. It no longer does.
A later independent check only read the fix, and found nothing.

## Cost

On two machines and before the first map, one that goes silent without a trace, as in a power cut, cannot come
back: the job must be stopped and started again. Nothing can tell it from one that was cut off and ended the
run.

The same condition [now holds for any number of machines](next-job-let-in-before-the-first-map.md).
