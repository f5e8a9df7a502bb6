# A message belongs to one life of its communicator

**The problem.** [Four bugs](../bugs/message-outlives-its-life.md) came from one gap: a message had its outcome when the library knew it, and the program may ask much later.
The model missed them, since its receives ended as they matched, and its ranks had no notice that lay unread.

**The rule.** Until the program has had a message's outcome, the end of its life fails it. The rank hears its waiting notices before it begins a message or gives an outcome.

| option | verdict |
| --- | --- |
| Compare lives only as the outcome is handed over | My first plan. But a receive that was written in place must be zeroed, and by then the buffer may hold a restored state or a later message. |
| Keep a list of untold outcomes, and fail them as the life ends (chosen) | The buffer is zeroed while it is still the request's, and never touched again. |
| Ask the node for its notices at each message | Two system calls on a local rank, for a message that otherwise needs none. A thread of the library brings them in anyway, so one counter tells. |

**Collectives keep their one outcome.** A sum that succeeded before a death still succeeds if it is waited for after the restore, as it did on the ranks that waited in time.
It no longer counts as open. Only if a later call or a state uses its output does it give way, and then give `restore_needed`. That call used to be refused.
To let go of every such output at the restore would have been simpler, but a failure's late wait would no longer zero it.

**A late `restore_needed` is made true.** The rule turns a doubled message into a failure that comes after the restore, which a program returns to `survive()`. That rank would restore alone, and all get `mismatch`.
So if its next call is `restore()`, it asks for a new era. To ask as the failure is handed over would have sent back, perhaps for ever, programs that drain old requests and ignore them.
This [cannot help](../bugs/late-wait-for-a-save-loses-the-job.md) where every rank keeps a request over each restore, so a rank asks at most eight times between two saves.
