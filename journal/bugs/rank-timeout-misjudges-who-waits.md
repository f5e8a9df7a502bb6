# `rank-timeout` misjudged who waits

An independent check of the core found it by reading `engine/straggler_watch.cpp`, and showed each case on real processes.

| how it showed | cause, as read |
| --- | --- |
| A row with two ranks a node hangs, or two rows do. No node is ended. One row with one rank a node is. | Half of a rank's peers must wait, and most of these hang too. |
| A rank hangs between idle spares, and is not ended. | It has no peers. |
| A rank hangs while the others repeat a call with a shorter deadline, and is not ended. | Each failure counts as progress. |
| A rank hangs with a request open on another communicator, and is not ended. | An open request counts as calling. |
| All ranks compute equally long, and one is killed. The others had a request open. | An open request counts as waiting. |

## Fix

Hangs have a watch of their own, `engine/hang_watch.hpp`. Word of who is stuck spreads through the grid, only a success ends a wait, and a rank tells its node when it waits for a request.

To end every rank that any other waits for would be simpler. But a rank that only gathers output waits for hours, and would get all the rest killed. So half must wait, and a job in which most ranks hang still stands.
The test of that showed that on a narrow grid one neighbour had always been enough. It now takes two.
Our first version also ended a rank that had made its call, by a word that outlived its request. Waits now count by communicator, and a request is recalled for longer than any word.

It costs nothing without the setting. With it, each wait for a request or a save posts two short commands.

## Test

`jobs.HungRanks`.
