# A communicator that fails again and again

## The problem

A missed deadline, a mismatch or a refusal is settled by a recovery, and a recovery drops every packet in
flight on the whole grid. Streams go on from where their readers stood, so one recovery costs little. But a
packet takes a millisecond or two, and a rank that called again after each missed deadline of 1 ms never let
one arrive. An independent check saw a column's sum of 0.2 s take 25 s.

## The options

| design | for | against |
| --- | --- | --- |
| Settle such failures inside the communicator | Bystanders lose nothing. | A second commit protocol, which a recovery must be able to take over at any point. Its reports need payloads, which control packets may not carry. Not built. |
| A recovery that keeps the packets if the map stays the same | The same. | Nobody knows that the map stays until the survey is over, and by then the links must be quiet. The failed call's own packets must still go, since they point into its buffers. Not built. |
| **A cool-down between such recoveries** | Only timing changes, and no promise depends on timing. | Bystanders still lose a share, and a repeated failure is reported later. |

The cool-down is eight times the recovery's length plus a largest packet's time. The length counts only up to
125 ms, or one paused node would put off every deadline for many seconds. There is no cool-down unless a second
communicator had a call open, so a program with one communicator sees no change.

## Measured

A column of a simulated 4x4 torus sums 16 MB while two other ranks keep missing a deadline of 1 ms
(`tests/engine/bystanders_test.cpp`). In seconds:

| links | alone | before | with the cool-down |
| --- | --- | --- | --- |
| 1 Gbit/s, 20 us | 0.192 | no progress in 100 s | 0.217 |
| 100 Mbit/s, 20 us | 1.92 | no progress in 100 s | 2.05 |
| 1 Gbit/s, 1 ms | 0.204 | not measured | 0.246 |

Repeated mismatches and refusals cost the same, within 0.01 s.

On real processes, 4x4 at 1 Gbit/s on a busy host, with a rank that is 5 s late: the sum took 0.19 to 0.20 s alone.
Beside the missed deadlines it took 5.21 to 5.24 s before and 0.22 to 0.24 s after, in three runs each.

## Ten times, in place of eight

Longer split records moved the first row to 1.27 of the time alone, past the test's 1.25. What a recovery costs depends on where it finds
the packets: over ten latencies from 10 to 40 us, the ratio was 1.18 to 1.27 both before and after that change. With a cool-down of ten times
the cost, whose length counts up to 100 ms, it is 1.16 to 1.20, and at most 1.24 for mismatches and refusals.
