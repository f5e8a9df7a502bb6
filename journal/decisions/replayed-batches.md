# Replaying batches

**The problem.** The ocean's timestep is a [batch](batches.md), as a real model's would be, and a batch spoilt the record for a [replay](replay.md). Its calls have no commit, so when a rank dies,
survivors have already used its inputs, each up to another call. No keeper has a digest of those inputs, and no spare has heard the sums.

## The choice

| way | why, or why not |
| --- | --- |
| Every call of a recorded batch is a fence | It is right, and undoes the batch: MITgcm's simulated timestep takes 849 ms with commits and 277 without. |
| A digest reaches the keeper before each call's data leaves | A round trip to another machine before every halo. |
| Digests go beside the data, and all go back if one is missing | A packet more for each call and rank, and a window in which a death is not replayed. Half-finished sums would still have to be made again. |
| **The batch begins again after its last fence, and survivors redo their calls** | It sends nothing more while nothing dies. |

A survivor keeps a copy of each input since the last fence, and a checksum of each result. After the replay it makes those calls again, with the newcomer's program in them, and compares.
So the *receivers* check the newcomer. That is all that matters: an input that differs and changes nobody's result has mixed no two lives.

- **A fence carries one digest of the batch so far**, and the calls before it join the record. A newcomer's fingerprints are compared at each call, and its inputs at the next fence.
- **Ranks keep shared results of up to 64 KiB themselves.** A spare can only listen to a call that commits.
- **Longer ones, `reduce` and `reduce_scatter` are fences**, which spares hear. So is a custom operation, since what it refers to may be gone by the redo.
- **A redo is a side call**, which the node puts in the world's queue. To withdraw the rank's open call and post it again would have taken back buffers that a staged or in-place call had half used.
- **A batch that has begun again can only succeed or send all back.** Otherwise a newcomer's wrong call would give survivors a `mismatch` that is not their program's.

## The model

[`replayed_batch.pml`](../../tests/model/replayed_batch.pml) has three ranks, and halos, short sums and heard sums in any order. It found no error in 2.3 million states with two calls and two deaths, or in 16.5 million with three.
It finds each of its ten planted bugs. One is a rule that I had by reasoning only: a spare may see a fence commit that no survivor does, so the result of the fence's second run must replace the first.
Its first search failed by an omission of the model's own, which did not remake a new keeper's digests.

## The campaign

About half of `fault-campaign --family replays` now has batches, with one to ten calls. The first 3,200 schedules gave no wrong result, and replayed 4,986 deaths. Four failed, all by the tester's account of causes:

| schedules | cause |
| --- | --- |
| 3 | A rank with random inputs was found out by the redo. That comes after the world is free, where the tester had already counted its death as mended. |
| 1 | The last spare died as it took a mover's ranks. The tester knew that a move needs no spare that has listened, but not that it needs some spare. |

## Left out

A batch's calls on other communicators still send all back, as such calls do outside a batch.
