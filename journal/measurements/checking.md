# Checking the promises

[tests/README.md](../../tests/README.md) says what the checks are. This is what they found. The checker
and the random client were written from the design and the public header, before the core existed, by
someone who did not write it. All times are from a 32-core machine that was busy with other work, at a
load of 50 to 370.

## What was run, at commit 310ce5e

**100,000 seeded schedules, with no failure**, in 643 s on 7 cores. 1,000 were on 16x16 or more. 88,214
struck an open collective and 52,227 a recovery; 91,732 kept a sure majority, and so had to finish a
collective after their last fault. Each of the 19 named points was struck, from 704 times (`evicted`)
to 26,740 (`prepared`). They held 4.4 million successes, 134,051 changes of members, 87,860 missed
deadlines and 83,475 mismatches. 831,281 results were compared, bit for bit, with a run without faults.

**1,000 random faults on real processes, with no complaint**, 100 of them on 32x32: 310 cuts, 245
kills, 231 restarts and 214 pauses, and then their 555 repairs. They spanned 68,186 successes, over
shared memory and TCP, with one to three ranks a node. Only 225 of those were on 32x32.

**Spin** finds no error in any state of these:

| grid | faults | states |
| --- | --- | --- |
| line of 3 | 3 | 3,664,331 |
| ring of 3 | 2 | 26,928,580 |
| line of 4 | 2 | 2,788,401 |
| 2x2 | 2 | 74,624,808 |

Those are of an earlier model. It was run again once [half of a map could go on](../bugs/half-the-nodes-restart.md), and no run found an error:

| case | faults | states | search |
| --- | --- | --- | --- |
| two nodes | 6 | 7,568,316 | whole |
| line of 3 | 3 | 7,179,636 | whole |
| ring of 3 | 2 | 43,683,540 | whole |
| line of 4 | 2 | 4,819,029 | whole |
| line of 3, `reboots` | 2 | 9,373,094 | whole |
| `twins` | 3 | 2,528,092 | whole |
| `twins` | 4 | 103,205,750 | ended, but hashed |
| 2x2 | 2 | over 176,000,000 | hashed, and **not finished** in an hour |
| line of 4, `reboots` | 2 | over 155,000,000 | hashed, and **not finished** in an hour |

That rule rested on seats. Under the one that replaced it, which lets only the half with the lowest node go on, no run found an error either:

| case | faults | states | search |
| --- | --- | --- | --- |
| two nodes | 6 | 6,722,754 | whole |
| line of 3 | 3 | 7,177,956 | whole |
| ring of 3 | 2 | 43,683,540 | whole |
| line of 4 | 2 | 4,819,029 | whole |
| line of 3, `reboots` | 2 | 9,253,494 | whole |
| `twins` | 3 | 2,397,747 | whole |
| 2x2 | 2 | over 217,000,000 | hashed, and **not finished** in 50 minutes |
| line of 4, `reboots` | 2 | over 192,000,000 | hashed, and **not finished** in 50 minutes |

`twins 3` finds each of the three bugs that `tools/plant-bugs` has for that rule. If either half may go on, it finds two maps with one number.

A hashed search (`-DHC4`) saves memory, and proves less: on the ring of 3 it counted 4% fewer states than the whole one.

The model has one collective, and reduces the commit's waves to what they let a node know.

**libFuzzer**, under ASan and UBSan. The wire parsers survived 10 million inputs, twice, in about 200 s.
`Node::receive` has had only 922,000, at an earlier commit: each input is a whole job of three nodes,
about 200 a second. There, a forged packet may stop a node at an assertion, since neighbours that hold
the key are trusted.

## Bugs found

Each has a test that was seen to fail without its fix, except 9, which has only the fuzzer. No schedule
ever returned a wrong byte.

| | found by | what went wrong | fix |
| --- | --- | --- | --- |
| 1 | 3 of the first 300 schedules | A returning node was given a communicator that the others had closed, and hung in it. "No verdict" meant both *closed* and *born by this decision*. | A node that is prepared for a split reports its children as if born. |
| 2 | 1 in 3,000 | A link cut one way during its handshake stayed up at one end for ever, and every recovery waited on it. | The end that never came up times out too. |
| 3 | 1 in 3,000 | Ranks whose calls disagreed ran different plans over borrowed links: a conflict. | Such plans wait until all calls are known to match. It costs them two waves. |
| 4 | 2 in 20,000 | The two ends of a link disagreed about its probation until the next heartbeat, and one asked for thousands of decisions meanwhile. | Each end reports only its own view. |
| 5 | 1 in 20,000 | A node admitted as the job ended sent data through a closed router, and hit an assertion. | Nothing advances once the job has ended. |
| 6 | 1 in 20,000 | A leaving node whose mapped links were gone left at once, though a cut link had healed, and cost the others their majority. | It counts cut links too. |
| 7 | 1 in 20,000, once schedules hunted leaders | A node was evicted 10 ms after it was last in reach, because its only way was through a node that an old vote had just evicted. | A neighbour that was lately left out counts as not yet silent. |
| 8 | real processes, 9 of 75 short jobs | On a node's local rank, `test()` said that N was open while N+1's bytes had landed. N's outcome was still in the socket. | `test()` drains the socket first. |
| 9 | the fuzzer | The fix for 1 could admit a node with no world, given a verdict that made no sense. | The world is always given. |

