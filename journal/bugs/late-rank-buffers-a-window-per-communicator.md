# A late rank's node held a window for each communicator

**How it showed.** An independent tester started a broadcast on each of 2,000 communicators while the receiver was late. Its node grew to 2.3 GB.

**Cause.** Data sets out before all members have called. Each call had a window, and nothing bounded their sum.

**Fix.** Two quotas for each node (`engine/node_context.hpp`).

- Only 16 of its calls move data before they are matched. The others wait until all members have called. This also bounds what a late rank
  costs the senders, and the members that have called.
- It keeps 64 MB for calls that it has not begun, however many nodes send. Of further packets it keeps the header, and asks for
  them again once it has begun, as it does for a lost one.

Matching needs no data, and a matched call waits for neither quota. So ranks may still make their calls in any order.

**What is not bounded.** A call that all members have made has its windows, as before. So a program that runs thousands of long calls at once, each on
its own communicator, can hold a window for each.

**Test.** `engine.ALateRank.IsSentNoMoreOnManyCommunicatorsThanOnAFew` and `KeepsOnlySoMuchOfWhatManyNodesSendAndAsksAgainForTheRest` fail without the fix.
In those, and in `GetsItAllThoughTheMapChangesBeforeOrAfterItCalls`, the late rank takes the calls in reverse.

**Cost.** Beyond the 16th, a call's data waits for a trip up the call tree and down. Beyond 64 MB, it crosses twice.

An independent tester reran the first case on real processes, and the node now peaked at 50 MB. In 146 jobs of up to 200 communicators, with calls in different orders, late ranks, cuts,
pauses and kills, there was no hang, wrong result, differing float sum or link conflict, and both tests above do fail on the old source. **What is not bounded does break the promise of 2 GB a node (L5):** with 3,200
reductions of one 2 MB input, each on its own communicator, a rank without output whose custom operation was slow grew to 2.3 GB, as it did before the fix, and to 17 MB with one communicator.

That is still open, and `jobs.UnusualProcess.costs_its_node_no_window_for_each_communicator_with_a_call_open` is expected to fail. No fix was tried. A limit on matched calls needs all nodes to agree on which go first, or two could each wait for the other's.
