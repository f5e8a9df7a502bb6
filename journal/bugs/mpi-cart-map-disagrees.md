# `MPI_Cart_map` gave another rank than `MPI_Cart_create`

## How it showed

An independent tester made a ring of four on 2x2 with `reorder`. `MPI_Cart_map` said that two ranks keep their numbers, and `MPI_Cart_create` swapped them.
mpi4py's own `testCartMap` failed on that.

## Cause

The drop-in placed the ranks in `MPI_Cart_create`, and left `MPI_Cart_map` to the host, which never reorders.

## Fix

The host checks the arguments, and the drop-in then gives its own place, if it has one. That needs no message. Graphs are not reordered, so `MPI_Graph_map` stays the host's.

## Test

The scene `placed` compares the two, in `a_cartesian_grid_is_placed_with_its_neighbours_next_to_each_other` of `tests/mpi/drop_in_test.py`. It failed before under both hosts.

An independent tester compared the two in 102 cases on 2x4, and on 2x2 with two ranks a node, and from both Fortran modules. Under MPICH all agreed. Under Open MPI they differed only for
grids with fewer places than ranks, as under that host alone. The changed test only gained a check.

## Cost

`MPI_Cart_map` searches for the best folding, as `MPI_Cart_create` does.
