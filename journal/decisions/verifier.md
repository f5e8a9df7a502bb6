# Proving plans

## The problem

A schedule must be right and free of conflicts under any timing. A test run shows one timing, and a
conflict that needs a paused node would pass it for ever.

## One run speaks for all

| option | |
| --- | --- |
| Explore interleavings, as a model checker does | Hopeless beyond a few nodes: the main broadcast has millions of fragments. Not built. |
| Reason about loops in closed form | It would need a theory for each shape of algorithm, and so share their assumptions. Not built. |
| **Run the programs once, on symbolic bytes** | Lanes block on bounded streams and cannot see time (Kahn, 1974). So every run moves the same bytes, and all finish or none does. |

A symbolic byte is a place in the vector and a term: one member's input, or an ordered pair of terms.
Terms are interned, so comparing them is exact and a complaint can name the input that is missing or
doubled. A hash would have been quicker, and could have said only "differs". `a+b` and `b+a` count as
different, because the minimum of two zeros can tell them apart.

## Conflicts

Only conflicts depend on timing, so they are checked by happens-before. Whenever a link changes
senders in the run, the read of the old sender's last byte must precede the new sender's first send,
through program order, data and `await_delivery`. Credit orders nothing, since the engine may grant
more than the window. Nor do we use that a link is first in, first out. So the rule can reject a safe
plan, but none of our algorithms has needed more.

Vector clocks would copy a thousand words for each fragment. But few events end a sender's turn, so the
run logs its edges, and each sweep over the log carries 64 such events as the bits of one word. A
plan in which no link has two senders logs nothing.

## What it costs

CPU seconds of `gridcast plan`, which also plans for every node, on a busy machine. The verifier holds
each node's output as intervals. A profile of `scatter-collect` showed 58% in `memmove`, so we tried
a tree for them. The guess that it would help was wrong, and the vector stayed.

| plan | sorted vector | tree |
| --- | --- | --- |
| 32x32, 256 MB, `scatter-collect-overlapped` | 0.97 | 2.05 |
| 32x32, 256 MB, `scatter-collect` | 9.85 | 8.27 |
| 32x32, 128 MB, `row-column` | 0.40 | 0.64 |
| 32x32, 128 MB, `ring` | 2.34 | 2.20 |
| 64x64, 256 MB, `scatter-collect-overlapped` | 3.13 | 4.54 |

A ring's sum makes p² terms: 389 MB on 32x32, and by calculation 16 times that on 64x64.

## Does it reject?

`tests/verifier` holds plans written by hand with each kind of flaw. It also spoils one step in the
plans of every algorithm: all 6,435 such mutants were rejected. `tree` is rejected once its root stops
awaiting delivery, and `naive` shows the 16 senders on a link that the emulator counts.

## A rule that was wrong

At first a plan was rejected if it declared borrowing and had no far channel. With a vector shorter
than the grid, every far flow can be empty, and a node cannot see that without planning for all.
Declaring needlessly costs only a wait, so now only undeclared borrowing is a flaw.
