"""usage: survives.py EVENT [plain]. surviving_test.py says what it does."""
import os
import signal
import sys
from pathlib import Path

import numpy

import gridcast

world = gridcast.join()
state = {"step": numpy.array(-1), "cell": numpy.array(-1)}


def die_at(event: str) -> None:
    if sys.argv[1] == event and world.rank == 0 and not Path("has-died").exists():
        Path("has-died").touch()
        os.kill(os.getpid(), signal.SIGKILL)


def begin() -> None:
    print("begins", flush=True)
    die_at("begin")
    state.update(step=numpy.array(0), cell=numpy.array(world.rank + 1))


def work() -> int:
    while state["step"] < 3:
        state["cell"] += world.allreduce(int(state["cell"]))
        state["step"] += 1
        if state["step"] == 2:
            if sys.argv[1] == "stop":
                signal.raise_signal(signal.SIGUSR1)
            world.save(state)
    die_at("result")
    if sys.argv[1] == "loss" and world.rank in (0, 3):
        os.kill(os.getpid(), signal.SIGKILL)
    print("has the result", state["cell"])
    return int(state["cell"])


if "plain" in sys.argv:
    assert world.survive(lambda: state, begin, work) == state["cell"]
    sys.exit()
try:
    world.survive(state, begin, work)
    die_at("end")
    print("has finished", int(world.stopped))
except gridcast.NoCheckpoint:
    sys.exit("that is no first start")
except gridcast.StateLost as loss:
    print("has lost the states of", *loss.outcome.culprits)
    sys.exit(3)
except gridcast.Stopped:
    try:
        with world.batch():
            world.barrier(wait=False).wait()
    except gridcast.Stopped as again:
        print("has stopped", int(world.stopped), int(again.outcome.error == "stopped"))