**One hang is not proved explained.** A real job on a 4x5 mesh stopped for good after its 150 faults,
and its history had not been kept. The client was relinked, with changed plans, at the time that it
stopped, so restarted ranks were of another build. Its seed has passed twice since, and 75 short jobs
like it never hung. A hang now prints each rank's last line. It has since been [brought about in that way](../bugs/tester-waits-for-a-rank-that-cannot-start.md).

## Where the tests were wrong

- The checker took a rank's call from a life that had since died, took `leave` for one call when it
  stands until it succeeds, and expected an evicted rank among the late. About 45 of 3,000 schedules
  were false alarms of these kinds.
- A job whose nodes have all been restarted is a new job, with numbers from 0. So is it a start-up error,
  and no breach, if a node dies before the first map has reached the others.
- With one node, or with emulation off, collectives take no virtual time, and a busy client looked
  like a core that spins. The client now rests for at least a microsecond.
- The model first demanded progress from any majority of the latest *decided* map. On a line of 4, Spin
  killed one end, let the leader decide on the other three, and cut it off before it told anyone. The
  two that were left were a majority of a map that they could not know of. No protocol could go on, so
  the demand is now on the latest map that they have heard of, and the limit is documented.

## An independent check of the corrected tests

Someone who wrote neither the tests nor the system judged each change that followed a failure.

| change | verdict |
| --- | --- |
| The audit's `late_named` | The system was at fault, and the promise was narrowed, openly: behind a cut or a pause a late rank may go unnamed. The check had become looser still, since one cut excused a whole job. It now holds until the first cut or pause. |
| `shrinking-line`, kills spaced out | Sound. Close together they lose the majority, by the stated limit. That case is back as `deaths-behind-a-death`, which must stall and report `isolated`. |
| `exit-with-a-call-open` expects a death | Sound, and as strict: both ranks must be named as gone, and a success must be whole. |
| `stopped-in-recovery`, strikes moved later | Sound, and it hid nothing. The first map waits for a stopped node, and once others hold that map the node is evicted and returns. `stopped-in-start-up` and `stopped-at-first-*` now show that. |
| Exit code 137 where a rank kills itself | Sound. Every other process's exit is still checked on its own. |
| The checker: latest life, standing `leave`, only members late | Sound. Each follows a promise's wording. |
| The schedules: a new job after all restart, no lasting fault before admission, clients that rest | Sound. A new job is accepted only when no majority survived. A lasting fault at start-up is left to `missing-node`. |
| The model's demand for progress | Sound, and no safety assertion was touched. It is also stricter in one way: a majority of an older map must now go on. |
| `KilledNodeIsKnownGoneAndComesBack` | Sound. A newcomer starts after the collective that its coming fails. The others must now say `came`, where any failure did before. |

Reading the code then found two bugs that no campaign had. Each has a test that failed before its fix.

- A returning rank was admitted to a communicator whose parent had been closed, and had no way to
  `reopen()` it, so the others waited for ever. The world now stands in for the parent. Keeping parents
  open was the other choice, but a chain of short-lived splits would then never be freed.
- A call from another thread, while `exit(0)` waited for the other ranks, hit an assertion. It now
  waits, and gets `evicted`.

## Planted bugs

`tools/plant-bugs`. A number is the first seed that failed.

| bug | verifier | engine's tests | scenarios | schedules | Spin |
| --- | --- | --- | --- | --- | --- |
| Double count: a tree node adds its input twice | caught | caught | caught | 1, promise 3 | |
| Double count: an in-place call reads what it has summed | | missed | caught | 3, promise 3 | |
| Early success: prepared without its data | | caught | caught | 0, promise 3 | caught |
| Early success: a verdict needs only one prepared | | missed | assertion | 2, assertion | caught |
| Stale vote: a restarted node counts toward the majority | | missed | caught | 61, promise 7 | caught |
| Stale vote: an older one outranks a newer | | missed | caught | 558, promise 1 | **missed** |
| A vote is left out of the report | | missed | caught | 17, promise 1 | caught |
| Shared link: a tree does not wait for its far send | caught | missed | missed | 1,162, promise 7 | |
| Shared link: a plan borrows without clearing the grid | | caught | missed | 2, promise 7 | |

At first, **every check missed the older vote outranking the newer**, 30,000 schedules included. It
needs a leader that is cut off with a vote of its own, and returns just as another is cut off with a
decision. Independent random faults almost never do that, and the model's three faults are too few.
A tenth of the schedules now hunt leaders in that way, and the first run with them found bug 7. The
model and the scenarios also missed the restarted voter at first, until each said outright that a
minority never proceeds.

## The simulator's speed

One timestep of the main job on 128x128, at full size, in 14 GB:

| plans | heap | virtual time over the bound | wall | CPU |
| --- | --- | --- | --- | --- |
| first version | | stopped unfinished | over 11 min | |
| shares circulated in bands | huge pages | 1.234 | 350 s | 331 s |
| the same | ordinary | | 442 s | 420 s |
| at 310ce5e | ordinary | **1.180** | **571 s** | 506 s |

