# Idle connections could make `join()` throw

## How it showed

An independent check held 128 connections to a node that may open 128 files. Its `join()` threw.

## Cause

A node kept up to 128 callers that had proved nothing, however few descriptors it had, and took any shortage
for its own.

## Fix

Once a caller gets one of the process's last 64 descriptors, all but the newest eight are closed. When
descriptors run out all the same, callers that have had 100 ms are closed, and the shortage counts only if it
outlasts them.

At first such a caller pushed out only one. The next then got that low descriptor, so the crowd still grew
until none was left, which the sanitized build showed.

## Test

`jobs.Calls.idle_callers_leave_a_node_the_descriptors_that_it_needs`

An independent check read the fix and ran the first case again, which held.

## Cost

One `getrlimit` for each call that is taken.
