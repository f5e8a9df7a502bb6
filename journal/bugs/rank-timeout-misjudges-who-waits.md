# `rank-timeout` misjudges who waits

Open. An independent check of the core found it by reading `engine/straggler_watch.cpp`, and showed each case on real processes.

| how it showed | cause, as read |
| --- | --- |
| A row with two ranks a node hangs, or two rows do. No node is ended. One row with one rank a node is. | Half of a rank's peers must wait, and most of these hang too. |
| A rank hangs between idle spares, and is not ended. | It has no peers. |
| A rank hangs while the others repeat a call with a shorter deadline, and is not ended. | Each failure counts as progress. |
| A rank hangs with a request open on another communicator, and is not ended. | An open request counts as calling. |
| All ranks compute equally long, and one is killed. The others had a request open. | An open request counts as waiting. |

## Test

`jobs.HungRanks`, which are expected to fail.