The guess was that the queue of events would be the limit, so each node has one alarm in a 4-ary heap.
It takes 3% of the time. The profile is flat, and looks like cache misses: every wake-up meets a node
that 16,383 others have pushed out of the cache. Huge pages stay a tip, since glibc takes them only from
the environment.

Provenance could have been a tree of operations for each range. It is a sum of the inputs' marks and a
hash of the order instead, which takes constant time and space for each packet.

The wait in `AMachineThatIsKilledComesBackAndTheResultsStillMerge` had named a wrong count of nodes. An
independent reading found the correction right: 12 nodes on three machines leave 8, and what the test
expects at its end is untouched by it.

## After the last fix

All three checks were repeated at `85f0bb0`. The independent audit found no breach, at up to 1,024
processes, and caught all 35 forged records. None of 100,000 seeded schedules failed. 1,000 random
faults on real processes drew no complaint; the 100 on 32x32 spanned 3,599 successes.

## An independent check of the tests that changed with the promises

Someone who wrote none of it judged every fault test that changed after `20ad715`, when `isolated`
became final, refused calls took numbers and links began to resume. Bugs were planted where it mattered.

| change | verdict |
| --- | --- |
| The random client never gives up. Schedules keep their 30 s, and wait less for a hang. | Stricter. |
| Hand-written scenarios took the new default isolation timeout | **Weaker**: they waited 2,664 s for a hang, not 564. They keep 30 s now, and wait 384. |
| The audit's partitions and chaos lost their short isolation timeouts | As strict. An early `isolated` is a breach, and three scenarios still reach one. |
| The audit listed stranded nodes as cut off | **Weaker**: a forged `evicted` without a majority passed every check. Only `isolated` is excused now. |
| Wrong calls: `refusal_named`, the checker's sample, the bindings' tests | Stricter. Fewer scenarios make them, but the old ones never left their rank. |
| An old leader's vote, a deadline in a recovery, a one-way cut's blame | As strict. Each catches its bug. |
| A corrupt packet | Stricter: the same map, and bytes sent again. |
| The benchmark's reset need not cost time | **Weaker**: it lost nothing, and passed with no reset at all. A new test makes one lose data. |
| The kinds of real faults, the model, the renamed plant, `errno` | As strict. |
| The emulator's rules, the bounds and the timed region | No looser. Probes' padding is new in the control lane, and reaches no collective. |

Four tests that nobody had touched were weaker too. The first three caught their bugs at `20ad715`,
missed them afterwards, and catch them again.

- A back-off that never grows: the first one now outlasted the test's flapping.
- Bugs 2 and 7: probes found the cut before the timeout that each story needed.
- A schedule's reset started no recovery. Of 2,000 schedules, 941 struck one, where 1,037 had. With
  three resets in a row it is 974.

That last change found a relative of bug 4, in 1 of 20,000 schedules. One end convicted a link and lost
its hello in the same reset, so the other asked for the link back after every decision. It now waits
for a hello that came after the map.

Two of the 10,000 link schedules that followed hung, each on a bad link that was the only way.

- A neighbour's restart cleared a slow, lossy link's back-off, and its retests piled up in the control
  lane. They now wait 5 s at least.
- `fault-schedules 1000012234` never ended. Its link damages one packet in 20, and always had about 270
  unacknowledged. Each resend went out behind all of those, and was lost if any of them was. New data
  now waits until they are acknowledged.

All 15 bugs of `tools/plant-bugs` applied and were caught, at `8d7d384`. Spin still misses the older
vote that outranks a newer.

## An independent check of going on after a fault

Someone who had written none of the code played the whole audit again, at `8d7d384` and for its two
largest jobs at `a2e2f14`, and then added long collectives that are struck midway (`audit/long_*.py`).
The machine's load was 35 to 480, and the builds were from `8d7d384` to `a2e2f14`.

| | jobs | what they held | breaches |
| --- | --- | --- | --- |
| The audit as it was | 81 | 1.4 million successful returns | none |
| Long collectives, on up to 256 nodes | 237 | 142,603 long successes, 6,971 of them with a fault begun midway; 5,072 maps | none |
| Odd programs | 6 | 70,000 maps beside long sums, 4 GiB over a flapping link, pages out of reach | **one** |

**The breach is a wrong sum, reported as a success, with no fault.** A rank calls `exit()` while a call
is open on a global vector. `exit()` frees the vector, and the node runs until after all destructors, so
it sends freed memory, or writes to it. (Inputs of up to 96 kB had been sent by then; one of 800 kB had
not.) [leaving-or-dying.md](../decisions/leaving-or-dying.md) has the fix.

The checks can fail. They caught all 47 forged records, and both planted resends: the one that doubles
bytes by wrong results, the one that skips them by a hang. The new checker was itself wrong twice, and
neither correction excuses a result. A run without faults was too short to hold a twin of every sum. And
a rank that is alone in its communicator may call with another size, so bits are now compared by size too.
Later, `long-no-new-map` once missed its aim, as none of its four resets lost data. It now has sixteen more.

**After the last fix**, at `6bf189e`, `audit/run --small --chaos 2` found no breach in 115 jobs, with 1.1
million successful returns and 11,213 long successes. It took 4 min 16 s at a load of 130 to 210. Twelve
more ways to exit with a call open each failed the call with "left": from the main thread, another thread or
a signal handler, on a node leader or a local rank, with a static buffer from before or after `join()`. The
jobs of 256 and 1,024 processes were not repeated.

