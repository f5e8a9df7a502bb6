# A check of messages

An independent check read the code of sends and receives, chose a moment for each doubt, and played it on real processes: 2 to 12 ranks, one or two a node, on a crowded host.
Each find has a test in `jobs.Messages`. The C++ ones were seen to fail on the library as it had been, and the Python one was first shown by a script.

## What broke

| find | cause | now |
| --- | --- | --- |
| **A doubled message, or a hang**, after one rank dropped a request or a batch that had failed for a death | The change was told again, but began no life. So a rank that had gone on and sent would send again. If it waited to receive instead, it never made the call that the dropper waited for. | Every `membership_changed` begins a life, so a decision makes it. A call that has a change due waits for no other, unless it is later than the first in its batch. |
| **A hang** after a rank saw a call in its batch fail for a death, and left the batch by an exception | Only a batch's end counted as the outcome. That rank's messages went on failing, while its collectives succeeded. | What it saw counts. |
| **Scrambled arrays** in Python | `send(a.T)` sent `a`. A collective compares the orders, but a message cannot. | Fortran order is refused. |
| **A message crossed a `restore()`** | A receive that was matched, but not waited for, did not count as open. | It counts. |
| **A hang** in a receive or a long send on a communicator that a save then closed | The other end was refused, and this one stayed open. | It fails too. |
| **Memory and credit were lost**: 5.9 MB over 2,500 communicators, and every later short send waited for its receive | Messages for one that the rank had given up were kept, like early ones. | They are dropped. The rank remembers the last 1,024 that it gave up. |
| A buffer could not be used again after `cancel()`, in C++ | It was held until `wait()`. | It is free. |

**A wrong first fix.** I let any call with a due change fail at once, a batch's end too. That failed a slower rank's inner call, whose outcome it overlooked, so the others heard of the change twice.
`jobs.ADeathThatABodyOverlooks` caught it. Such a call now waits as before, and its inquest hands over to a decision.

**The price.** A change that is told again costs a recovery. It now comes before a missed deadline of that call, where it used to come after. No Spin model has due changes, and no campaign drops a request at a death.

## What held

- About 36,000 sends and receives of up to 3 MB, whose buffers were made inaccessible at their outcome, through 32 random faults and heals. One run was encrypted, and one had data that can be coded.
- A model with messages on the world, a split and passing duplicates, through five deaths and two moves, with `begin_timestep()` and with `start_save()`.
- Messages just before, in and after a replay's timestep. A leader stopped for 9 s under its local rank's 200 MB messages, and then a rejoin.
- Four threads on one communicator beside a collective. `cancel()` against arrival, 6,000 messages. One message of over 4 GiB.
- Messages that are open across a batch or `finish()`, or come after it. `subgroup()`. A newcomer that is shut out of a closed or renamed communicator.
- Python's strided, read-only, masked, object and collected arrays, and bad ranks and tags. Fortran's sections, parts and expressions: each is right, or refused.

## Left as it is

- `finish()` succeeds with a message unreceived, which is then lost without a word. Only saves count messages.
- A program that returns on its first failed request, and drops the rest, logs a warning for each at every death.
- A receive that had its message before a death, and is waited for only after the restore, succeeds, as a collective's request does.

Not tried: link conflicts beyond what the campaign checks, stops at a checkpoint, more than 12 ranks, and sanitizers.
