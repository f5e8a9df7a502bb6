"""Makes children in each of Python's ways, and sums while they end."""
import multiprocessing
import os
import subprocess
import sys
import time

import numpy

import gridcast


def is_refused(communicator):
    try:
        communicator.barrier()
    except ValueError as error:
        sys.exit(0 if "forked child" in str(error) else 1)
    sys.exit(1)


with gridcast.join() as world:
    row = world.split_rows()
    for number in range(5):
        if os.fork() == 0:
            time.sleep(0.03 * number)
            sys.exit(0)
    worker = multiprocessing.get_context("fork").Process(target=is_refused, args=[row])
    worker.start()

    mine = numpy.arange(200_000) * (world.rank + 1)
    total = numpy.empty_like(mine)
    for _ in range(10):
        world.allreduce(mine, total)
        assert (total == numpy.arange(200_000) * 21).all()

    worker.join(60)
    assert worker.exitcode == 0, worker.exitcode
    files = subprocess.check_output("ls -l /proc/self/fd", shell=True, close_fds=False, text=True)
    assert "socket" not in files and "gridcast" not in files, files
    print("passed")
