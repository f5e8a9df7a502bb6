# Checking machines before a job

## The problem

A job is as slow as its slowest link or machine, and nothing said which that was. At full size, one
machine that took in 96 MB/s and one that lost a third of its CPU made all 40 timesteps miss the window
([full-size.md](../measurements/full-size.md)). With emulation off, users also had to guess `bandwidth` and `latency`.

## The shape

A probe stands in for each node, at the node's own addresses, under the ordinary launcher. So hosts,
wiring, keys and Slurm work as for a job. The other way was to measure with Gridcast's own collectives,
but a job hides what the check must show: it goes around a bad link. For the same reason the probes are
kept in step by their launchers, and not over the links under test.

A crossed cable gives a call no answer, since the far end has another address. Only a broadcast reaches
whoever is plugged in, hence the UDP beacons. They were tried on virtual cables alone.

## Measuring a link in 0.6 s

This was the hard part. The kernel's grid drops nothing, and gives 99.2 to 99.6 Mbit/s for every link.
The virtual machines' limiter has a queue of about 70 ms, which a flood overflows. Their links are all
sound, and carry 94 to 98 Mbit/s over 8 s. Each row is one to four runs over the 256 one-way links of 64 machines:

| estimate | median, Mbit/s | lowest | what went wrong |
| --- | --- | --- | --- |
| The mean after a warm-up | 92 | 21 | One retransmission timeout is half of the time measured. |
| The best of up to three tries | 91 | 62 | The lump after a stall also gave 121. |
| The sender keeps only 15 ms in flight | 79 | 57 | Acknowledgements wait in the neighbour's queue, and the window runs out. |
| The best 120 ms without a stall | 100 | 72 | Lumps come without long stalls too: up to 172, and it advised 127. |
| The median of 20 ms slices | 99.8 | 1.2 | In a long recovery most slices are nearly empty. |
| That, repeated until the mean agrees | 99.8 | 15 | Some connections really are slow for a second, among full queues. |
| Suspects again at the end, on a new connection | 99.8 | 39 | Two suspects shared one sender's port. |
| The same, one direction at a time | 99.8 | 66 | Three of a node's four first tries were low, so none stood out. |
| The same, judged against the node's steady rates | 99.7 | 90 | Kept. That is on 256 machines. Three runs on 64 had 76 to 89. |

The price is time: 10 to 12 s on those machines, where the kernel's grid takes 4. The highest figures are
still up to 38% too high, so only medians and minima are used. The advice is the rate of a link that runs
steadily, which is 4% above what a flood gets there.

## The thresholds

They were fixed before any run at full size with this command.

| threshold | why |
| --- | --- |
| Slow: half the median | The main job loads most links by half, so a better one costs it little. The forecast counts any rate. |
| 10% of the CPU stolen | At full size, nine machines that lost 8 to 20% gave 5.6 to 6.2 s, in a window of 6. |
| 10% of wake-ups over 2 ms late | A sum's rings hold about 3 ms of work. Sound machines showed 0 to 5%. |
| 1.25 times the need | A machine must catch up after a stall. Sound ones took in 1.9 times the need or more, and the slow one 0.8. |
| A window of 1.1 times the forecast | The forecast is for machines that never stall. It said 4.9 and 5.0 s where 64 and 256 machines took 5.1 and 5.4. |

On 256 machines of one core it named 8 as starved, and 2 others ten minutes later. The job met its window
on all of them. So on a shared host a verdict lasts minutes, and is strict for a job that needs little CPU.

With 16 probes on a core, the first version named sound machines as starved, with up to 20% of wake-ups late. The
probes' own pings all fell due at once. Wake-ups now have a phase of their own and random offsets, and showed 0%.

## What it does not see

- The whole rate of links that share a network. 16 streams through one limiter of 100 Mbit/s showed 65 to 84 in 0.6 s,
  and 87 to 96 in 3 s. So it errs towards turning machines down. There it forecast 7.1 s for a job that took 7.4, and
  4.8 for one that took 5.3.
- Stalls that come once in a minute, unless `--load-time` is long.
- A machine's capacity for its own nodes is taken over loopback TCP, though an emulated job uses shared memory.
- The forecast for a slow link is too gloomy if the job goes around it.
