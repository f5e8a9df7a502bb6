# A stop at a checkpoint, or a move, killed ranks before they had closed their files

**Found by** an independent check of the bindings.

| how it showed | cause | fix |
| --- | --- | --- |
| A stop found requests open on four ranks of six. Those died. The other two waited to leave without a majority, and were killed with their files unwritten. | A rank does not leave with a call open, since `exit()` may have destroyed its buffers. The stop went on to exit all the same. | A stopping rank leaves with its calls open. It is still inside `save()`, so the buffers exist until the node has ended. |
| After a move, one of the old node's ranks exited with 1. The other was killed, and the job ended with 0 and without that rank's last lines. | A node's ranks die together, so that a fault hits all. But a move is no fault, and no step is done again. | The node tells its ranks that it has moved, before any call fails. From then on they outlive each other, and all calls give `moved`. |

Waiting for the open requests first would hang where their other members call only after the save.

**Cost.** The old node is restarted only once all its ranks have ended, as it always was if they exited with 0.

**Tests.** `OutputAtAStop.open_requests_kill_no_rank`, and `OutputAfterAMove`.