## A million schedules, with links that fail

Half were of each family, from seed 30,000, on 25 virtual machines. 472,000 resumed a collective, and
197,000 struck one that had been resumed. None gave a wrong result, a split outcome, a conflict or a rerun.

| commit | failed | |
| --- | --- | --- |
| `793224f`, nearly | 7 | Seed 82,973 left out a node that had been out of reach for 0.2 s. The survey's leader had itself been cut off for 6 s, and its clocks for the missing had run all that time. |
| `6bf189e`, with that fixed | 6 | The same six as before, below. |
| `e98b727`, with the fixes and the limits below | 0 | The same million seeds ([raw](../../results/link-faults/schedules-again.txt)). |

The six are link schedules 133,889, 224,378, 313,664, 350,655, 402,188 and 417,486. Each slows a link to a
fiftieth for good, and outlasts the tester's patience. The three that were traced push megabytes through
40 kB/s with no way round. With 20 times the patience all six end and keep every promise. I took that for
the links' fault. Tracing all six showed otherwise for half of them:

| schedule | why it was late | now |
| --- | --- | --- |
| 402,188 | **The system.** While the slow link damaged every packet, each new connection queued a hello, eight times faster than they left. The link stayed down long after it was healed. | At most four such hellos a tick. |
| 417,486 | **The system.** The link was lossy too, and a retest every 5 s took a third of its time. | A link that the map needs is retested once in 64 s. |
| 313,664 | **Both.** One call needs 95 s on the only link, and may take 96. Retests made it 148. | 106 s, with only that fixed. |
| 133,889 | The only link. One call needs 126 s on it, and may take 96. | 149 s for all three open calls |
| 224,378 | The only link. The calls need 239 s, and all may take 144. | 246 s |
| 350,655 | The only way, after a cut. The calls need 188 s of 144. | 209 s |

No system could pass the last three, so the limit was wrong. It now allows for what the calls' bytes need to
cross a slow link that has no way round, reckoned from the sizes of the buffers alone. The reckoning ignores
the fixed window that may cross before the last rank has called.

At first that need was simply added to the limit. An independent check put the old faults back, and 417,486
then passed: it needs 105 s, took 163, and was allowed 249. So a limit is now the old one, or the need plus a
third of the old one if that is more. With the old faults, 417,486 and 402,188 fail again, and so does
133,889, which wasted time too. Without them all six pass.

100,000 fresh schedules from seed 3,000,000 passed at `a807f28`, under the first of those two limits. At
`642a656`, 900 faults on real processes (`tools/process-campaign 7000 links`) drew no complaint.

On real processes, 5,400 faults on the first of those and 2,700 more at `6bf189e` drew no complaint. Those grids
had up to 64 nodes.

A last independent reading of the changed tests found none that hides a bug, and three that cover a
little less. General schedules no longer strike a lone reset, though link schedules do. The audit asks for
no twin of a sum over one rank. And emulated routers are now 68% of the schedules, where they were 90%.

## An independent check of the work on speed

Windows shared between machines, lazy copies, sums in place, late checksums, early starts and the shorter commit
all touch the promises. Someone who wrote none of them added [scenarios for each](../../audit/README.md), and ran those and the
older ones as the work landed, from `6646db7` to `d1f34b3`, mostly at idle priority and at a load of 70 to 630.
That was 297 jobs, with 1.5 million successful returns and 52,269 long successes, 4,263 of them struck in the middle.
Two had 1,024 processes, at `fb37cba`: one on eight namespaces that lost a launcher, and one on a torus with holes.
**None gave a wrong result, a split outcome, a changed input, other bits, a conflict or a needless eviction.**

**One bug cost nearly all progress.** With `--path-window 64kB`, links between machines crept on at 1 kB in 20 ms for good,
and collectives took up to 25 s. A link is measured only while it has 4 kB or more in flight, so the heartbeats of idle links
stayed counted, and a window smaller than a turn was never empty. They no longer count. The default window had room to spare.
Without the fix, two scenarios end as hung.

Four faults were planted. Two went unnoticed at first, and needed sharper scenarios:

| planted | caught by |
| --- | --- |
| One page of an in-place input is not restored. | `long-in-place-failures` |
| A gather's root is prepared before it holds the result. | `gathers-0` |
| A payload that is checked late is not checked. | Neither of two older kinds of job with corrupt links. `long-late-checks` has links of 10 ms, so that packets are seen before they are due. |
| Routers pass another call's data. | Not `early-*`. In `camps-*` the links are slow, a third of the ranks name another root, and all four algorithms show conflicts. |

One report of needless evictions was the scenario's fault: it took five rows on three machines for equal shares.

**After the last change to the library**, 82 jobs with fresh seeds at `17dfc76` and then 83 of all kinds at `9afba53` showed no
breach, in 700,000 successful returns and 29,333 long successes. The jobs of 1,024 processes were not repeated.

Not covered: real machines and their separate clocks, delay, reordering or corruption on the wire between namespaces (this kernel has no netem),
`--wiring`, messages over 12 MB under these faults, the sanitizers, and the memory that a late node's router holds.

## An independent reading of early starts, late checksums and redialling

It read every change since `e2d8e76`, and judged each existing test that was changed.

