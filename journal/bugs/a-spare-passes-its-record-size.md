# A spare holds far more than `record-size`

## How it showed

An independent check of the system's limits found it, on real processes. With 100 MB set, one sum of 1 GB grew
an idle spare by 1,005 MB, and 98 MB of 768 B sums by 138 MB. With default settings, 1.95 million 8-byte sums took 794 MB.

## Cause

By reading, `HeardResults::open` accepts a result that can never fit. `keep` counts only the payload, and not the 300 to
400 bytes that each result costs besides.

## Fix

None has been tried yet. The likely one is to discard the first kind's bytes as they come, and to charge the rest.

## Test

`jobs.ASparesRecord.bounds_one_result_that_can_never_fit` and `bounds_many_short_results`, a known issue. The second
counts the whole simulation's memory, where results that would fill half of the record take 23 times its size.
