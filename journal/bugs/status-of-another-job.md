# `gridcast status` of a job that had ended reported the next one

## How it showed

An independent check asked for the status of a state folder whose job was over, while another job had the same
key and ports.

## Cause

An admin request named a node, and no job. The launcher's cuts, resets and census would have crossed likewise.

## Fix

The directions hold the run's name, and every request carries it. Another job's node neither answers nor
obeys. For a job that was started by hand, `status` takes `--job-name`.

## Test

`jobs.Runs.the_status_of_a_job_that_has_ended_is_not_the_next_ones`

An independent check read the fix and ran the first case again, which held.

## Cost

The admin greeting and `gridcast-job` each have one more field.
