# Many failures at once silence a node

An independent check of the core found it.

## How it showed

Under `--trace`, a rank and its partner each had 500 requests open when a third rank died. Both were evicted, and `restore()` gave `no_checkpoint`.
Without `--trace`, 1,500 requests passed, and 300,000 lost the checkpoint likewise.

## Cause

Seen in a debugger. `FlightRecorder::notice()` copies and sorts the whole recording for each call that fails. It does so on the node's thread, and nothing
between two such calls keeps in touch with the neighbours.

## Fix

Copying has an allowance of time, as waiting for the disk had. Failures beyond it are saved together, a heartbeat later. That alone was not enough: with 16,000 calls, finding each in the recording took seconds. So the node also shows life between outcomes.

## Test

`jobs.ManyFailures`.
