"""A worker takes steps for ever. The main thread waits for it, as the argument says, and then gives the result."""
import concurrent.futures
import sys
import threading
import time

import numpy

import gridcast

state = {"step": numpy.array(0)}


def model() -> None:
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    while True:
        state["step"] += 1
        world.save(state)
        print("has saved", flush=True)
        time.sleep(0.1)


def model_that_tells(has_ended: threading.Event) -> None:
    try:
        model()
    finally:
        has_ended.set()


with gridcast.join() as world, concurrent.futures.ThreadPoolExecutor() as pool:
    if sys.argv[1] == "future":
        pool.submit(model).result()
    elif sys.argv[1] == "event":
        event = threading.Event()
        pool.submit(model_that_tells, event)
        event.wait()
    else:
        worker = threading.Thread(target=model)
        worker.start()
        if sys.argv[1] == "join":
            worker.join()
        while worker.is_alive():
            time.sleep(0.1)
    if sys.argv[1] == "future" or not world.stopped:
        print(f"the final result is {state['step']}", flush=True)
