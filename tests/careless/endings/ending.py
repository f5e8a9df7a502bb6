"""The endings of a Python program. It takes the path of script.c's library, and then the arguments
that script.h tells of."""
import atexit
import ctypes
import signal
import sys
import threading
import time

import numpy

import gridcast

LIBRARY, WAY, STORAGE, SEED = sys.argv[1:]


class Script(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int)
                for name in "victim last_timestep timesteps count status delay".split()]


shared = ctypes.CDLL(LIBRARY)
shared.script_begin.restype = Script
try:
    world = gridcast.join()
except gridcast.JoinError:
    shared.script_say(b"quits.not_admitted")
    sys.exit(3)
script = shared.script_begin(int(SEED), world.rank, world.size, world.rejoined)


def new_buffer():
    buffer = numpy.zeros((2, script.count), numpy.int64)
    shared.script_fill(buffer.ctypes)
    return buffer


field = new_buffer()


def run_timestep():
    buffer = field if STORAGE == "static" else new_buffer()
    shared.script_dawdle()
    members = numpy.array(world.allreduce(*buffer).members, numpy.intc)
    shared.script_judge(buffer.ctypes, members.ctypes, len(members))


def outlives(step):
    """False once this rank is out of the job."""
    try:
        step()
    except gridcast.Failure as failure:
        return not isinstance(failure, gridcast.Evicted)
    return True


def run_timesteps():
    while world.successes < script.timesteps and outlives(run_timestep):
        if WAY != "last_call" and shared.script_ends_now(world.successes):
            end()


def end():
    delay = script.delay / 1e6
    if WAY == "watchdog":  # As a library of C's would.
        threading.Timer(delay, ctypes.CDLL(None).exit, [script.status]).start()
    elif WAY == "signal":
        signal.signal(signal.SIGALRM, lambda *_: sys.exit(script.status))
        signal.setitimer(signal.ITIMER_REAL, delay)
    elif WAY == "exit_under_worker":
        threading.Thread(target=run_timesteps, daemon=True).start()
        time.sleep(delay)
        sys.exit(script.status)
    else:
        buffer = field if STORAGE == "static" else new_buffer()
        # The others never come to a call on `later`, since they wait for this rank's next sum.
        request = (later if "ahead" in WAY else world).allreduce(*buffer, wait=False)
        if "raise" in WAY:
            raise ArithmeticError(request.sequence)
        sys.exit(script.status)


def split():
    global later
    later = world.duplicate("later")


while world.successes == 0 and outlives(split):
    pass
run_timesteps()
if WAY in ("watchdog", "signal") and world.rank == script.victim:
    time.sleep(1)  # In script_finish(), Python's own signal handlers would not run.
shared.script_finish()
if WAY == "last_call":
    atexit.register(outlives, run_timestep)
