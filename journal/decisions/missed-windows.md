# Saying why a window was missed

## The problem

On 32 virtual machines as they were dealt, all 40 timesteps took 8.2 to 10.0 s against a window of 6.
One machine took in only 96 MB/s, and one lost a third of its CPU to its host. The summary named
neither, and finding them took separate probes. It knew only the whole run's load, on one machine.

Three things make this hard. Everybody waits for the culprit, so every link carries too little and every
rank is slow. When every timestep is slow, there is no good one to compare with. And healthy machines
have some of each symptom: a healthy run here has a few dozen retransmissions in each timestep, and its
worst node waits 0.07 to 0.3 s for a core.

## What is measured

| option | |
| --- | --- |
| Trace every packet, and walk the critical path back | Exact, but it needs agreeing clocks and costs CPU on every packet. Not built. |
| Compare each machine with the others, and name the outlier | It always names somebody, and nobody when all are starved. Not built. |
| **Count only what a culprit has, in seconds, and hold that against the time that was lost** | A victim has none of it, and it can say that it found nothing. |

- **A node** counts how late its wake-ups come, and how long its port stood idle with a packet ready. A
  node that only waits for others wakes on time. A delay of 50 ms in which the process used next to no
  CPU is a pause, unless the kernel says that it was waiting for a core.
- **A link** is sampled every 20 ms for the bytes handed over and the bytes acknowledged. A link that
  only waits has nothing outstanding. The age of the oldest byte shows a queue, and no progress shows a
  stall. TCP's own busy time would not do, since a delayed acknowledgement counts as busy. Retransmissions
  only label a stall: a count says nothing of what it cost.
- **A machine's** stolen and busy time is sampled by its launcher, for each core, since one stolen core
  holds the job up as well as eight.
- **The plan's need** is a path's bytes in a step over that step's bound. Planning again, as
  `gridcast check` does, would cost seconds and miss the detours of a new map.

The readings are taken inside the timed part. Between parts all ranks check their outputs at once, and
those queues for cores cost the job nothing.

## From lateness to lost time

With other programs on one machine's two cores, at 4x4 and scale 10, in seconds for one timestep:

| other programs | time lost | port idle | wake-ups late | wait for a core |
| --- | --- | --- | --- | --- |
| 12 | 0.09 | 0.09 | 0.39 | 0.92 |
| 48 | 0.35 | 0.31 | 1.37 | 2.25 |
| 150 | 7.6 | 5.0 | 8.6 | 9.5 |

I had meant to use the wait for a core, which overstates a small loss tenfold. The port's idle time is
close. A node that only receives has none, so a third of its lateness counts if that is more. Stolen
time counts by half, or up to all of it where the nodes show that much. That half is a guess: stolen time
cannot be made here.

A kind of cause is named if it accounts for a quarter of the lost time, after what the run's good
timesteps have of it too. Stalls in different places add up. Stolen time does not, or a little of it on
each of 32 machines would explain everything.

## What I had wrong

- **That a queue shows on one path.** With a limit into machine 1, the path from 1 to 2 looked just as
  bad, because its acknowledgements waited in the same queue. Round trips cannot tell the direction. So
  the two directions of a pair are one suspect, and a machine with queues to several others is named itself.
- **That a new map is a cause.** Under heavy loss the summary listed maps and silent links in five
  lines, around the one line that mattered. They are now named only if nothing was measured.
- **That a fault in a slow timestep made it slow.** In a run that was slow anyway, a reset that cost
  nothing took the blame. What the usual timestep loses, and what this one lost beyond that, are now
  explained apart.
- **That any lateness excuses a stall.** A frozen machine acknowledges nothing, which is not the
  network's fault. But real machines are late by tenths of a second in pieces of 3 ms, and that would
  have excused real stalls. Only long absences count now.

## Trials

`tools/hindered-job` with the main job at scale 10 on four namespaces, on a busy machine. The bound is
4.57 s. [The summaries and tables](../../results/missed-windows/hindered-jobs.txt) are kept.

| done from outside | worst timestep / bound | named, and nothing else |
| --- | --- | --- |
| nothing | 1.02 | nothing |
| 16 programs of a higher priority on machine 1's cores | 2.04 | busy cores on machine 1 |
| 75 Mbit/s into machine 1 | 1.38 | machine 1, at 8.78 MB/s of 12.5 |
| 75 Mbit/s out of it | 1.37 | its path to machine 2, at 8.81 MB/s of 12.5 |
| 30 Mbit/s from 1 to 2 | 3.24 | that path, at 3.51 MB/s of 12.5 |
| a tenth of that path's packets lost | 13.2 | retransmissions on it |
| all of them, for 2 s | 1.58 | retransmissions on it, with a stall of 2.5 s |
| SIGSTOP of rank 6 for 2 s | 1.46 | rank 6, paused for 2 s |
| the same of machine 1's ranks | 1.45 | ranks 4-7, paused for 2 s |
| machine 1 cut off and killed | 2.47 | nodes 4-7 on machine 1 left |

Since then the broadcast's columns run both ways. The three limits were tried again, and named the same,
but that the limit out of machine 1 now names the machine.

One run with nothing done to it had a timestep of 1.19, and busy cores were named on two machines. Other
programs really had 80% of those cores then.

## What it costs

The machine was too busy for timing to show so little, so these are `perf`'s shares of the job's CPU.
With 1,024 processes at scale 10 it was 0.4%, most of it for reading the process's CPU clock every
50 ms. That is now read every 200 ms, and with 256 processes all of it came to 0.15%. Sampling TCP links
took at most 0.8% on the four namespaces, where half of all links are TCP and packets are small. A launcher
spends about a thousandth of a core on /proc/stat. The tables add about 150 bytes for each machine to a
timestep's JSON.

## What it cannot do

Stalls of under 50 ms leave no trace, however many there are, and neither does a long round trip without
a queue. A second culprit that costs under a quarter of what the first does shows only in the tables. A
schedule that is slow in itself is "cause not found" on real processes.
