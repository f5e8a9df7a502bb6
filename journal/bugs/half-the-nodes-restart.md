# A job stopped when exactly half of its nodes restarted (fixed, unless the lowest node is lost together with its launcher)

**How it showed.** One machine of two was restarted. Every node then ran, and no collective ever did again.

**Cause.** A restarted node has no vote, and the rest are no majority.

**Fix.** Exactly half of a map may decide if it has that map's lowest node, once every other node of the map answers from a new incarnation. This is the tie-break
of dynamic linear voting (Jajodia and Mutchler, 1990). Such a half meets every majority and every other such half, so any two quorums share a voter, which is all that Paxos needs.
Nothing rests on knowing that a process has ended, so the new ones may run anywhere, though a launcher [does not always let them in](half-refused-after-a-power-cut.md). The wait for them is not needed for safety. It keeps a mere cut from evicting half of a job.

The launcher does not end a job at such a half if the rest have been restarted, if a fault that restarts is still due, or if the job is on
several machines and the command can be run again. It still does under `mpirun` and `srun`, once a rank has finished or is leaving, and while a machine calls that cannot be let in.

**The casting vote.** That fix left the job stopped if the lowest node was in the half that ended. A launcher's proof of death does not mend this on several machines: the lowest half may have gone on with replacements
before it died (the second rule of the table below). What a launcher can give is memory. So each map now has one casting vote, and names the lowest member's launcher as its keeper (`grid/casting_votes.hpp`).
The first process of that node to hear of a tie takes the vote, by compare-and-swap in the launcher's memory: the member for its own half, or a successor for the other. Only one kind of half is then ever a quorum of that map.
That holds even if the old process still runs.

A first draft had the member deposit the vote as it installed the map. A half that died between accepting a map and installing it then left no vote. Naming the keeper in the map closed that gap.
To let a launcher vouch that *any* number of dead members had not voted was thought through, and dropped. A value that such members promised, and a third party accepted, can outrank the one that the survivors choose.

`tools/check-model twins 3` (3.4 million states), `1 2 0 6` (8.9 million) and `reboots 1 2 0 3` found no error, and now demand that either half go on. `casting-vote-is-taken-twice` and `either-half-goes-on` each gave two maps with one number.
Of 300 schedules from 9,900,000,000, which always kill the lowest node, all ran again.

The history's checker had the old promise built in. It still holds a job to it, unless it is told of a launcher. Three tests and the audit's `lowest-half-restarted` expected such a job to be ended, and now expect it to go on.
`with_the_lowest_among_them_are_not_awaited_once_its_launcher_has_gone` asks what one of them did.

**What is left.** The job still stops if the lowest node ends together with its launcher, as in a power cut, or was started by hand.

**Where that has no fix.** This argument is for halves on different machines, where whatever could vouch for a half can be cut off or copied with it. Say that a rule lets half A go on when B's nodes come
back, and show it something. Whatever they show comes from their machines, and a copy of a virtual machine holds the same while the first runs on. So
A cannot tell that from a run in which the old B is only cut off, and goes on there too. Now let A's processes end and restart,
with disks that are empty or old, as they may be. Let them reach only the old B. To B, this is a run in which A restarted and nothing else
happened, so B may never go on, whatever it is shown. Thus a rule can serve one of two halves, and no more, and this one does.
Waiting does not help, since B may be paused for any time, and nor does asking a launcher, which
can be cut off with it. Only a third party could tell, and such a job has none. The argument is on paper. Spin has checked only the rules in the table below.

**Where it is merely not done.** Ranks that are started by hand on one machine could keep the vote in a named piece of shared memory. Nobody would remove that after a kill.

**Test.** `jobs.HalfTheNodes.*` and `jobs.HalfUnderALauncher.*`, `HalfSchedules.KeepEveryPromise`, and the model's `twins`. `tools/plant-bugs` has `either-half-goes-on`, `half-goes-on-alone` and `half-never-goes-on`.
`jobs.HalfTheNodes.restart_with_the_lowest_among_them_and_the_job_runs_again` is expected to fail. `jobs.HalfUnderALauncher.with_the_lowest_among_them_*` failed before the casting vote. `nor_with_one_in_an_exact_copy_of_its_running_kernel`,
`so_is_one_in_a_new_container` and `with_the_lowest_among_them_are_not_awaited` failed under the first fix. [checking.md](../measurements/checking.md) has the model's runs.

**Cost.** A launcher's status says whether it has the lowest node. A job on several machines that loses the other half
of its nodes for good waits for `isolation-timeout`, and says so, where it was ended within seconds. With the casting vote that holds for either half.
A tie takes one more survey. A launcher reserves 128 KiB, and breaks 16,384 ties at most. Like a node, it must not be resumed twice from one image.