| test | verdict |
| --- | --- |
| The schedules' limits on time | The old ones were wrong, but the new ones were **weaker**. They are tightened, as told above. |
| `SlowTrains` | As strict: the same three verdicts from the same loads, over the new messages. |
| `IdleLink` | Stricter: 0.6 s, where it allowed 1 s. |
| The benchmark's flap | As strict. The cost only showed that the fault had struck, and the link's verdict shows that too. |
| The reordering attacker | The old one was wrong, since it could cut the only link for good. It must still use up all its strikes. |
| The choice of a sum on a torus with a hole, and a path's need in `hindered_job_test` | They follow the new plans, and are as exact. |
| The audit | It only gained scenarios. |

- **One hang**, on a path that stalls every connection: see [judging-links.md](../decisions/judging-links.md).
- **One mistake of the tester.** In link schedule 989 a node rejoined over its only link while that damaged
  three packets in ten, and was then cut off for 8 s. The tester had counted the link as cut all along, so it
  gave the new incarnation no excuse for its eviction. It now gives one, in just that case.
- The Spin model needs no change. A gather's nodes learn by another way that the root holds the result, but
  "prepared" means what it did.
- 45,000 random problems of up to 256 MB, on grids up to 12x17, were each proved before and after random
  cuts, and rerouted. No sum's order depended on the cuts.
- 80,000 schedules from seed 600,000 passed. They neither merge wake-ups nor stall a single connection, so
  30,000 more were made to do both, and passed too.
- All 16 planted bugs still apply, and are caught.
- The emulator's pacing, the bound, the benchmark's checks, its timed region and its count of CPU are
  unchanged. The checking thread runs only between a timestep's closing barrier and the next one's opening.
  Some first touches of memory now fall in `join()`, before any timestep.

## A second independent check of the tester's changes

No fault of the system was being excused.

- **The limits on time are sound.** Under the old ones, link schedules 133,889, 224,378 and 350,655 fail, and
  their bytes alone need 132, 238 and 188 s. A planted standstill of 50 s, and one of 5,000 s, was caught in
  each of them and in 417,486. One of 20 s was not, since it fits in the third that the system is left. In 6,000
  link schedules the reckoning never outlasted the run by more than 0.13 s.
- **Link schedule 989 was the tester's mistake, but its new excuse was too loose.** Node 3's only link was cut for
  8 s, so it was rightly evicted. But the excuse was given on admission and never lapsed: a wrong eviction, planted
  20 s after the link had healed, passed. The excuse is now given only when that incarnation ends, and
  no later than three suspicion timeouts after it is in reach again. `trial_test.cpp` keeps both cases.
- **That tightening was checked in turn**, with 14 planted scenarios. It hid no hang, and is nowhere looser than before it. Such
  an incarnation's wrong eviction still passes within 9 s of the heal, or while its link damages over 5% of packets.
- **The audit** only asks for `forked-chains` where it asked for `quartered-fences`, and the new trees fit every
  grid that the old ones did.
- **Still loose, as it always was:** an ordinary excuse never lapses. A node that was cut off, but healed in
  time, could later be wrongly evicted once without a complaint.

## An independent check of the work on endings

Someone who wrote none of the code judged each fault test that changed from `7ce3f8c` to `7c5c42d`, and then attacked the
fixes with programs of their own. The checker also wrote the repairs below, so those have had no independent check.

| changed test | verdict |
| --- | --- |
| Destroying an open request: `Isolation`, the careless habits, `deep_pipeline`, `colliding_names`, the unchecked failures | They follow the new promise 7. A planted destructor that leaves the call running failed 6 of 12 careless jobs, and one that waits for the outcome failed `Isolation`. But one that **does not wait for the node to let go** passed those two and the endings. `Isolation` now destroys a request in mid-call, and catches it. |
| The excused segmentation fault in Fortran | **It hid a bug**: the library used freed arrays. The excuse is gone. |
| `careless-job --no-faults` | Sound. The habits never use it. But `ctest` plays only the first round of endings, which has no faults. |
| One signature for the two additions in `rank_program.cpp` | As strict. The test is of a slow operation, and another shows that different ones mismatch. |
| Placements for 40% of seeds; slow links with emulation off; `long_sums.hpp` | As strict, and wider. The placement has a random stream of its own. |
| The two pinned seeds, 82,973 and link schedule 12,234 | **They could not fail.** With their bugs put back, they and all the scenarios passed, and the seeds did so without their new placements too. Each bug now has a direct test that fails. |
| `holes_test.cpp` | Moved word for word. |
| Not fault tests | A bid may begin 4% above its score, from 3%. A mesh's broadcast need only avoid `forked-chains`, where it had to be `snake`. Both are looser. |

It found these, and each has a test that failed before its fix:

- **Buffers that die before their request** gave a wrong success in up to 150 of 200 jobs ([endings.md](../decisions/endings.md)).
- **A request that read an open request's output** gave a wrong success with no fault.
- **Two different `std::function`s, or `std::ref`s of functions**, were taken for one custom operation.
- **Dotted keys nested through arrays** overflowed the stack of any command that reads TOML.

Copies would hide a node that runs on during `exit()`, so the endings, the audit and the random client ask for `zero_copy` in
most requests. Without the halt at `exit()`, 30 of 89 endings still fail.

