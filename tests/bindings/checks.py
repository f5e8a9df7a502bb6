"""The Python package, on a 2x3 grid whose dead nodes are restarted."""
import os
import signal
import threading
import time
import unittest
import weakref

import numpy

import gridcast

expect = unittest.TestCase()
world = gridcast.join(log="off")
rank = world.rank


def blocks_go_out_and_come_back():
    counts = numpy.array([1, 0, 2, 1, 1, 1])
    blocks = numpy.arange(6, dtype="complex128")
    mine = numpy.zeros(counts[rank], blocks.dtype)
    back = numpy.zeros((2, 3), blocks.dtype)
    world.scatter(blocks if rank == 1 else None, mine, 1, counts)
    world.gather(mine, back if rank == 5 else None, 5, counts)
    world.broadcast(back, 5)
    expect.assertEqual(list(back.flat), list(blocks))

    numbers = numpy.arange(6, dtype="float32")
    world.reduce_scatter(numbers, numbers[rank:rank + 1])
    world.allgather(numbers[rank:rank + 1], numbers)
    world.reduce(numbers, numbers if rank == 0 else None, "max", 0)
    expect.assertEqual(list(numbers), [0, 6, 12, 18, 24, 30])

    halo = numpy.zeros((4, 2), int)
    world.halo(numpy.full((4, 2), rank), halo)
    expect.assertEqual(halo[gridcast.EAST, 0], rank // 3 * 3 + (rank + 1) % 3)

    word = b"ocean" if rank == 0 else bytearray(5)
    world.broadcast(word, 0)
    expect.assertEqual(word, b"ocean")


def a_request_keeps_its_arrays_alive():
    mine, total = numpy.ones(100_000), numpy.zeros(100_000)
    watched = weakref.ref(mine)
    request = world.allreduce(mine, total, wait=False)
    del mine
    expect.assertIsNotNone(watched())
    expect.assertEqual(request.wait().sequence, request.sequence)
    expect.assertTrue(request.test() and (total == 6).all())


def other_threads_run_during_a_wait():
    """Rank 0 joins the barrier that its main thread waits for only through another thread."""
    with world.duplicate("gate") as gate:
        if rank == 0:
            opener = threading.Timer(0.2, gate.barrier)
            opener.start()
            world.barrier()
            opener.join()
        else:
            gate.barrier()
            world.barrier()


def wrong_calls_are_refused_on_all_ranks():
    good, stale = numpy.ones(4), numpy.ones(4)
    for words, wrong in [
        ("not list", lambda: world.allreduce([0.0] * 4, good)),
        ("float32 but the output is float64", lambda: world.allreduce(good.astype("f4"), stale)),
        ("Python objects", lambda: world.allreduce(good.astype(object), good)),
        ("not >f8", lambda: world.allreduce(good.astype(">f8"), good.astype(">f8"))),
        ("not C-contiguous", lambda: world.allreduce(numpy.zeros(8)[::2], good)),
        ("read-only", lambda: world.allreduce(good, numpy.frombuffer(bytes(32)))),
        ("output", lambda: world.allreduce(good, good[:3])),
        ("op is one of", lambda: world.allreduce(good, good, "\N{N-ARY SUMMATION}" * 500)),
        ("op is one of", lambda: world.allreduce(good, good, None, wait=False).wait()),
        ("missing 1 required", lambda: world.allreduce(good)),
        ("unexpected keyword", lambda: world.barrier(root=0)),
        ("root does not fit", lambda: world.broadcast(good, 2**40)),
        ("negative or too large", lambda: world.allgather(good, good, [2**64] * 6)),
        ("must be a str", lambda: world.split_rows(7)),
        ("integer", lambda: world.split("halves", rank / 2)),
    ]:
        for culprits in [3], list(range(6)):
            with expect.assertRaisesRegex(gridcast.Refused, words) as caught:
                wrong() if rank in culprits else world.barrier()
            expect.assertEqual(caught.exception.outcome.culprits, culprits)
    expect.assertEqual((list(good), list(stale)), ([1] * 4, [0] * 4))


def numbers_and_fortran_ordered_arrays_will_do():
    expect.assertEqual(world.allreduce(rank), 15)
    expect.assertEqual(world.allreduce(rank / 2, op="max"), 2.5)
    expect.assertEqual(world.allreduce(1 + 2j), 6 + 12j)
    expect.assertEqual(world.broadcast(rank, root=4), 4)
    mine = numpy.asfortranarray(numpy.arange(6, dtype="complex64").reshape(2, 3))
    total = numpy.empty_like(mine)
    world.allreduce(mine, total)
    expect.assertEqual(total.tolist(), (6 * mine).tolist())
    with expect.assertRaisesRegex(gridcast.Mismatch, "order"):
        world.broadcast(mine.copy("C") if rank == 1 else mine, root=0)
    with expect.assertRaisesRegex(gridcast.Refused, "the other is not"):
        world.allreduce(mine, mine.copy("C"))


def failures_are_typed_and_name_ranks():
    with expect.assertRaises(gridcast.Mismatch) as caught:
        world.broadcast(numpy.zeros(1), root=int(rank == 2))
    expect.assertEqual(caught.exception.outcome.culprits, [2])

    with world.duplicate("hurried") as hurried:
        hurried.set_deadline(0.1)
        if rank == 3:
            world.barrier()
        with expect.assertRaises(gridcast.DeadlineMissed) as caught:
            hurried.barrier()
        if rank != 3:
            world.barrier()
    expect.assertIn(3, caught.exception.outcome.culprits)


def wait_until_all_are_here():
    while True:
        try:
            if len(world.barrier().members) == world.size:
                return
            time.sleep(0.01)
        except gridcast.MembershipChanged as failure:
            expect.assertEqual(failure.outcome.came, [4])


if world.rejoined:
    row = world.reopen("rows")
else:
    blocks_go_out_and_come_back()
    a_request_keeps_its_arrays_alive()
    other_threads_run_during_a_wait()
    wrong_calls_are_refused_on_all_ranks()
    numbers_and_fortran_ordered_arrays_will_do()
    failures_are_typed_and_name_ranks()
    row = world.split_rows()
    copy = row.duplicate("copy")
    if rank == 4:
        os.kill(os.getpid(), signal.SIGKILL)
    with expect.assertRaises(gridcast.MembershipChanged) as caught:
        world.barrier()
    expect.assertEqual(caught.exception.outcome.left, [4])
wait_until_all_are_here()
expect.assertEqual(row.position(2), (rank // 3, 2))
row.leave()
expect.assertIsNone(world.reopen("rows"))
expect.assertEqual(world.reopen("rows/copy").size, 3)
world.barrier()
world.leave()
with expect.assertRaises(gridcast.Evicted):
    world.barrier()
print("passed")
