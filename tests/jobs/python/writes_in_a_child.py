"""Forked children read arrays that the library has given, after allocations of their own."""
import os

import numpy

import gridcast

with gridcast.join() as world:
    fields = [world.allocate((400, 400), "f4") for _ in range(3)]
    for field in fields:
        field[:] = 3
    total = world.shared_result("total", (400, 400), "f4")
    world.allreduce(fields[0], total)
    for field in *fields, total:
        wanted = field[0, 0]
        if (child := os.fork()) == 0:
            room = [numpy.zeros(field.shape, field.dtype) for _ in range(50)]
            os._exit(0 if (field == wanted).all() else 1)
        print("the child gave", os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), flush=True)
    world.barrier()