These held: C calls from exit handlers, thread keys' destructors and destructor functions; ending by `error()`, by two `exit`s
at once, from a terminate handler, a `SIGSEGV` handler or an alternate stack, after `siglongjmp`, and by `pthread_exit` or
`pthread_cancel`; 14 polymorphic Fortran buffers; 7 pairs of different built-in MPI operations or types; each of 150
allocations failing, on a node leader and a local rank; and a row that missed deadlines beside a column's sum (0.22 s, from 0.21).

Not mended: the limits at the end of [endings.md](../decisions/endings.md), and Ctrl-C in Python's `join()`, which waits until that returns.
Strangers on the network were left to the existing tests.

## An independent check of combs, rates, borrowers and subgroups

Someone who wrote none of the system added [scenarios for each](../../audit/wear_scenarios.py), and played them and the older ones
as the work landed, at a load of 40 to 780. The checker also wrote the repairs below, so those have had no independent check.

| commit | jobs | successful returns | long successes, and those struck midway | breaches |
| --- | --- | --- | --- | --- |
| `8a41c46` | 33 | 255,303 | 3,802; 949 | none. One job missed its aim, since no link was yet found slow. |
| `52dc967` | 41 | 224,010 | 1,474; 399 | none |
| `9b70af0` | 156 | 1,066,975 | 14,162; 1,881 | `missing-node`, which was out of date |
| `0876e12` | one of 1,024 processes | 38,590 | 31; 5 | none |
| `c24d62f` | 156 | 1,066,533 | 14,254; 1,886 | none |
| `14db598`, after the last change to the library | 156 | 1,038,232 | 15,613; 1,924 | **one deadline blamed the wrong ranks** |
| `14db598` | one of 1,024 processes | 30,310 | 25; 7 | none |

**None gave a wrong result, a split outcome, other bits, a link conflict, a hang or a needless eviction.** Three things were wrong:

- **A missed deadline named six ranks that had called in time**, by 18 to 28 ms, once in `early-0`. Other ranks were truly late, and all
  got the same outcome. By the times on record, a recovery for a troubled link reached those six before they called, and a stalled link
  then held it up until the deadline had passed. It has since been mended (below).
- **A restarted rank that called `subgroup()` again crashed its node**, if the others still held that subgroup. Reading found it. It now
  gets `membership_changed` and can `reopen()` it. The test fails without either half of the fix.
- Link schedules 385,994 and 462,956, which another campaign found, evicted a healthy node. Both passed at `c24d62f`.

At `c24d62f`, 10,000 seeded schedules from 7,000,000 drew no complaint, but two on the largest grids ran past the campaign's limit
of time: link schedules 7,000,499 and 7,001,899. Alone they pass, in 66 and 71 s of CPU. At `14db598`, 6,000 from 7,005,000 all passed.

The new scenarios caught each of five planted bugs: a borrower that does not clear the grid, a sum that is planned on the real cuts and
rates, a silent node that is evicted against the setting, a subgroup that forgets an absence, and a request that reads the caller's input.
Not covered: real machines, slow links on real processes with emulation off, the sanitizers, and the older jobs of 256 and 1,024 processes.

Each fault test that changed after `0e9a0ba` was judged too:

| changed test | verdict |
| --- | --- |
| `SlowTrains`, `SlowBacklog` and `Backlog`, deleted with the old speed test | **Weaker.** Six conditions of `BacklogTest` could be deleted with no test of links failing, among them that both ports had room. `backlog_excuses_test.cpp` catches each. |
| `BadLink`, `RealLinks`, `SlowNode`, `VerySlowLink` and the flapping links, which now expect a share and not a cut | They follow the new design, and most ask for the exact share. Eight other planted bugs each failed one or more. `VerySlowLink` no longer shows that resets alone convict a link, but `BadLink` does. |
| The schedules' fluttering rates, and their slow links with emulation off | As strict, and wider. They excuse nobody. Lone resets fell from 20% to 16% of link faults. |
| The simulator's redial | It now does what the real links do. |
| `zero_copy` in the endings, the habits, the audit, the random client and `exiter.cpp` | As strict. Without the halt at `exit()`, the endings fail in C, C++ and Fortran, and so do `Departures` and the audit. Without the copy of the input, they fail in C++ and Fortran. |
| The chained request in `checks.c` | It follows the new promise, and fails without the refusal. |
| The two pinned seeds, and the request that is destroyed in mid-call | Both seeds still run. Each of the three direct tests fails with its bug put back. |
| The drop-in's tests, the launcher's wrong key, and wrapped operations | As strict or stricter, by reading. The drop-in's tests ask for emulation or `threshold=0`, so that it still takes their calls. |
| `OnCall.AWarningNamesTheHostAtTheFarEndOfALink` | It had failed since `829a8b6`, waiting for a warning that is gone. It now asks for the new one, with both hosts. |
| The audit's `missing-node` | It had failed since `710bba8`, as the launcher now ends the job first. Its rank now stays until the others' `join()` has named it. |

A reading of the requests that work on copies found nothing wrong. Opening a subgroup twice under one name, which the header
forbids, stopped the node at an assertion. It is now refused.

## Members that planned on different maps

    build/process-faults --seed 9111 --kinds links --grid 4x4 --faults 100 --gap 150 --most-bytes 4000000 --set emulate false

