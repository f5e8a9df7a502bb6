"""usage: quitter.py HOW. As quitter.cpp."""
import contextlib
import signal
import sys

import gridcast

HOW = sys.argv[1]


def meet(communicator):
    while True:
        with contextlib.suppress(gridcast.MembershipChanged):
            return communicator.barrier()


def run(world):
    with world.split_rows() as row:
        world.barrier()
        if world.rank == world.size - 1:
            if "exit" in HOW:
                sys.exit(3)
            raise KeyError("raised")
        meet(row)
    print(len(meet(world).members), "met", flush=True)


if "with" in HOW:
    try:
        with gridcast.join() as joined:
            run(joined)
    except KeyError:
        if "go-on" in HOW:
            signal.pause()
        raise
else:
    joined = gridcast.join()
    run(joined)
