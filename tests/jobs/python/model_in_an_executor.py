"""A model that runs on an executor's thread, and is stopped at its first checkpoint."""
import asyncio
import concurrent.futures
import signal
import sys
import threading
from typing import Callable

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


def model_and_finally(tidy_up: Callable[[], object]) -> None:
    try:
        model()
    finally:
        tidy_up()


try:
    if sys.argv[1] == "asyncio":
        asyncio.run(asyncio.to_thread(model))
    elif sys.argv[1] == "hands over":
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            pool.submit(model_and_finally, lambda: pool.submit(print, "has written", flush=True)).result()
    elif sys.argv[1] == "backlog":
        has_unwound = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            pool.submit(has_unwound.wait)
            pool.submit(model_and_finally, has_unwound.set)
            pool.submit(print, "has written", flush=True)
    else:
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            pool.submit(model)
            pool.submit(lambda: (world.finish(), print("has finished", flush=True)))
finally:
    print("has tidied up", flush=True)
