# A test waited for a move that never came

CI found it: `jobs.OutputAfterAMove.a_rank_outlives_its_nodes_leader` ran for ever. So did 4 of 1,452 runs of its job, 48 at a time.

In the two that were read, no spare had said that it took over, every rank was at home, and the job was saving. The restarted node had come back first, so nothing had to move, and the program ends only after a move.

The restarted node now waits until the spare has restored. The kill, the move and the assertion are unchanged.
