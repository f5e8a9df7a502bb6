"""stops_beside_a_queue.py model|writer BEHAVIOUR: a model hands lines to a writer, and is stopped at a checkpoint.

The first word says which of them is the main thread. With `tells`, the model ends the writer in a `finally`.
A writer that `lags` is still busy at the stop, and writes only in its `finally`. One that `sleeps` never wakes.
One that is `late` has not begun at the stop, and is told to end. One that is `busy` is late, but waits for nobody.
"""
import queue
import signal
import sys
import threading
import time

import numpy

import gridcast

world = gridcast.join()
lines: queue.Queue[str] = queue.Queue()
is_stopped = threading.Event()


def writer() -> None:
    with open(f"diary-{world.rank}", "w") as diary:
        if sys.argv[2] == "late":
            is_stopped.wait()
            time.sleep(3)
        if sys.argv[2] == "busy":
            while not gridcast._native.has_stopped():
                time.sleep(0.1)
            time.sleep(3)
        for line in iter(lines.get, ""):
            print(line, file=diary)
            lines.task_done()
            if sys.argv[2] == "sleeps":
                queue.SimpleQueue().get()


def lagging_writer() -> None:
    text = ""
    diary = open(f"diary-{world.rank}", "w")
    try:
        for line in iter(lines.get, ""):
            lines.task_done()
            time.sleep(3)
            text += line
            if sys.argv[2] == "lags and sleeps":
                queue.SimpleQueue().get()
            while sys.argv[2] == "lags and polls":
                time.sleep(0.1)
            if sys.argv[2] == "lags and iterates":
                for more in iter(queue.SimpleQueue().get, ""):
                    text += "another line"
                    text += more
            if sys.argv[2] == "lags and calls":
                is_stopped.wait()
                world.barrier()
    finally:
        with diary:
            print(text, file=diary)


def model() -> None:
    state = {"step": numpy.array(0)}
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    lines.put("step 1")
    if sys.argv[2] not in ("late", "busy"):
        lines.join()
    signal.raise_signal(signal.SIGUSR1)
    try:
        world.save(state)
    finally:
        is_stopped.set()
        if sys.argv[2] in ("tells", "late"):
            lines.put("")
    lines.put("")


main, other = (model, writer) if sys.argv[1] == "model" else (writer, model)
threading.Thread(target=lagging_writer if "lags" in sys.argv[2] else other).start()
main()
