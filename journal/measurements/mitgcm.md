# MITgcm on batches, exchanges and checkpoints

An earlier port took 429 ms a timestep against Open MPI's 52, and could not express the cubed sphere. This one, of MITgcm's commit `ad2021c8d`, was
made outside the repository with the Fortran module alone. It gives the model the MPI routines that it calls, in about 230 lines, and changes five places in it.
Each call of its `exch2` is one exchange, and each timestep one batch.

## Times and bits

Two of its verification experiments ran for 30 timesteps, with GM-Redi, and without monitor, diagnostics or output. Both libraries ran the same objects over loopback TCP,
in turn, on eight reserved cores of a busy 32-core machine. The figures are the median timesteps of three runs, in ms. The library's path for calls was that of `125991f3`.

| experiment | sums and exchanges a timestep | Open MPI | Gridcast |
| --- | --- | --- | --- |
| `global_ocean.90x40x15`, 4 ranks on 2x2 | 364 and 266 | 29.7, 29.8, 32.7 | 39.4, 43.6, 47.3 |
| The same without batches | | | 56.4, 76.7, 76.9 |
| The same with exact sums | | | 33.6, 44.9, 48.2 |
| `global_ocean.cs32x15`, the cubed sphere, 6 ranks on 2x3 | 187 and 145 | 27.8, 30.2, 31.5 | 40.0, 42.4, 44.2 |
| The same on 1x2 with 3 ranks a node, which share memory | | | 24.9, 27.6, 29.3 |

Every run ended with Open MPI's bits of temperature, salinity, height and flow, but for those with exact sums. The model adds its tiles in a fixed order, which rounds differently.
Those three agreed with each other, and their kinetic energy with the rest's to the eight digits printed.

With a column of spares and a checkpoint in memory every five timesteps, eight runs each had a link cut and then one node killed, or two. All eight ended with Open MPI's bits.

## What was awkward

**A failed batch made the model stop itself.** Between `begin_batch` and `end_batch`, a Fortran call that fails just returns. The model's calls lie deep in routines
that pass no error up, so it computed on with sums that it never got. After three kills of four, survivors stopped at its own check on the height of the sea, and the job was lost.

| option | against |
| --- | --- |
| Test an outcome after every call | Every routine between the timestep and a sum would change. |
| Fill a failed call's output with something harmless | Zeros and old values both get divided by. |
| Throw a C++ exception through the model | It needs unwind tables in every frame, and by default frees no more than a jump does. |
| **`world%batch(timestep, outcome)`, which a failure leaves by `longjmp`** | The skipped routines' allocations leak, once a failure. It must wait for open requests and OpenMP regions. |

C++ and Python leave by an exception. In C every call's status must be looked at, and `longjmp` is at hand.

These were left as they are:

- **A spare cannot run the model's start-up**, whose collectives fail with `restore_needed`. The port skips it, and saves all 134 common blocks as the state: 15 MB a rank, listed by `nm`.
- **Messages have no tags.** Sorting each rank's lists by tag makes them pair off, in ten lines. Packing them end to end takes ten more.
- **A pattern is for one size.** The model needed nine names, of the 32 that are kept.
