# Code is compared once, and a newcomer with the rank that it replaces

**Problem.** Every node kept a ledger of what all ranks had loaded, and judged each call by it. That needed a guess: whether these ranks were meant to run the same code.
An independent check showed that it killed correct programs in which rank 0 alone reloads a module, while a team of two still mixed two versions. Five earlier fixes had each moved that line.

**Rule.** `join()` compares what ranks have loaded. What they load later is their input. A newcomer dies if it loads another version of a Python source file than the rank before it held at the checkpoint.

**Where to keep what a rank held.** These were weighed by reading, and only the last was built.

| place | why not |
| --- | --- |
| A smaller ledger in the nodes | It is flooded beside the save, so it can be newer or older than the checkpoint. |
| The launcher's mailbox | A spare on another machine cannot read it. |
| A further step of each save | `start_save()` is one collective, and has no room for a step. |
| A part of the state | Chosen. It follows the image through partners, stand-ins, moves and disks, with no code in the engine. |

The part has 16 KiB, since a request must have the last save's size. That holds 1,364 modules, and beyond those the earliest are left out. It is a buffer like any other, so the format is the same.
It names its run, or else a newcomer just after an upgrade would be held to the old code. A newcomer passes on what it has not loaded yet, or a second death would lose it.
The newcomer kills itself, where a refused `restore()` would have ended the survivors too.

**What is lost.**

- Ranks that reload at different times can sum two versions' results.
- A module that is first loaded after the last save, a library, and all code in a job without checkpoints are not compared after `join()`. Nor is anything before an attempt's first save.
- A rank that reloads an edited module and dies before the next save has its newcomer refused. So has one that loads a newly generated module at each step.
- Founders that are started by hand do not know their run. After an upgrade, a death before their first save has its newcomer refused.

**`find_spec()`.** A finder of ours noted a module when it was only looked for. Now only `SourceFileLoader.get_code()` notes one, and the finder is gone.

**Tables under Clang.** Clang cannot clear padding, so it left out any struct with floats, and tables that differed passed for one (`jobs.CompiledOperations`).
Refusing all of those would have broken every table of coordinates. But a `bit_cast` to signed bytes is a constant expression only if there is no padding.
So such structs are now compared, and only padded ones and `long double` are refused.

First loads after `join()` are [compared again](first-loads.md).