**An independent tester** saw no breach in ten real jobs whose other half kept restarting. One had to be run twice, since a SIGHUP had ended its rank 0 just as the tester's shell ended.
With a second process of node 1 admitted while the first was paused, the first did not go on with a new node 0, in three runs. The changed tests ask as much as before of safety, and ask only the half with the lowest node to go on.
The tester had two objections. A launcher that was not seen to go, as after a power cut, is refused at exactly half, and the job is then ended, though that half lacks the lowest node. That is [still open](half-refused-after-a-power-cut.md).
And the argument does not cover a job under one launcher, as is now said above.

A review lists the tests that went with the first fix's key: `*keyring_of_its_own`, `*after_an_evicted_node_has_left_its_machine` and `*copy_of_its_kernel_from_before_the_job`. The audit's `half-restarted` and `one-of-two-restarted`
now kill the half without the lowest node, and so does `HalfRestarts`, whose seeds therefore draw other schedules. What they killed before is the known issue.

## The first fix, which allowed two outcomes, and was taken out

An independent check found that, by argument. All of what follows is gone from the code.

Either half could decide once every other node answered from the *seat* of its old process. A seat is one node of one job on one machine, and the kernel lets one process at a time hold it. So the answer
shows that the old process has ended. Each map records the sum of its members' seats. A node that has given up and rejoined counts too.

A half meets every majority, so it finds any map that a majority has accepted, even one that only the forgotten half had heard was decided. The
two halves do not meet. But each accepts only after the other has ended, and that cannot be true of both.

A machine is known by its kernel's boot id and boot time, and its network namespace and addresses. A namespace's number is used again only once
it has no socket left, so that is safe.

**Hardware was tried, and taken out.** At first real x86-64 hardware was known by its network cards, so that a reboot kept the seats. That was never run, and an independent check
could not argue it sound. A hypervisor can hide itself and give two running guests the same cards, and a blade's management can move a card's address to another blade. No
program can tell those from a reboot, so a reboot now shows nothing. The same check added the boot time, which moves when a restored copy of a virtual machine sets its clock.

**Copies of a kernel that were still alike made the rule unsafe**, as that check found. Half A is started on the copies, and goes on with B. B then restarts, meets the first A, and goes on again
from the older map. The new process sees in a copy just what it would see after the old one's death, unless the old one left a trace. So a job now leaves one: a key in the user's keyring,
whose random number is part of each seat. A copy from before the job has no such key. It is erased when the job ends, and otherwise expires, and where it cannot be made no half goes on. Only a
copy that was taken during the job, or before the key of a killed job with the same name and secret had gone, still has it. A snapshot of a running node copies its votes, and has always broken majorities too.

That still left a hole that majorities never had: on such a copy a *new* process could give a false proof, and a collective could then have two outcomes. A job that stops is better than two that disagree.
No better trace exists, since a copy has them all. The mark also had a flaw of its own: it was not made again if it expired while a machine's nodes were all paused.

**The rules that were tried.** Each went into the Spin model first. `tools/check-model twins 3` has two nodes, each of which can be started
on a spare machine while its old process is only cut off.

| half goes on once the rest ... | Spin |
| --- | --- |
| answer from new processes, anywhere | two different maps with one number |
| the same for the half with the lowest node, and from their old seats for the other half | two different maps with one number |
| the same for the half with the lowest node, and never for the other | the other half stands still after a plain restart. This is the rule now. |
| answer from their old seats | no error, but only since the model took it that no seat is held twice. With copies, this is the first rule. |

The second fails because the lowest half can go on with replacements, and then really restart. The other half, which was only cut off, then
holds a true proof, and knows nothing of the map that was made.

**A schedule's demand that was dropped, and is back.** At first the schedules of this bug let nobody be evicted, and 10,000 passed. Once a node that keeps dying [was kept out](recurring-faults-freeze-the-job.md),
8 of 4,700 failed (seed 9000012338). In each, some of the half died again within seconds, and a healthy node that lay behind them was evicted, and rejoined. The schedules were changed to
allow just that, and 12,000 then passed. But it was [a bug](a-node-behind-one-that-keeps-failing-is-evicted.md), which is fixed, and they again let nobody be evicted.

**How it was checked.** An independent check of the key found two ways in which a half no longer went on, both of which were mended. A session with a keyring of its own, as a
service has, could not set the key's lifetime. And an evicted node that left erased the key under its machine's other nodes.
An independent check ran halves in network namespaces, with restarts, cuts, halves that gave up and rejoined, and twins at the same address. None of 108,000 collectives had two outcomes.
It also killed, froze and stopped launchers at exactly half, and ran a benchmark whose restart was due 12 s later. All did as is documented.
As a plain user, in three kinds of session, half of 32 nodes then restarted and went on. A clean job left no key, a killed or stopped one left one, and a full quota did not keep a job from running.
