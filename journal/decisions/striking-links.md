# Striking links, and checking that collectives go on

A collective now outlives resets, corruption, slow links and stalls. Nothing could make those faults
on purpose, except a reset in the simulator and one damaged packet on real processes. This is how they
are made, and what the checks found. All times are from a machine that was busy with other work.

## How the faults are made

| fault | on processes | in the simulator |
| --- | --- | --- |
| reset | One end closes the connection without reading what it holds. | Packets on their way are dropped. |
| corrupt | The sender flips a bit after the checksum or signature is made, in packets of any kind. | The packet is dropped, and the receiver closes the connection. |
| slow | Both ends pace the emulated link lower. With emulation off it is refused. | Likewise. |
| stall | Each end holds back what comes, and stamps it with the time of its release, as TCP between two clocks would. | Likewise. |
| flap | One end resets by its own timer, since the launcher's requests cannot keep to 20 ms. | Likewise. |

The simulator's old `reset` loses nothing that is already on its way, so it would hardly have tested a
resend. It stays, since tests of earlier bugs depend on it, and `abort` is the one that loses.

The new faults could have been mixed into the existing seeds. Then every seed would have drawn fewer
kills and partitions. Instead, seeds from 1,000,000,000 are a second family, and the first is as it was.

## What was run

- **20,000 schedules of the second family**, at 4a18b6d, with one failure (below). 11,786 resumed a
  collective, and 6,564 struck one that had been resumed. Before collectives could go on, 1 of 800
  hung: with 5% of a bridge's packets damaged, it made 3,815 maps and never finished.
- **22,000 more** at ba34d07, after that one failure was fixed, with none.
- **900 random faults on real processes**, on up to 64 nodes, with no complaint and no rerun.
- **Spin** finds no error in these. The model of recovery now lets nodes begin at any moment, and
  holds them to one plan. The model of a stream takes a new map as given.

| model | size | faults | states |
| --- | --- | --- | --- |
| recovery | line of 3 | 3 | 7,176,276 |
| recovery | ring of 3 | 2 | 43,683,540 |
| stream | 4 packets, window of 2 | 2 | 2,329,298 |

The line of 4, and 2x2 with two faults, have not been run again.

## The bug

Seed 1,000,014,762 damaged every packet of a link for 9 s. Each new connection was sent the same 21
unacknowledged packets, and closed at the first, 47,000 times. Each round was booked in the emulated
control lane, which fell half a minute behind. So after the heal no hello came due, the link stayed
down, and a cut elsewhere evicted a node. The first guess, two ends stuck on each other's old session
names, was wrong. Now a connection gets no resend while the last is still crossing.

## Planted bugs

| bug | engine's tests | scenarios | schedules | Spin |
| --- | --- | --- | --- | --- |
| A resend doubles bytes | missed | missed | 18, promise 3 | caught |
| A resend skips bytes | missed | caught | 1, a hang | caught |
| A node that begins after a new map plans afresh | missed | caught | 1, a rerun | caught |

The nine earlier plants are still caught by the schedules. Spin still misses the older vote that
outranks a newer.
