# A refused call takes its number

**The problem.** A call that was wrong by itself threw before it took a number. A program that went on
was then a call behind the others on that rank, and its next calls matched their previous ones. An
independent check showed it with `MPI_Gather` under `MPI_ERRORS_RETURN`: after one wrong receive count,
the root got the previous step's data with `MPI_SUCCESS`. The wrong guess in the first design was that a
bad argument is a bug, and so ends the program. Python and MPI programs catch such errors and go on.

**Options.**

| option | why not |
| --- | --- |
| Throw on that rank, and send a stand-in call for the others to mismatch with. | Ranks that all refuse alike would match, and succeed. And the refusing rank takes another path through the program than the rest, which is how it gets out of step again. |
| End the process. | Safe, but `MPI_ERRORS_RETURN` and `except` ask for the opposite. |
| Commit it like `root_gone`, with the reason riding on the call tree. | It saves a recovery, but puts text into the packets of every call's path. |
| **An outcome, decided in a recovery as a mismatch is.** | Chosen. A refused call agrees with none, and the tally carries the ranks and one reason. Calls that are right pay nothing. |

**Details that took thought.**

- The verdict waits until every member has called. Failing at the first refusal would name only some of
  the culprits, and which ones would depend on timing.
- One reason travels, the lowest rank's, cut to 240 printable characters, so the tally stays small.
- Each binding has checks of its own, so `Call::refusal` and `gridcast_refuse` are public. In Python
  everything that can raise, even a missing argument, runs before anything is issued. Catching errors
  around the whole call would number it twice when a signal handler raises during the wait.
- The drop-in used to hand invalid calls to the host for its error code. That left the rank behind just
  the same, and so did a user-defined operation on one rank only. Invalid calls are now refused, and the
  ranks agree before any blocking collective goes to the host. The price is a barrier for each such call,
  and Gridcast's error class in place of `MPI_ERR_COUNT` and its kin.
- The first version kept whatever was passed as input, so a refused `broadcast(data, root)` left stale
  data on the receivers, where any other failure leaves zeros. The audit found that.
- A refusal needs a few small allocations itself. If those fail the process ends, since the others can
  go on after a death.

**Checked.** The independent check's `MPI_Gather` is a test, which fails on the old library. The random
client now makes wrong calls too: 20,000 schedules had 20,998 refusals and no breach. With refused calls
allowed to match each other (`tools/plant-bugs`), each of CI's four shares of schedules fails.
