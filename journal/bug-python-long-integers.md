# Python refused long integers, or took them for a mismatch

## How it showed

An independent tester's `allreduce(2**64)` was refused. `broadcast(seed if rank == 0 else 0, 0)` and a maximum gave `Mismatch` once a value reached 2**63.

## Cause

NumPy chose each rank's type by its value: `int64`, `uint64` or `object`.

## Fix

Where `allreduce` or `broadcast` returns an integer, the call has one type whatever the value. Beside the value it says whether any is too long. All ranks learn that alike,
and only then make further calls: a broadcast of the bytes, or a maximum of the lengths and an allgather. If one of those fails, it raises the same failure on all.

## Test

`jobs.Python.integers_may_have_any_length`, which failed before.

## Cost

Such a call moves 8 bytes more. With a long integer it takes two or three numbers, and counts as often in `successes`. A broadcast, minimum or maximum
of a plain integer no longer matches another rank's call with an array of one element, as [a sum](bug-python-integers-wrap.md) already did not.
