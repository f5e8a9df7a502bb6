# A call inside a batch takes no number outside it

## The problem

A timestep's batch of the world often holds a sum along a row. That call was the row's own, with the row's next number. But ranks get different distances in a batch that fails,
so some skipped it, and the row's ranks were then out of step. Barriers, shifts of numbers and owed failures mended that, and each fix had a counter-example.
The last one, [a batch that moved back](../bugs/batch-that-moves-back-keeps-its-number.md), summed the calls of two batches together.

## The rule

Such an *inner call* is known by its batch's number and its place there, and fails only with the batch. So a number, once given, never moves. `src/engine/inner_calls.hpp` has the invariants.

| option | verdict |
| --- | --- |
| Refuse all inner calls | The smallest, but it breaks every timestep with a row's sum. Not needed, since the model closes. |
| One more state for each pair of communicators, with the batch's number as an era | A recovery would have to merge reports of two eras, and every packet would need the era beside its number. |
| **A state for each batch, whose id is a hash of the batch's number** | Packets, reports and loans are all keyed by that id already. It shares the row's plans, and patterns last until a batch fails. |
| One commit for all of a batch's calls on a row | It would save commits, but each rank would have to end that run too. A batch inside the batch does this for those who want it. |
| An inner call that fails by itself, and leaves the batch to the program | Ranks would skip different calls again, and only some would know why. |

**Only a recovery ends a call that has begun.** The first sketch ended inner calls wherever their batch's inquest ended. Such a call may hold the turn to borrow links, which only its commit or a new map gives back.

**Who finds a rank that has left a call out?** One that abandons the batch asks for a recovery after 0.3 s, as before. One that ends it normally, or calls outside, knows of nothing wrong.
So any inner call asks once it has waited 3 s for a member's call, and then at doubling gaps of up to a minute. That costs a correct program with such an imbalance one recovery for each.

**Members.** A row's `membership_changed` now waits for its next call outside, so its `members()` would be stale inside a batch that succeeds, and a mean over them wrong.
Inside, they are therefore worked out from the batch's members. Those are right, since an inner call begins only while its batch is the first undecided number.

**Another thread's call** looks the same whether it works for the batch or beside it, so the program must claim its communicator.

**Lost:** a node's own ranks no longer settle a short inner call in shared memory, without their node.

## Checks

`tests/model/inner_calls.pml` holds for two batches with three faults (23 million states), and three with one (4.4 million). It catches each of its six planted bugs.
Its first failure was the model's own: it took two ranks that both leave a call out for a disagreement.

With inner calls, nested batches and skips in the campaign of batches, the first 300 schedules found two bugs that the model does not have:

- A root that is gone was not named, since culprits were looked for among the members (31 schedules).
- A recovery that settled a batch by its inquest then gave an inner call's failure to the *next* number (1 schedule). The model had that guard, and the code had left it out.

After those fixes, 3,000 fresh schedules passed, and so did four jobs of 24 real processes with 25 faults each.

## Speed

| | `05d548f0` | with the rule |
| --- | --- | --- |
| `workloads/mitgcm.toml`, simulated on 32x32, which has no inner call | 277 ms | 277 ms |
| A batch of two rows' sums and one of the world, on real processes, 2x2 | 764, 667, 688 us | 662, 691, 684 us |
| The same on 2x1, with two ranks a node | 419, 379, 362 us | 427, 374, 368 us |

The last two are medians of 1,500 batches, from alternate runs on a busy machine.
