# A checkpoint on disk says which names have changed

## The problem

[A restore closes the names whose teams have changed](a-restore-closes-changed-names.md), but the stamps are in the nodes' register, which lasts for one attempt.
[An independent check](../measurements/a-check-of-names-and-inner-calls.md) split a name before the first restore, regrouped it later, and resumed the job. `reopen()` gave the first teams: a wrong sum, and exit code 0.
Likewise a resumed job made a name with the teams of step 3, and kept them through `start_over()`.

## The rule

A record holds two lists: the names that are *spent*, since they changed or were closed in any attempt, and the splits that still stood under a spent name, with no stamp.

- An attempt's first restore closes each split whose name is spent, unless it is in the second list.
- A later first split under a spent name gets the lowest stamp, which only `start_over()` reaches.

Rank 0's node makes the lists as a save or a restore succeeds, and rank 0 broadcasts them before the record. A job with no spent name sends nothing more, and writes the same bytes as before.

| option | verdict |
| --- | --- |
| Close all that was split before the first restore | Breaks every program that splits once and keeps the handle. |
| Store every split, and close what differs or is missing | Breaks a split by machine after a move, and a rebuilt program with one more split. |
| List only names of the set-up that have since changed, as the check had sketched | Misses `start_over()`, whose name is made after the restore. It also misses a set-up that a death has put after the first restore. |
| List only the spent names | The list must be bounded, and once it is full it closes the kept handles too. The second list saves those. |
| Stamp an inherited name like any closed one | With a full list, a death before the next save would close a handle that was made once after the restore. |
| Put the lists into rank 0's part | A request's image must keep its size. And newcomers, launchers and idle disks already pass the record on whole. |

A regrouping between a first start's `restore()` and its `start_over()` has no stamp, but it spends the name. We first overlooked that.

## What it leaves

- Checkpoints of earlier releases have no lists, so they close nothing.
- A name that was only ever split once has the teams that each attempt's set-up gives it.
- A name that the program destroyed before its last save is closed in the resumed job, as it is after a restore from memory.

## The model

`tests/model/names.pml` now has programs that split before they restore, and a fault that begins a new attempt. With two faults it has 7.8 million states, and catches two more planted bugs.
It missed a third, a checkpoint that forgets what earlier attempts had spent, since all its attempts set up alike. That one is left to `tests/storage`.
