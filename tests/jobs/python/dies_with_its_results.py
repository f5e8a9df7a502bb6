"""usage: dies_with_its_results.py VICTIM ENDING [leave|finish]. A loop that saves after its last timestep.
Then comes the ENDING, a function below. The victim dies once, when all ranks are through that.
Only with `finish` is that inside the loop."""
import os
import signal
import sys
import time
from pathlib import Path

import gridcast
import numpy

step, heat, salt = numpy.array(0), numpy.zeros(1), numpy.zeros(1)
state = {"step": step, "heat": heat, "salt": salt}
kept: list[gridcast.Communicator] = []


def sums_what_is_due(due: list[str]) -> None:
    for name in [*due, "salt"]:
        total = world.allreduce(float(state[name][0]))
        print(f"the {name} is {total:g}", flush=True)


def sums_beside_land(due: list[str], most: int = 2) -> None:
    for name in [*due, "salt"][:most]:
        total = world.allreduce(float(state[name][0]) if world.rank > 0 else 0.0)
        print(f"the {name} is {total:g}", flush=True)


def sums_one_beside_land(due: list[str]) -> None:
    sums_beside_land(due, most=1)


def finds_a_maximum(due: list[str]) -> None:
    name = due[0] if due else "salt"
    print(f"the {name} is {world.allreduce(float(state[name][0]), op='max'):g}", flush=True)


def reports(_due: list[str]) -> None:
    world.broadcast(heat, 0)
    world.reduce(heat, numpy.zeros(1), op="max", root=1)
    world.barrier()
    salts = numpy.zeros(world.size)
    world.allgather(salt, salts)
    world.barrier()
    print(f"has {heat[0]:g} and {salts}", flush=True)


def names_its_files(_due: list[str]) -> None:
    stamp = numpy.array([time.time_ns()])
    world.broadcast(stamp, 0)
    Path(f"stamp-{world.rank}").write_text(str(stamp[0]))


def has_rows(_due: list[str]) -> None:
    print(f"is number {kept[0].rank} of its row", flush=True)


def run() -> None:
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    if sys.argv[2] == "has_rows":
        kept[:] = [world.reopen("rows") or world.split_rows()]
    due = []
    while step < 4:
        step[...] += 1
        heat[0] += 250
        salt[0] += 0.25
        world.save(state)
        due = ["heat"]
    globals()[sys.argv[2]](due)


def die_once() -> None:
    Path(f"through-{world.rank}").touch()
    if world.rank == int(sys.argv[1]) and not world.rejoined:
        while len(list(Path().glob("through-*"))) < world.size:
            time.sleep(0.01)
        os.kill(os.getpid(), signal.SIGKILL)


with gridcast.join() as world:
    while True:
        try:
            run()
            if "finish" in sys.argv:
                die_once()
                world.finish()
            break
        except gridcast.RestoreNeeded:
            pass
    die_once()
    if "leave" in sys.argv:
        world.leave()
