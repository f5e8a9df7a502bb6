# Python refused long integers, or took them for a mismatch (partly open)

## How it showed

An independent tester's `allreduce(2**64)` was refused. `broadcast(seed if rank == 0 else 0, 0)` and a maximum gave `Mismatch` once a value reached 2**63.

## Cause

NumPy chose each rank's type by its value: `int64`, `uint64` or `object`.

## Fix

Where `allreduce` or `broadcast` returns an integer, the call has one type and one length whatever the value: 1,023 bits and a sign. A longer input is refused on all ranks.

The first fix took any length, by making one or two more collectives where some value needed over 63 bits. Another tester showed that this was worse than the bug. Those counted in `successes`,
so a restarted rank that skipped as many calls went on out of step, and its sums were wrong, as successes. It was taken out. A call's length must be known before any rank's value is, so one collective cannot carry every integer.

## Why the limit stays

| way out | why not |
| --- | --- |
| A batch of two calls, the length and then the value | It was built. `2**5000` arrived, as one success. But no rank knows the others' values, so every integer call must be a batch. A rank that then died after the job's last `allreduce(3)` failed the job in 3 runs of 3, since its replacement's batch met ranks that had finished. With the plain call all three ended well. |
| A batch only after the plain call is refused for its length | A refusal outranks a mismatch. So a rank that made another call would get the same refusal and go on, while the rest used a second number. They would be out of step. |
| A greater fixed length | It moves the limit, and every call pays. |

## Test

`jobs.Python.integers_may_be_long` failed before either fix, and `a_call_with_a_long_integer_is_one_success` under the first. `integers_may_have_any_length` is expected to fail.

That independent tester's restarted rank was out of step in 3 runs of 3 under the first fix, and in none under this one. 1,800 random calls on three communicators were exact, as were the longest inputs,
and all calls across 34 changes of membership. The renamed test has the same checks as before.

An independent tester reran the restarted rank's case, and checked 1,200 calls with random integers of up to 1,023 bits on each of two grids, while two ranks were killed and restarted. All were exact and counted once, and longer
inputs were refused on all ranks. `integers_may_be_long` is the former `integers_may_have_any_length` with the same values, so it is as strict.

## Cost

Such a broadcast moves 128 bytes, a sum 256, and a product, minimum or maximum 128 for each rank. A broadcast, minimum or maximum
of a plain integer no longer matches another rank's call with an array of one element, as [a sum](python-integers-wrap.md) already did not.
