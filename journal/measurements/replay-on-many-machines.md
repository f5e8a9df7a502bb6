# Replay, coding and an MPI model on many machines

## The questions

They were written down before any machine was started.

1. **Do 64x65 nodes of four ranks, scaled to fit, keep their clock and their bits, with each of three deaths leaving them at most 10 s behind? Does going back stay within 30 s?**
   That is 16,640 processes and 330 GB at scale 50. It takes 32 machines of 8 cores, [as before](target.md). `05d548f0` runs on the same machines, in turn.
   We expect the same bits, deaths of under 10 s, and a missed clock, since timesteps took 7.1 s there.
2. **At full size, does a node's death cost under 10 s, with every node within 2 GB? What does a destroyed machine cost with a spare row, and what does coding gain?**
   A node's bytes do not depend on the size of the grid. So nine machines of 4 cores will do: 3x3 with a node on each, and 4x3 with a row on each of four.
3. **Does an unchanged MPI model outlive a destroyed machine?** MITgcm needs three of those machines, one of them spare, and a folder that they share.
