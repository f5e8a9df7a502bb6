"""usage: calls.py CASE. Each case is a function here, which all ranks of a 2x2 job run."""
import contextlib
import math
import os
import signal
import sys
import unittest

import numpy

import gridcast

expect = unittest.TestCase()
world = gridcast.join(log="off")
rank = world.rank


def field_views():
    inner = numpy.dtype([("u", "i1"), ("v", "f8")], align=True)
    for align in False, True:
        layout = numpy.dtype([("depth", "f8"), ("owner", "i2"), ("flow", inner, 2)], align=align)

        def cells(count):
            made = numpy.zeros(count, layout)
            made["depth"] = made["owner"] = made["flow"]["v"] = rank + 1
            return made, made[["depth", "flow"]]

        def holds(array, depths):
            expect.assertEqual(array["depth"].tolist(), depths)
            expect.assertEqual(array["flow"]["v"][:, 1].tolist(), depths)
            expect.assertTrue((array["owner"] == rank + 1).all())

        whole, view = cells(2)
        world.broadcast(view, 2)
        holds(whole, [3, 3])

        whole, view = cells(4)
        request = world.allgather(view[rank:rank + 1], view, wait=False)
        with expect.assertRaisesRegex(gridcast.Refused, "overlaps"):
            world.broadcast(whole, 0)
        request.wait()
        holds(whole, [1, 2, 3, 4])

        with expect.assertRaises(gridcast.Mismatch):
            world.allgather(view[:1], view) if rank else world.barrier()
        holds(whole, [1, 2, 3, 4])
        with expect.assertRaises(gridcast.Mismatch):
            world.allgather(cells(1)[1], view) if rank else world.barrier()
        holds(whole, [0] * 4 if rank else [1, 2, 3, 4])


def disjoint_fields():
    cells = numpy.zeros((100, 3), [("depth", "f8"), ("salt", "f4"), ("flow", "f8", 2), ("owner", "i4")])
    for name in cells.dtype.names:
        cells[name] = rank
    roots = {"depth": 1, "flow": 1, "salt": 2, "owner": 2}
    requests = [world.broadcast(cells[["depth", "flow"]], 1, wait=False),
                world.broadcast(cells[["salt", "owner"]], 2, wait=False)]
    with expect.assertRaisesRegex(gridcast.Refused, "overlaps"):
        world.broadcast(cells[["depth", "owner"]], 0)
    for request in requests:
        request.wait()
    for name, root in roots.items():
        expect.assertTrue((cells[name] == root).all(), name)


def dtypes():
    for one, other in [(">i2", "<i2"), ("f2", "i2"), ("M8[s]", "M8[ns]"), ("?", "u1"), ("S4", "U1"),
                       ("i4,f4", "f4,i4"), ([("u", "f4"), ("v", "f4")], [("v", "f4"), ("u", "f4")])]:
        with expect.assertRaisesRegex(gridcast.Mismatch, "dtype"):
            world.broadcast(numpy.zeros(3, other if rank else one), 0)
        world.broadcast(numpy.zeros(3, one), 0)


def every_dtype() -> None:
    counts = [1, 0, 3, 2]
    for code in [*"?bBhHiIlLqQefdgFDG", "M8[s]", "m8[ns]", "S3", "U2", "V5", ">f8", "i1,f8"]:
        size = numpy.dtype(code).itemsize
        blocks = [bytes([owner + 1]) * size * count for owner, count in enumerate(counts)]
        whole = numpy.zeros(sum(counts), code)
        world.allgather(numpy.frombuffer(blocks[rank], code), whole, counts)
        expect.assertEqual(whole.tobytes(), b"".join(blocks), code)


def references() -> None:
    """NumPy 2's strings of any length, "T", lie outside their array, as objects do."""
    for code in "O" if numpy.__version__.startswith("1.") else "OT":
        words = numpy.array([str(rank) * 100], code)
        with expect.assertRaisesRegex(gridcast.Refused, "mean nothing to another process"):
            world.broadcast(words, 0)
        expect.assertEqual(words[0], str(rank) * 100)


def narrow_scalars() -> None:
    """In NumPy 2, arithmetic with a Python integer keeps a scalar's width, and may overflow."""
    expect.assertEqual(world.allreduce(numpy.int8(100)), 400)
    expect.assertEqual(world.allreduce(numpy.uint8(200), op="prod"), 200**4)
    expect.assertEqual(world.allreduce(numpy.float32(0.1)), 4 * float(numpy.float32(0.1)))
    expect.assertIs(world.broadcast(numpy.bool_(rank == 1), numpy.uint8(1)), True)
    whole = numpy.zeros(800)
    world.allgather(numpy.ones(200), whole, numpy.full(4, 200, "u1"))
    expect.assertEqual(whole.sum(), 800)


def masks():
    sea = numpy.ma.array([1.0, 2.0], mask=[False, rank == 0])
    with expect.assertRaisesRegex(gridcast.Refused, "masked"):
        world.broadcast(sea, 0)
    sea = numpy.ma.array([1.0, 2.0], mask=False)
    world.allreduce(sea, sea)
    expect.assertEqual(sea.tolist(), [4, 8])


