# A message outlived the life of its communicator

**Found by** independent checks of the calls and of the clients, as four bugs.

| how it showed | cause |
| --- | --- |
| A receive that was matched before a death succeeded after the restore. The sender sent again, and a total was 200 for 100. | The end of a life failed only the messages that had no outcome yet. |
| A short send succeeded seconds after a death, and was dropped. A rank that had come back stayed "absent". | A call that ends at once read no notices. |
| In Python, a failed request in a reference cycle had `begin_timestep()` refused on all ranks. | Requests of ended eras still counted as open, and held their buffers. |
| Fortran's `work` returned at its first failure, and its open request ended every survivor. | The finalizer knew no request that may be dropped. |

**Fix.** [One rule](../decisions/one-life-for-a-message.md): the end of a life fails every message whose outcome the program has not had. Each beginning of a message, and each wait,
first hears the notices that have come. A request of an ended life is not counted, gives way to whatever uses its buffer, and is dropped without a word, in Fortran too.

**Tests.** `jobs.AnEndedLife.*` and `jobs.AnEndedLifeInFortran.lets_its_requests_go_out_of_scope`. `messages.pml` has both moments. The history's checker now rejects a success that is given after
its life's end, and the replay campaign keeps a trade's requests open over a restore. With the era's part of the fix taken out, 3 of 100 such schedules failed, and
`faults.MessageSchedulesThatFailed.*` keeps them. With it, 701 runs of schedules with messages passed.

**Cost.** A send whose request is waited for only after a death now fails, though its message may have been received, as a long one always could. A receive that was written in place is zeroed again.
Each message reads one counter twice, and joins one list.
