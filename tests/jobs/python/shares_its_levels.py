"""usage: shares_its_levels.py CASE. A leapfrog whose rank 1 dies once, unless the case is `calm`.

At the `start`, both time levels are one array. Otherwise they are so only in `mid-step`, where `now` stays in place."""
import signal
import sys

import numpy

import gridcast

case = sys.argv[1]
with gridcast.join() as world:
    now = numpy.arange(4.0) + world.rank
    state = {"step": numpy.array(0), "before": now if case == "start" else now.copy(), "now": now}

    def work() -> None:
        while state["step"] < 8:
            world.begin_timestep(state)
            change = now - state["before"]
            state["before"] = now
            if case != "calm" and state["step"] == 6 and world.rank == 1 and not world.rejoined:
                signal.raise_signal(signal.SIGKILL)
            mean = world.allreduce(now.sum()) / 64
            state["before"] = now.copy()
            now[:] += change + mean
            state["step"] += 1
        print("result", world.allreduce(now.sum()), flush=True)

    world.survive(state, lambda: None, work)