def large_integers():
    expect.assertEqual(world.allreduce(2**62), 2**64)
    expect.assertEqual(world.allreduce([-2**63, -1, numpy.int64(-2**63), 2**63][rank]), -2**63 - 1)
    expect.assertEqual(world.allreduce([2**40, -3, 2**63, 5][rank], op="prod"), -15 * 2**103)
    with expect.assertRaises(gridcast.Mismatch):
        world.allreduce(1, op="sum" if rank else "prod")


def successes_of_long_integers():
    for op in "sum", "prod", "min", "max":
        world.allreduce(-2**1022 if rank else 1, op=op)
    world.broadcast(2**63, 0)
    expect.assertEqual(world.successes, 5)


def durations():
    for unit in "ns", "s", "Y":
        expect.assertEqual(repr(world.broadcast(numpy.timedelta64(5 + rank, unit), 0)), repr(numpy.timedelta64(5, unit)))


def endless_deadline():
    with expect.assertRaisesRegex(ValueError, "None for no deadline"):
        world.set_deadline(math.inf)


def longest_integers():
    expect.assertEqual(world.broadcast(2**5000, 0), 2**5000)


def long_integers():
    for values in ([2**64] * 4, [1, 2**63, -2**63, 7], [2**63 - 1, 1 - 2**63, -1, 2], [-3**500, 2**127, -2**71, 5],
                   [numpy.uint64(2**64 - 1), numpy.int8(-1), 2**72 - 1, 1], [-2**64, -2**65, -2**66, -2**67]):
        exact = list(map(int, values))
        for op, combine in {"sum": sum, "prod": math.prod, "min": min, "max": max}.items():
            expect.assertEqual(world.allreduce(values[rank], op=op), combine(exact))
        for root in range(4):
            expect.assertEqual(world.broadcast(values[rank], root), exact[root])
    with expect.assertRaises(gridcast.Mismatch):
        world.allreduce(2**64, op="max" if rank else "min")
    with expect.assertRaises(gridcast.Mismatch):
        world.broadcast(numpy.zeros(2, "i8") if rank else 2**64, 0)

    with contextlib.suppress(gridcast.MembershipChanged):
        world.barrier()
    if rank == 3:
        print("passed", flush=True)
        os._exit(0)
    while len(world.members) == 4:
        with contextlib.suppress(gridcast.MembershipChanged):
            world.barrier()
    expect.assertEqual(world.allreduce(2**64, op="prod"), 2**192)
    expect.assertEqual(world.allreduce(2, op="prod"), 8)


def empty_buffers():
    mine = numpy.ones((2, 3), "f4", order="F")
    total = numpy.empty_like(mine) if rank == 0 else numpy.empty(0)
    world.reduce(mine, total, "sum", 0)
    expect.assertTrue((total == 4).all())
    world.gather(numpy.ones(1, "i4"), numpy.empty(0) if rank else numpy.empty(4, "i4"), 0)


def empty_bytes():
    for nothing in b"", bytearray(), memoryview(b""):
        mine, whole = numpy.ones(1), numpy.zeros(4)
        world.gather(mine, nothing if rank else whole, 0)
        expect.assertEqual(whole.sum(), 0 if rank else 4)
        world.reduce(mine, nothing if rank else mine, "sum", 0)
        expect.assertEqual(mine[0], 1 if rank else 4)
        world.scatter(nothing if rank else numpy.arange(4.0), mine, 0)
        expect.assertEqual(mine[0], rank)
    # Without another buffer, the empty one is all that says what the elements are.
    mine = None if rank else bytearray(1)
    world.scatter(b"" if rank else b"a", mine, 0, counts=[1, 0, 0, 0])
    expect.assertEqual(mine, None if rank else b"a")
    with expect.assertRaises(gridcast.Refused):
        world.gather(b"a", b"", 0)


class Model:
    def __init__(self):
        self.world, self.write = world, os.write

    def __del__(self):
        self.write(1, b"the sum is %d\n" % self.world.allreduce(1))


def call_at_shutdown():
    global model
    model = Model()


def ends_the_incarnation(kind, wrong_call):
    """Rank 0's call raises `kind`. Its next must not meet the others' first."""
    if rank == 0:
        with expect.assertRaises(kind):
            wrong_call()
    with expect.assertRaises(gridcast.MembershipChanged if rank else gridcast.Evicted):
        world.allreduce(1)


class Root:
    def __init__(self, action):
        self.action = action

    def __index__(self):
        self.action()
        return 0


def interrupt_before_the_number():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    root = Root(lambda: signal.raise_signal(signal.SIGINT))
    ends_the_incarnation(KeyboardInterrupt, lambda: world.broadcast(1, root))


def handler_raises_before_the_number():
    def time_out(*_):
        raise TimeoutError

    signal.signal(signal.SIGALRM, time_out)
    root = Root(lambda: signal.raise_signal(signal.SIGALRM))
    ends_the_incarnation(TimeoutError, lambda: world.broadcast(1, root))


def no_memory_for_a_traceback():
    class Untraced(MemoryError):
        __traceback__ = None

    def fail():
        raise Untraced

    with expect.assertRaisesRegex(gridcast.Refused, "Untraced"):
        world.broadcast(1, Root(fail))


def no_memory_for_a_refusal():
    class Unspeakable(Exception):
        def __str__(self):
            raise MemoryError

    def fail():
        raise Unspeakable

    ends_the_incarnation(MemoryError, lambda: world.split("halves", Root(fail)))


globals()[sys.argv[1]]()
print("passed", flush=True)
