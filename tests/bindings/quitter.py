"""usage: quitter.py HOW. As quitter.cpp."""
import contextlib
import signal
import sys
import time

import gridcast

HOW = sys.argv[1]


class SlowToGo:
    """Lets go of the communicator as the interpreter ends, and then holds up its exit."""

    def __init__(self, world):
        self.world = world

    def __del__(self, sleep=time.sleep):
        self.world.close()
        sleep(3)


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
    last = SlowToGo(joined) if "slowly" in HOW else None
    run(joined)
