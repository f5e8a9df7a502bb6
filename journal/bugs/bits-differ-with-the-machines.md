# The same command gave other bits on another number of machines

**How it showed.** A float sum on 4x2, with no setting given, had one digest on one machine and another
on two. The README says "in every run". An independent check found it.

**Cause.** The launcher filled in `placement` with what it found, and the nodes could not tell that from
one that the user gave. It went into the bids of a reduction, and so chose its algorithm, its packets and
which way its rings lie.

**Fix.** A placement knows whether it was found, and its text then begins with `found:`. Unless the user
gives one, sums are ordered for a row on each machine (`Placement::for_sums()`), also for ranks started
by hand and in the simulator. What was found decides only a sum's routes, and the schedules that copy.

The rest of what reaches a sum's order was read for the same mistake. Cuts, rates and the fate of other
nodes were already hidden from it, planning calls nothing in libm that may round differently, and a
node's ranks are combined in the order of their numbers. One more was found: the drop-in folded a
Cartesian grid only where no nodes shared a machine, though with `threshold` 0 it takes sums everywhere.
It now folds by the settings alone.

The machines also decided whether the drop-in took a sum at all, or left it to the host, whose bits differ. They now decide only for a broadcast, or
a reduction that is exact in either library. That leaves out two kinds on integers: `MPI_Reduce_local` gave 255 for 200 + 200 in 8 bits under
Open MPI 4.1.4, and 1 for the greater of 1 and `ULONG_MAX` under both hosts. [A node on two machines](mpi-node-on-two-machines.md) had the same effect.

**Test.** `jobs.SameBits.*`, `Sums.KeepTheirOrderWhateverPlacementIsFound`, and the drop-in's
`a_cartesian_grid_whose_sums_are_taken_is_placed_alike_on_one_machine`. The first one's program was also
run on 1, 2, 3 and 4 network namespaces, in nine ways: 4x2, 4x4, 3x5 mesh, 1x6 and 2x3 with two ranks a
node, with and without routers, dead nodes, a cut and emulation. Before, all nine differed with the
machines. Now none does.

An independent check gave found placements to 3,000 heavily damaged sites, to the fault schedules that draw a placement (among 4,000), and to 18 real jobs
under random faults. No order or bit changed. One of those jobs (`process-faults --grid 4x2 --set placement found:2 --kinds all --faults 12 --seed 916`)
did not end, and kept no history. Its program was being rebuilt meanwhile. Taking the program away before a restart gives as many complaints, and the same last ones.
Left alone, it passed 28 times of 28. That was [the tester's fault](tester-waits-for-a-rank-that-cannot-start.md).

`jobs.DropIn.a_sum_has_the_same_bits_on_one_machine_as_on_four` and `a_cartesian_grid_is_placed_alike_on_one_machine_by_the_usual_rule` failed before the drop-in's rule was changed.
An independent check ran every predefined operation on every integer type, with random data, in both hosts and in Gridcast. One more pair differed: Open MPI takes the `MIN` and `MAX` of
`MPI_OFFSET` as unsigned. `the_machines_do_not_decide_a_maximum_of_offsets` failed until those counted as not exact.

**Cost.** Sums spare the columns even where no machines lie between the rows. The main job's sum keeps its
algorithm and packets. Six tests of plans held only without that, and now give `placement` 1, with the same
limits. With no placement they measured: packets of 21 kB and not 38 in the main job's sum on a mesh; a
reduce on a torus loads a port with 1.03 of the bound and not 1.00; an allreduce on a 16x16 mesh with a
cut, 2.75 times the vector and not under 2.2; without routers and with a dead node, a reduce-scatter on
32x32 loads one with 1.38 of the mean and not under 1.07. Machines that hold columns or single nodes should be given
as `placement`. A sum is also routed twice when it is first planned. Sums' bits differ from the last
version's, and results and the handshake carry `found:`.

Under the drop-in, nodes that share a machine now run long sums of floats in place of the host's shared memory. On a busy machine, four ranks under Open MPI took 5.3 to 6.7 ms
for 1 MiB where they took 0.8, and 25 to 32 ms for 16 MiB where they took 9 to 15 (two runs a side). Such jobs also
stand by from `MPI_Init`, and Cartesian grids are folded there. So the figures over shared memory in [mpi.md](../../docs/mpi.md) are stale.
