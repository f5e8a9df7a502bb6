# `finish()` succeeded with a message unreceived

**Found by** [a check of messages](../measurements/a-check-of-messages.md), and reproduced by an independent check of the known bugs. Three sends succeeded, two were received, and the job gave 0.

**Cause.** Only saves counted messages.

**Fix.** `finish()` brings the same count, and is `refused` on all ranks. The program may then receive the message and call it again.

A job without checkpoints has no eras with which counts begin afresh, and a death drops some of its messages. So there a message bears the life of the world, and counts only in that.
Ranks hear of a life at different times, so a message of a later one begins it for its receiver. If a split's life ends alone, as when a change is told again, its part of the count ends with it.

**Left.** Without checkpoints, a message that was sent before a death, on a communicator that the death did not change, is not missed. To count it, every rank would have to keep the counts of communicators that it has given up, and hear of their lives.

**Tests.** `jobs.FinishWithAMessageUnreceived.*`, of which one is the known issue.

**Cost.** A program that left messages unreceived on purpose now fails at its end.
