"""A worker writes its diary in a `finally`. The main thread waits for it as the argument says."""
import atexit
import contextlib
import sys
import threading
import time
from typing import Optional, TextIO

import numpy

import gridcast

has_ended, is_too_late = threading.Event(), threading.Event()
atexit.register(is_too_late.set)
world = gridcast.join()


def open_diary() -> TextIO:
    return open(f"diary-{world.rank}", "a")


def model(diary: Optional[TextIO]) -> None:
    state = {"step": numpy.array(0)}
    try:
        try:
            world.restore(state)
        except gridcast.NoCheckpoint:
            world.start_over(state)
        while True:
            state["step"] += 1
            world.save(state)
            print("has saved", flush=True)
            time.sleep(0.1)
    finally:
        if is_too_late.wait(4) and diary is None:  # Its work on the text, which an exit overtakes.
            time.sleep(10)
        print("the steps so far", file=diary or open_diary(), flush=True)
        has_ended.set()


if sys.argv[1] == "timed-join":
    worker = threading.Thread(target=model, args=[None])
    worker.start()
    while worker.is_alive():
        worker.join(0.5)
else:
    with contextlib.ExitStack() as afterwards, open_diary() as shared:
        afterwards.callback(is_too_late.set)
        worker = threading.Thread(target=model, args=[shared])
        worker.start()
        if sys.argv[1] == "event":
            has_ended.wait()
        worker.join()
