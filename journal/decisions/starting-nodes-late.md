# Starting the drop-in's nodes late

With nodes started in `MPI_Init`, PETSc took 1.05 of its time on the 8x8 kernel grid and CP2K 1.03, though neither
makes a call that is taken. Starting and ending cost 0.1 s there, and every idle node woke ten times a second
on cores that two ranks share. A program that cannot gain should pay for none of that.

The difficulty is that the first map needs every node, and the first taken call may be on a row, while the other
ranks compute or wait in the host.

| option | |
| --- | --- |
| Start at once, with rarer heartbeats | Not built. It keeps the 0.1 s, and finds a cut link later in the programs that do gain. |
| Start at the first long call on the world | Not built. A program whose long calls are all on rows or pools would never gain. |
| Ask the other ranks through the host | Not built. A rank that is blocked in the host's `MPI_Recv` would never look. |
| **Exchange addresses in `MPI_Init`, and leave one thread asleep on the node's socket** | Any connection wakes a rank, and a node calls its neighbours as it starts. So joining is itself the flood. |

Ranks now pay 30 ms in `MPI_Init` on 8x8, of a launch that takes 1.1 s. Half is one `MPI_Comm_dup`, and the rest is four
exchanges. They open no connection that a sum on the world would not. A passed collective costs 90 to 380 instructions,
and a message 50. PETSc then took 0.96 and CP2K 0.97, where the host against itself took 0.98 and 0.96. So most of
the misses that began this may have been noise: they had two runs a side, and no control.

Over shared memory, where no node ever started, PETSc still took 1.06. **Wrong guess: it is the duplicate of the world.** Without that
it took 1.04, in twelve runs. It runs 0.04% more instructions, and a job of one solve took 0.98, with a placebo library at 0.99. So no cause is known.

Starting late moves errors late. Settings that differ would have ended a job hours in, so they are compared on standby.
And a node with no map used to wait in silence for the others, which is wrong once it may wait for ever. It now names them.

## Ending

A rank in `MPI_Finalize` cannot know whether another will yet take a first call.

**Wrong guess: vote on it through the host.** Every test passed, but it made the host's last step a collective. MPICH 4.0 over
UCX's TCP hangs if one rank still polls while another finalizes, and on 8x8 it did so in 3 jobs of 3. Now the rank
stays on standby inside the host's `MPI_Finalize`, which waits for all ranks anyway. If it is woken there, the
standby thread joins and leaves for it. That sends nothing, and it fails a first call on the world that the rank has skipped.

The exchanges in `MPI_Init` still bring that hang on a program that finalizes at once. So does any collective of its own
([counts](../../results/mpi-drop-in/endings.txt)).

A rank that finalizes in place of another communicator's first call still leaves the others waiting. Only they know
of that communicator, so they would have to tell it through the host, at every first call of every correct program.
Both hosts hang on the same wrong program, in 12 cases of 12, so this was left as it is.
