# A link is up once a full-size packet has crossed it

## The problem

Links were judged by hellos of 64 bytes. One that lost only long packets was *barred* for a fixed time, and each way out of that bar was a guess: a timer, a survey with no majority,
a joiner that had waited. [Two](../bugs/an-only-link-that-loses-long-packets.md) [entries](../bugs/links-that-damage-data-take-turns.md) have the stories, and an attempt that was undone,
since a link that carries no data cannot show that it has healed.

## The decision

Let it show that. An end sends a padded probe, and only its answer ends the doubt (`membership/full_size_test.hpp`). The bar, its timer and its three ways out are gone, and so is the tracking of one packet by its label.
A run of losses feeds the same penalty as falls and slowness do, which now decays instead of being forgotten at once. No vote changes: to the agreement such a link is down, which the model allows at any moment.

The longest wait for a sum, in simulated seconds, in the scenes of `tests/jobs/simulated`:

| scene | before | after | by |
| --- | --- | --- | --- |
| An only link damages all long packets | 12 | 10 | a shorter wait, since a wrong verdict now lasts only until a probe crosses |
| Its node rejoins at once | 12 in every 72 | 10, once | staying down until proven |
| It is the only link of a pair | for ever | `isolated` | the same |
| It passes only hellos | 15 | 6 | the same |
| Two such links of one node, 200 ms to reconnect | 56 and 58 | 22 and 21 | probes, which let both be judged at once |
| The sender keeps pausing, and 20, 200 or 300 ms to reconnect | 45, 47, 54 | 12, 24, 27 | counting its pauses |
| A link damages 80%, with a way round | 40 | 1 | probation after eight losses |

Over real TCP, a firewall dropped one link's packets of over 1,500 bytes. A ring of three began after 3 s without that link, and had it back 1.4 s after the rule went.

## Options

| option | verdict |
| --- | --- |
| Pad every hello until the link is up, as IS-IS does | Not built. A link that is held down would carry 90 kB/s of them, and one that crawls nothing else. |
| Ask for a probe after every fall | Not built. A link of 1 kB/s needs 9 s for one, and would lose its node to any short cut. A new process asks, and so does one that has seen losses. |
| Let the link fall at once if there is a way round | Not built. Two links of one node each count on the other, and 8 s of damage would evict it. |
| Fall after 10 s and eight losses | Built. Behind a link that damages 95%, a pausing node lost its place in 4 of 8 timings. |
| Wait four times the penalty | Built. A lossy link's penalty is already 20 s by then, so every verdict took 40 s. |
| **Fall after 10 s and a hundred losses, or after 20 s** | Chosen. The same node kept its place in 8 of 8, as before. |

A link that damages 95%, is slow to reconnect and has a pausing sender can still be taken for dead. It then needs about a minute for each sum, so the job is better off without it.

## Wrong guesses

- That acknowledgements show what has crossed. A packet that got through is often followed by one that breaks the connection, and takes the acknowledgement with it. Each end now says on a new connection what the longest was that it had.
- That every broken connection is a loss in both directions. The sound direction was then found to fail too, since its probe never got a turn.
- That a link which is down can stay so. A node that was left out never heard of it, nor did those behind it. Hellos now say that the map lacks the neighbour, and the link comes up until it has retired.

## Three more cases

- **A cut evicted a node that had restarted twice.** Its neighbours still shunned it after a map had admitted it. Admission now frees its links: 13 of 20 timings before, and none after.
- **A node's other way led through one that was coming back**, whose links were held down. The new timing of the start made seed 1007721590 show that again. While any link to a node outside the map is held or has only just gone down,
  a silent member now counts as missing, so that such links are tried. That can add one timeout to its eviction.
- **A lossy link that was also cut stayed in the map** if each cut broke its connection. Damage breaks many in a row and a cut only one, which now tells them apart.

## What is left

Falls are still counted apart from the penalty, in `HoldDown`, which doubles a needed link's timeout and must forget within seconds. Members that keep pausing still make [recoveries slow](../bugs/recurring-faults-freeze-the-job.md).
