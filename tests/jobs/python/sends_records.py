"""Messages of records with gaps between their fields: padding, or other fields that a view leaves out."""
import numpy

import gridcast

FLOAT = numpy.dtype([("id", "i4"), ("depth", "f8")], align=True)
CELL = numpy.dtype([("id", "i4"), ("flag", "i4"), ("depth", "f8")])

world = gridcast.join()
floats = numpy.zeros(100, FLOAT)
floats["id"], floats["depth"] = range(100), 0.5
for _ in range(3 if world.rank == 0 else 0):
    assert world.send(floats, 1).bytes == floats.nbytes
if world.rank == 1:
    room = numpy.zeros(150, FLOAT)
    assert world.receive(room, 0).bytes // FLOAT.itemsize == 100
    assert (room[:100] == floats).all() and not room["depth"][100:].any()
    raw = bytearray(floats.nbytes)
    world.receive(raw, 0)
    assert (numpy.frombuffer(raw, FLOAT) == floats).all()
    cells = numpy.zeros(100, CELL)
    request = world.receive(cells[["id", "depth"]], 0, wait=False)
    cells["flag"] = 7
    request.wait()
    assert (cells["id"] == floats["id"]).all() and (cells["depth"] == 0.5).all() and (cells["flag"] == 7).all()
