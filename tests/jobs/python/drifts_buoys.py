"""drifts_buoys.py STEPS [request]: a model whose state has records, a grid in Fortran's order and a number.

stored/b901ad5f/python is a checkpoint of it, so its state must keep its form.
With `request` it saves by requests, and last tries to restore into a transposed grid.
"""

import hashlib
import sys

import numpy

import gridcast

BUOY = numpy.dtype([("kind", "u1"), ("place", [("east", "<f8"), ("north", "<f4")]), ("log", "<i2", 3)])
# Its fields are not named in the order in which they lie.
GAUGE = numpy.dtype({"names": ["high", "low"], "formats": ["<i8", "<i8"], "offsets": [8, 0]})

with gridcast.join() as world:
    step, depth = numpy.array(0), numpy.zeros((2, 3), order="F")
    buoys, gauges = numpy.zeros(2 + world.rank, BUOY), numpy.zeros((2, 2), GAUGE)
    state = {"step": step, "buoys": buoys, "gauges": gauges, "depth": depth}
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    print(f"starting from step {step}")
    while step < int(sys.argv[1]):
        step += 1
        tide = world.allreduce(int(gauges["low"].sum()) % 97 + world.rank)
        buoys["kind"] += 1
        buoys["place"]["east"] += tide / 8 + numpy.arange(len(buoys))
        buoys["place"]["north"] -= 0.5
        buoys["log"][:, step % 3] = tide
        gauges["high"] += [[tide, 1], [2, 3]]
        gauges["low"] -= step + world.rank
        depth += numpy.arange(6).reshape(2, 3) * tide
        if "request" in sys.argv:
            world.save(state, wait=False).wait()
        else:
            world.save(state)
    world.flush()
    fields = buoys["kind"], buoys["place"], buoys["log"], gauges["high"], gauges["low"], depth
    print("bits", hashlib.sha256(repr([field.tolist() for field in fields]).encode()).hexdigest()[:16])
    if "request" in sys.argv:
        world.restore(state)
        try:
            world.restore({**state, "depth": numpy.zeros((3, 2), order="F")})
        except gridcast.Refused as refusal:
            print(refusal)
