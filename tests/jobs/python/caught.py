"""An exception unwinds past rank 3's communicator, which is in no `with`. It is caught, and the process stays."""
import signal

import gridcast


def model():
    world = gridcast.join()
    if world.rank == 3:
        raise RuntimeError
    try:
        world.barrier()
    except gridcast.Failure as failure:
        print("heard", type(failure).__name__, "and no more", flush=True)
    signal.pause()


try:
    model()
except RuntimeError:
    pass
signal.pause()
