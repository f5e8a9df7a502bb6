# Communicators that only lost ranks held piled up

## How it showed

An independent tester's program duplicated the world and split the duplicate, with one rank alone in its colour. That rank was evicted and rejoined, and all made
new communicators under the same names, without `reopen()`. After 800 rounds another node held 16 MB, and a round took 282 ms where it had taken 11.

## Cause

Only another member's closing ended a communicator that a rank had not reopened, and this one had no other member. The rank also kept its closed parent open,
as the way to it. Both went into every later recovery.

## Fix

When a rank that came back next splits or duplicates, it closes two kinds that it has not reopened, if a later one of the same name and parent hides them:

- One that others have closed. The world already stands in for it.
- One that no node held at the admission, if the later one has the same ranks, so that it is hidden from every member. Its descendants go with it, unless the world stands in for their parent.

It closes them as a program would, so all nodes forget them as they do any other. `reopen()` promises only the latest of a name. A second `reopen()` of one name gives
the one before, and still does until that split, or if a survivor holds it.

The new test showed another bug. The world gave the child of a parent that had ended by the admission, though a later namesake's parent had been closed since. It now gives the later.

An independent tester found that this closed the children of a communicator that had no parent left, and a child of its own name, by which it seemed hidden. That is mended, and
`one_without_a_parent_is_not_hidden_by_its_own_child` fails without the mend. It also made [an older bug](reopen-gives-a-destroyed-namesake.md) easier to meet.

Another independent tester saw a rank that was lost 400 times keep 2 namesakes if it held its communicator each time. But with that older bug's fix as first written, it kept all 400 if it dropped the handle just before,
since one that has been let go of then hid none. It had kept 2 before that fix, and 400 at `a1d7ac8`.

## Still open

One that no later namesake of the same ranks hides is kept, since `reopen()` may ask for it at any time. A program that never will looks the same. Its closed parent can be kept too, so that a rank
that is slow to reopen still finds its way down. So a program that uses a new name each time must reopen and drop what it held.

## Tests

In `jobs.Communicators`, `those_of_lost_ranks_do_not_pile_up_behind_later_namesakes` and `the_world_gives_the_later_of_two_whose_parents_were_closed_at_different_times` fail without the fix.
`none_is_forgotten_that_can_be_reopened_or_that_a_survivor_holds` guards its limits, and `nor_do_those_that_each_have_a_name_of_their_own` is expected to fail.
The tester's program now holds 1.7 MB after 800 rounds, and is as quick as one that reopens.

## Cost

One pass over a rank's unopened communicators, at its first split after an admission or after another's closing. No message or format changed.

## An independent check

An independent tester found two regressions in the fix as first made, each in at least 3 real jobs of 3, and in none before it. The world's `reopen()` gave a later namesake that every rank had destroyed, with its parent,
if no call had followed, and a survivor waited for ever on the true one; two children of the world itself did that before the fix too. And one whose parent was closed counted as hidden by its own child of the same
name and ranks, so the next split closed its children, under other names too. Of 72 random jobs that split, lose nodes and reopen, four met that second bug, and the rest found every communicator that they looked for.
