"""As programs/unread_state.cpp, in Python, whose calls run on a thread of their own."""
import ctypes
import mmap

import numpy

import gridcast

field = numpy.frombuffer(mmap.mmap(-1, 1 << 20), numpy.uint8)
mprotect = ctypes.CDLL(None).mprotect
with gridcast.join() as world:
    for step in range(9):
        mprotect(ctypes.c_void_p(field.ctypes.data), ctypes.c_size_t(field.size), 0 if step % 4 else mmap.PROT_READ)
        if world.begin_timestep({"field": field}).saved and world.rank == 0:
            print(f"saved {step}.", flush=True)
    world.finish()
