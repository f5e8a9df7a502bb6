"""usage: interrupted.py allreduce|split. A signal handler raises in such a call, which only rank 0
makes. Two threads then rejoin."""
import signal
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import numpy

import gridcast


def interrupt(*_):
    raise TimeoutError


expect = unittest.TestCase()
world = gridcast.join(log="off")
unanswered = world.duplicate("unanswered")
if world.rank == 0:
    signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, 0.5)
    total = numpy.ones(1000)
    try:
        if sys.argv[1] == "split":
            total.fill(0)
            unanswered.split_rows()
        unanswered.allreduce(numpy.ones(1000), total)
    except TimeoutError:
        # The traceback is still alive here, with all that the call's frames refer to.
        expect.assertFalse(total.any(), "the call is still open, and holds its arrays")
    with expect.assertRaises(gridcast.Evicted):
        world.barrier()
    with ThreadPoolExecutor(2) as threads:
        world, same = threads.map(gridcast.Communicator.rejoin, [world, unanswered])
else:
    with expect.assertRaises(gridcast.MembershipChanged):
        world.barrier()
while True:
    try:
        if len(world.barrier().members) == world.size:
            break
        time.sleep(0.01)
    except gridcast.MembershipChanged:
        pass
if world.rank == 0:
    expect.assertEqual(same.next_sequence, world.next_sequence)
print("passed")
