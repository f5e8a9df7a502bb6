# A message spoils a record only until the next save

**The problem.** One message, even at start-up, kept every death from being [replayed](replay.md) until all ranks had restored. So a model that hands out its input by messages went back at its first death.

No message crosses a save, so none from before the base is on its way. What did outlast the save was three things that the dead rank had and its newcomer lacks:

| what | without it | now |
| --- | --- | --- |
| Its count of messages sent less received | The counts no longer cancel out, so every later `begin_timestep()` is refused. | At a base, each rank subtracts the count with which that save succeeded. |
| The credit that it owed | Short messages to its newcomer wait for their receives. | Survivors open new accounts at the takeover. |
| Who had asked to hear if it leaves | A receive from a newcomer that has left waits for ever. | Survivors ask again. |

I first meant to zero the counts at the takeover. But a survivor's open `begin_timestep()` has already given its count to the node.

A delivery still spoils the receiver's record, since the sender may have died. It may come before that rank has begun its new record, so a message's mark is compared with the base.
Returned credit spoils nothing.

[`replayed_messages.pml`](../../tests/model/replayed_messages.pml) checks the counts and the spoiling, and finds its four planted bugs. The simulator's tester no longer excuses a message from before the base.
