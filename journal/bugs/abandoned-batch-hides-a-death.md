# An abandoned batch hid a death, and later sums lacked a rank

**Found by** an independent check of the bindings.

**How it showed.** All ranks left `with world.batch():` by an exception of their own, in the step in which a node was killed. No call ever gave `membership_changed`,
and later sums ran over three ranks of four. A C++ exception, `gridcast_free`, and a finished request that was destroyed unread did the same.

**Cause.** A dropped batch's end waits for nobody. Its outcome was the only one to tell of the change, and went to the log alone.

**Fix.** The change stays due (`DueChange` in `engine/commands.hpp`). The node refuses that rank's next call on the communicator, and a refusal that carries a change
fails the call with `membership_changed` on all ranks. If that outcome is dropped too, or the call fails for another reason, the change goes on to the next.

| option | verdict |
| --- | --- |
| Wait for the end, and raise the change from the exception | A destructor can do neither. The others may be waiting for this rank on another communicator. |
| Fail the next call in that rank alone, without a number | If only some ranks dropped the batch, and the program does not repeat failed calls, they are a call behind for good. |
| Hold the next call in the rank until the end has its outcome | `start()` must not wait, and nobody would send the call later. |
| **Fail the next call on all** | Ranks that were told already hear of the change twice. But all are at the same call, and begin their recovery together. |

**Cost.** One more failed call in that case. A report between nodes has two more lists, which are nearly always empty. A job's nodes are of one build, so nothing needs upgrading.

**Tests.** `DueChanges` in the simulator, and `AbandonedBatches` on real processes in C and Python.