stopped making progress in 7 of 13 runs at `1c3143d` ([one record](../../results/link-faults/hang-9111.txt)). One row's communicator sat in a
collective, with all four nodes in it and none done, and new maps did not free it. I suspected split flows, the resending of single
packets, and idle communicators. All three guesses were wrong. A dump of each channel's counters showed two nodes of the row running one plan, and two another.

Two changes that were each right had met. One read a communicator's map back from its commit trees. The other had those trees treat slow
links as cut. So a row that was split off was planned as if slow links were cut, unless the node still held the plans of an earlier
communicator of the same ranks, and only some nodes did.

**It could also give a wrong result as a success.** 256,000 schedules had missed it, because simulated nodes shared one cache of plans and so
could not disagree. With a cache for each node, 12 of 4,000 link schedules failed: 11 hung, and 1,000,003,740 returned a wrong result. The fault was
in the code from `a2eac0d` on, and not in `7ce3f8c`.

- A communicator now keeps the agreed map itself.
- Schedules of up to 16 nodes give each node its own cache. Larger ones still share, since planning would otherwise be most of their time.
- `called` carries a hash of the map, algorithm and packet size that its sender planned with, and a call whose hashes differ is never matched. So the next
  such bug is a hang with a warning. An assertion would have turned it into a death, but would let one bad packet end a node.

## A deadline that blamed ranks that had called in time

The audit's breach above had two causes, and a simulated pause during a recovery shows both every time.

- One node can report before the deadline and another after it. Nodes share no clock, but the leader knows how long its survey took. A verdict now blames
  somebody only if the deadline was overdue by more than that, and otherwise leaves it to the next recovery. Believing only the leader's own deadline is simpler,
  but 32 rows that are late together would then need 32 recoveries.
- A call's age was counted to the moment that its node froze, which differs widely among nodes when a recovery starts again. It is now counted to the latest survey.

## An independent search for another such meeting

Someone who wrote none of the system read all that had changed in the core since `7ce3f8c`, for any way in which members could come to
different plans, routes or verdicts. **It found no second wrong result or hang.** It found one wrong blame, and several gaps in the checks.
The checker also wrote the repairs and the new schedules, so those have had no independent check.

**A missed deadline could still blame a rank that had called with all the others.** Each node counted a call's age to the moment that the survey
reached it. When a stall held the survey up on its way to one node, that node's call looked old, and another was named as the last to call. It did so
for 8 of 9 stalls of 150 to 950 ms, under a deadline of 100 ms. The leader now allows for the whole time that its survey took, so a name is never a guess.
The price is that a late rank which called before the survey came goes unnamed if the survey takes over half the deadline to reach it. Ages had been
on the clock that stops during a pause, which hid one case of this, and are now on the ordinary one.

| what the checks shared or left out | what now covers it | result |
| --- | --- | --- |
| Every test of plans asked one planner for all members' programs. | `separate_planners_test.cpp` gives each member a planner with a past of its own, through three maps with cuts and rates. It compares programs, proves them and their reroutings, and compares the order of combining. | No difference in 54,000 trials up to 8x8, 27,000 more after planning was made faster, and 4,005 up to 14x14 |
| No schedule made a subgroup, merged wake-ups, slowed a port or stalled one connection. Those of over 16 nodes shared their plans. | A third family of schedules does all of that, with up to six communicators at once. The older seeds draw what they did: 60 of them gave the same counts. | No complaint in 3,000 at first, 600 at `843180b` and 400 at `da6a5e2` |
| The audit never split communicators off beside slow links with emulation off. | `churn-*` and `machines-churn-*` | No breach |
| Two planted bugs no longer fitted the code. | They do again, and a test says when one does not. | All 17 are caught. The Spin models were not run again. |

With the bug of the different maps put back, the new checks fail as follows. Each failure was a hang. The older link schedules failed 3 times in 1,000.

| | with the plans' hash | without it |
| --- | --- | --- |
| The first 100 of the new schedules | 7 | 5 |
| Four jobs of churn on real processes | 4 | 3 |

The new schedules' own first hangs were the tester's mistake: ranks drew a subgroup from their parent's present members, of which they hear at different times.

These held, by reading and in those runs:

- **A deadline cannot go unreported for ever.** A verdict leaves it to the next recovery only if it is less overdue than the survey was long, and each
  such recovery makes it more overdue by that much.
- **Healthy members cannot differ in their plans' hash.** It follows from the agreed map on which the call began, and from the call. It leaves
  out routes and lanes, so it would not notice planners that differ only in those. The test of separate planners would.
- **A rank that has come back** always fails in `subgroup()`, and then finds the subgroup with `reopen()`. The new schedules demand the failure after every restart.
- Not mended: two threads of one rank that open the same subgroup at once would share one call's number, by reading. The header forbids using a name twice.

Each fault test that changed after `c88482e` was judged too. None was deleted.

| changed test | verdict |
| --- | --- |
| The two excuses of a backlogged link by a full port, in which the link now yields some of its rate | They follow the new rule, and each still fails without its excuse. But two of that rule's three conditions could be deleted with no test of backlogs failing. Each now has one. |
| A campaign's limit, now 120 s of CPU where it was 120 s by the clock | As strict. A schedule is one thread that never waits, and one that blocks is still ended by the clock. |
| A cache of plans for each node; the hash of every packet | Stricter, and no change unless asked for. |

