"""As programs/messages_in_c.c, in Python. At the end rank 0 waits for ranks that have left."""
import os
import signal
import unittest

import numpy

import gridcast

raises = unittest.TestCase().assertRaises
world = gridcast.join()
field, word = numpy.zeros((400, 250)), bytearray(b"........")

if world.rank == 2:
    field[-1, -1] = 2.5
    request = world.send(field, 0, 1, wait=False)
    assert not request.cancel()
    world.send(b"abc", 0, tag=2)
    world.send(b"too long!", 0, 3)
    world.send(7, 0, 2**63 + 4)
    request.wait()
elif world.rank == 0:
    found = world.probe(gridcast.ANY_RANK, gridcast.ANY_TAG)
    assert (found.peer, found.tag, found.bytes) == (2, 1, field.nbytes)
    world.receive(word, 2, 2)
    with raises(gridcast.Refused) as too_long:
        world.receive(word, 2, 3)
    assert (too_long.exception.outcome.bytes, word) == (9, b"abc.....")
    assert world.receive(word, 2, 4, ignored=2**63).tag == 2**63 + 4
    assert world.receive(field, 2, gridcast.ANY_TAG, wait=False).wait().collective == "receive"
    assert field[-1, -1] == 2.5
    request = world.receive(word, 1, wait=False)
    assert request.test() is None and request.cancel()
    for wrong in (word, 1, -1), (word, 3), (field[:, 0], 1), (field[:2].T, 1), ([1, 2], 1), (word,):
        raises(gridcast.Refused, world.send, *wrong)
    raises(gridcast.Refused, world.receive, b"read-only", 1)
    raises(gridcast.Refused, world.receive, field.T, 1)
world.barrier()
if world.rank == 2:
    os.kill(os.getpid(), signal.SIGKILL)
number = numpy.array(0)
with raises(gridcast.MembershipChanged) as change:
    world.receive(number, 2)
assert change.exception.outcome.left == [2]
raises(gridcast.MembershipChanged, world.barrier)
world.send(world.rank, 1 - world.rank)
assert world.receive(number, gridcast.ANY_RANK) and number == 1 - world.rank
if world.rank == 0:
    raises(gridcast.Mismatch, world.receive, number, gridcast.ANY_RANK)
print("passed.", flush=True)
