"""A model that runs on an executor's thread, and is stopped at its first checkpoint."""
import asyncio
import concurrent.futures
import signal
import sys

import gridcast
import numpy

world = gridcast.join()
state = {"step": numpy.array(0)}
try:
    world.restore(state)
except gridcast.NoCheckpoint:
    world.start_over(state)


def model() -> None:
    while True:
        signal.raise_signal(signal.SIGUSR1)
        world.barrier()
        world.save(state)


try:
    if sys.argv[1] == "asyncio":
        asyncio.run(asyncio.to_thread(model))
    else:
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            pool.submit(model)
            pool.submit(print, "has finished", flush=True)
finally:
    print("has tidied up", flush=True)
