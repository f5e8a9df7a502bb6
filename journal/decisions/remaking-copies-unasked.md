# Remaking lost copies without the program

**The problem.** [Two deaths 27 s apart lost a checkpoint](../bugs/lost-copies-wait-for-the-programs-next-call.md), since copies were remade only inside the program's calls.

| option | verdict |
| --- | --- |
| Nodes push lone images to each other | Not built. A node cannot reach a local rank's memory outside a call, images would need versions, and each would cross the grid twice: to a stand-in, and then to the newcomer. |
| A thread begins the restore itself, on the world | Not built. Its steps would take the numbers that the manual gives to the program's `restore()`, and the world waits while a rank has no holder. |
| **A thread makes the restore's first steps on the side communicator** | Built. A replay already had them as coroutines that never block. The restore then finds nothing to move, so each image still moves once. |

The simulator has no threads, and calls the same `Session::attend()` from its clock.

## The rules

`client/session_mending.cpp` has them, and `tests/model/mending.pml` checks them with five planted bugs.

- The attendant and the program take turns at the store. A save that the era's end has doomed still packs its draft, into which a fetch may be writing. So the program's turn waits for a mending that has begun.
- A rank that comes to `restore()` makes the era's mending first, under the same hold of the lock in which it picks the restore's era. Otherwise it could wait on the world for ranks that wait for it on the side.
- A rank that is leaving takes no part. The others' step then fails, which ends nothing but the mending, and the restore does the work as before.
- In a replay the attendant stops after the `remake`. That a newcomer has caught up, and the redo of a batch, are still the program's to say.

## While a rank has no holder

No collective of the program's may go ahead then, and the wait for a repair can be the longest window of all. The side communicator runs among the ranks that are there, and each image that only one of them has
goes to a stand-in. That rank holds a state more until the restore.

## What I had overlooked

- Every step cleared the names that a left-out rank had just sought, and told the node of dropped handles. On the program's thread that was harmless. The side's steps now touch no names.
- A newcomer's names were restored by one of these steps, which may now come long before its `restore()`. It asks for them there instead.
- Launchers take a node's successes and calls for signs that its program goes on. Ranks that all ended without leaving were then restarted for ever, which two tests of endings found. The side's steps now count as neither.
- On a grid that is not shared, a router passes only one call's data. A leaver's restore can run beside the others' mending, so a mending shares the grid.
