"""late_interrupts.py CASE: rank 0 gets Ctrl-C in a wait, which rank 1 then ends at once."""
import os
import signal
import sys
import threading
import time
import unittest
from collections.abc import Callable

import numpy

import gridcast

expect = unittest.TestCase()
IS_INTERRUPTED = os.environ["GRIDCAST_RANK"] == "0"


def wait_for(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.001)


def mark(name: str) -> None:
    open(name, "w").close()


def interrupt_once(is_waiting: Callable[[], bool], others_wait_for: str = "sent") -> None:
    def watch() -> None:
        wait_for(is_waiting)
        os.kill(os.getpid(), signal.SIGINT)
        mark("sent")

    if IS_INTERRUPTED:
        threading.Thread(target=watch).start()
    else:
        wait_for(lambda: os.path.exists(others_wait_for))


def stands_still() -> bool:
    """Whether the main thread is in a native call that lasts. It gives up the GIL nowhere else."""
    def place() -> tuple[object, int]:
        frame = sys._current_frames()[threading.main_thread().ident or 0]
        return frame.f_code.co_filename, frame.f_lasti

    before = place()
    time.sleep(0.02)
    return place() == before and before[0] != threading.__file__


def batch() -> None:
    with gridcast.join() as world:
        try:
            with world.batch():
                world.allreduce(1)
                interrupt_once(stands_still)
        except KeyboardInterrupt:
            expect.assertRaises(gridcast.Evicted, world.barrier)
            print("passed")
        except gridcast.MembershipChanged:
            pass


def request() -> None:
    with gridcast.join() as world:
        try:
            barrier = world.barrier(wait=False) if IS_INTERRUPTED else None
            interrupt_once(stands_still)
            barrier.wait() if barrier else world.barrier()
            return mark("succeeded")
        except KeyboardInterrupt:
            wait_for(lambda: os.path.exists("succeeded"))
        del barrier
        expect.assertRaises(gridcast.Evicted, world.barrier)
        print("passed")


def join() -> None:
    mark(f"ready-{os.environ['GRIDCAST_RANK']}")
    wait_for(lambda: all(os.path.exists(f"ready-{rank}") for rank in range(3)))
    interrupt_once(stands_still)
    if IS_INTERRUPTED:
        expect.assertRaises(KeyboardInterrupt, gridcast.join)
    with gridcast.join() as world:
        expect.assertEqual(world.allreduce(1), 3)
    if IS_INTERRUPTED:
        print("passed")


def start_save() -> None:
    with gridcast.join() as world:
        state = {"step": numpy.array(0)}
        expect.assertRaises(gridcast.NoCheckpoint, world.restore, state)
        world.start_over(state)
        before = world.next_sequence
        interrupt_once(lambda: world.next_sequence > before, others_wait_for="raised")
        if IS_INTERRUPTED:
            expect.assertRaises(KeyboardInterrupt, world.save, state, wait=False)
            mark("raised")
            print("passed")


sys.setswitchinterval(1000)
signal.signal(signal.SIGINT, signal.default_int_handler)
globals()[sys.argv[1]]()
