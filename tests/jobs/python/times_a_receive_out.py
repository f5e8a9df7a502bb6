"""An alarm interrupts the wait for a receive, which is then cancelled and dropped."""
import signal
import unittest

import gridcast

with gridcast.join() as world:
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    request = world.receive(bytearray(8), 1 - world.rank, wait=False)
    with unittest.TestCase().assertRaises(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        request.wait()
    assert request.cancel()
    del request
    assert world.allreduce(1) == 2