The whole audit was then played again, at a load of 70 to 200:

| commit | jobs | successful returns | long successes, and those struck midway | breaches |
| --- | --- | --- | --- | --- |
| `843180b` | 160 | 963,035 | 12,543; 1,708 | none |
| `843180b` | one of 1,024 processes, on an idle machine | 30,278 | 24; 8 | none |
| `da6a5e2`, after one more change to link health | 21 with troubled links | 225,010 | 2,116; 141 | none |

5,251 float sums had the same bits as in another job, and all 51 forged records were noticed. Not covered: real machines and their separate
clocks, the sanitizers, and the other six jobs of 256 and 1,024 processes.

## A million schedules with rates that change

At `843180b`, on 20 virtual machines ([raw](../../results/slow-links/schedules.txt)), 1,000,000 schedules struck 1.5 million changes of a link's rate. Meanwhile 60 jobs
of real processes took 6,000 faults, with emulation on and off, and drew no complaint ([raw](../../results/slow-links/real-faults.txt)). No schedule gave a wrong result, but **20 failed**:

| | what happened | |
| --- | --- | --- |
| 1,003,258,439 | Two healthy nodes were left out, behind a real link at 3% of its rate. | Mended. |
| 1,003,027,653 | A sum over a link of 40 kB/s, the only way, ended 10 s after the test's limit of 357 s. Its result was exact. | **Still fails.** |
| 18 on 16x16 or more | Their batches ran out of CPU time. Alone, each ended with no complaint, in 47 to 213 s. The one that I read made 1,385 calls on 287 nodes, twice. | **Still too long.** |

**The needless eviction.** A link is given up when its oldest packet has gone unacknowledged for 3 s. But padding and probes are never acknowledged, and seconds of them
had gathered ahead of that packet. I first excused a link while padding was arriving. That passed the seed, but a scenario at 1% of the rate still failed, on
a queue of nothing but pings. The rule that covers both needs no counter: every packet shows how many numbered ones went before it, so a neighbour that hears this end and sees no gap
has lost nothing. Its hellos now say so. After that change, 45,000 more schedules and 1,000 real faults drew no complaint, though one more batch ran out of CPU time, on a seed that passes alone.

**The slow sum.** The test allows what the bytes need to cross the link once, and a fixed slack. A ring on three nodes crosses it 4/3 times. On healthy links the ring is 1.5 times as fast
as any rival there, and a sum's order may not depend on measured rates, so the planner is right to keep it. I left the limit too, since a wider one would excuse every slow sum.
The limit on CPU time stays as well: of the seeds that had overrun it before, the four that were looked into were slow because of the bug with two maps.

I wrote none of the last independent check's own changes, and read its fix to the blame for deadlines and its change to `subgroups_agree`. Both are sound.

## The real-time tests under load

The 807 tests that use real processes or real time ran six times over at `1a84f6e`, with nothing rerun, while other work kept the load between 25 and 1,000. Five rounds passed.
In one, [a test that was wrong](../bugs/test-of-a-split-node-hangs-in-the-host.md) failed. 
At `24f6556` they ran twice more, and [MPICH's launcher died once](../bugs/test-of-mpich-is-called-by-a-stranger.md). At `cd2e7fa`, 1,264 such tests ran ten times, mostly three rounds at once, with nothing rerun, at a load of 30 to 700.
Nine rounds passed. In one, [a flapping link kept its share](../bugs/unsettled.md#a-flapping-link-that-kept-its-share-on-a-starved-host), which is not explained.

## The last runs

No commit after `cd2e7fa` changes the library. The schedules ran at `b2060d3`. The one change to the core since then left the packets of 60 sampled schedules as they were.

| check | result |
| --- | --- |
| 100,300 fresh schedules: 70,000 general, 14,000 halves, 12,000 links, 1,500 each of ports and communicators, 1,000 recurring, 300 blight | No wrong result. Five recurring ones [waited for 40 to 55 s](../bugs/recurring-faults-freeze-the-job.md), and a general one [evicted a healthy node](../bugs/a-node-behind-one-that-is-coming-back-is-evicted.md). |
| 80,000 at `24f6556` | One such eviction |
| 3,600 faults on real processes, on up to 8x8, under load | No complaint |
| 160 careless jobs, without the sanitizers | None failed. A run of 1,200 was cut off by its time limit before it reported. |
| `audit/run --small --chaos 2` | Three breaches, which were [the audit's own](../bugs/audit-expects-a-stranded-job-to-wait.md). Its scenarios of hundreds of processes were not played. |
| `tools/slow-grid`, on 32 cores | All held, with 18 maps. It was not repeated on four. |
| The 23 planted bugs, some at `24f6556` | All were caught. For the last twelve, checking stopped at the first catch. |
| Eight reproducers that need the whole host | Seven held. One puts 575 processes on two cores, and [can no longer be set up](cost-of-the-fixes.md) there. On four it held. |
| `make run` on a fresh clone | 1.08 of the bound, with no wrong result or conflict |
| Spin | The models are unchanged, and only the cases of `make test` ran again. The two largest searches above have never ended. |
