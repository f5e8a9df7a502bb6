# Voters that hold no parts strand a run

## How it showed

An independent check of the disks' redesign found three cases, each with a whole checkpoint. `b901ad5f` went on in the last two.

1. One of three machines is retired and gets an empty folder, while its launcher runs. Many checkpoints later, the power fails and one disk is lost.
2. A machine of spares dies for good, and the other two folders are later moved by copying.
3. Two machines of spares are away, beside two with ranks. Or one is, beside three of which one has lost its disk.

## Cause

A machine with no live node counts as away, and `choose_voters()` then keeps the third of three voters for good, even once its launcher has another disk.
Idle disks may also make the number of voters even, and only a set of two has a tie-break.

## Fix

A machine with no live node counts as here once it has replied to an errand that was sent after that. An idle disk is left out if it would make the voters even.
The second case stays, as [a move that lacks a machine](a-moved-run-cannot-lose-a-machine.md). A dead machine looks like one that reboots, and to drop it would strand a run whose machines reboot in turn.

## Test

`outlives_a_disk_after_a_retired_machines_was_replaced` and `is_restored_without_the_two_machines_of_spares` in `tests/jobs/disks/outdated_voters_test.py`.
