"""stops_beside_a_queue.py model|writer BEHAVIOUR: a model hands lines to a writer, and is stopped at a checkpoint.

The first word says which of them is the main thread. The model ends the writer in a `finally`, unless that `polls`,
`calls` or is `forgotten`. A writer that `lags` is still busy at the stop. One that is `late` has not begun by then.
"""
import queue
import signal
import sys
import threading
import time

import numpy

import gridcast

behaviour = sys.argv[2].split()
world = gridcast.join()
lines = queue.SimpleQueue[str]() if "simple" in behaviour else queue.Queue[str]()


def lag_behind_the_stop() -> None:
    while not world.stopped:
        time.sleep(0.02)
    time.sleep(1)  # Its work on the text, which an early end of the process overtakes.


def writer() -> None:
    text = ""
    try:
        if "late" in behaviour:
            lag_behind_the_stop()
        for line in iter(lines.get, ""):
            if "lags" in behaviour:
                lag_behind_the_stop()
            text += line
            if "polls" in behaviour and world.stopped:
                break
            if "calls" in behaviour:
                world.barrier()
                text += "went on"
    finally:
        with open(f"diary-{world.rank}", "w") as diary:
            print(text, file=diary)


def model() -> None:
    state = {"step": numpy.array(0)}

    def work() -> None:
        if state["step"] == 0:
            state["step"] += 1
            lines.put("step 1")
            signal.raise_signal(signal.SIGUSR1)
            world.save(state)
        print("has resumed", flush=True)

    try:
        world.survive(state, lambda: None, work)
    finally:
        if not {"polls", "calls", "forgotten"} & set(behaviour):
            lines.put("")


main, other = (model, writer) if sys.argv[1] == "model" else (writer, model)
threading.Thread(target=other).start()
main()
