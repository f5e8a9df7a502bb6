# Heat spreads round a ring of cells. Each timestep is one batch, of an exchange and an exact sum.
# So the result has the same bits on any grid of up to 720 ranks, whichever nodes die.
#
#   PYTHONPATH=build/python gridcast run --grid 3x4 --spares column --checkpoints memory \
#       -- /usr/bin/python3 examples/ring.py
import contextlib

import numpy

import gridcast

CELLS, STEPS = 720, 100


def timestep(world: gridcast.Communicator, step: numpy.ndarray, heat: numpy.ndarray) -> None:
    """It changes the arrays in place, since the state refers to them."""
    east, west = (world.rank + 1) % world.size, (world.rank - 1) % world.size
    edges = gridcast.Pattern("edges", [(east, 1), (west, 1)], [(west, 1), (east, 1)])
    beyond = numpy.empty(2)
    world.exchange(edges, heat[[-1, 0]], beyond)
    wide = numpy.concatenate([beyond[:1], heat, beyond[1:]])
    heat[:] = (wide[:-2] + wide[2:]) / 4 + heat / 2
    heat += world.allreduce(heat, op="exact") / 2**20
    step += 1


def main(world: gridcast.Communicator) -> None:
    cells = numpy.array_split(numpy.arange(CELLS), world.size)[world.rank]
    state = {"step": numpy.array(0), "heat": numpy.empty(cells.size)}

    def begin() -> None:
        state.update(step=numpy.array(0), heat=cells % 17.0)

    def work() -> None:
        while state["step"] < STEPS:
            world.begin_timestep(state, replayable=True)  # It saves if that is due.
            with world.batch():
                timestep(world, **state)
        world.save(state)  # What follows is not replayable.
        squares = world.allreduce(state["heat"] ** 2, op="exact")
        if world.rank == 0:
            print(f"the squares sum to {squares:.12f}")

    with contextlib.suppress(gridcast.Moved):  # This rank then goes on in another process.
        world.survive(state, begin, work)


with gridcast.join() as joined:
    main(joined)
