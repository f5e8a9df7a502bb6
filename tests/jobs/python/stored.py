"""stored.py save | read | restore [any-grid]: a checkpoint of four ranks, in the folder `saved`."""
import sys
import unittest
from pathlib import Path
from typing import Any

import numpy

import gridcast

check = unittest.TestCase()


def state_of(rank: int) -> dict[str, Any]:
    heat = 100.0 * rank + numpy.arange(6).reshape(2, 3)
    return {"step": numpy.array(7), "heat": heat, "turned": numpy.asfortranarray(heat),
            "label": numpy.array(b"3 May"), "cells": numpy.full(2, rank, dtype="f4,i4")}


def read() -> None:
    old = gridcast.StoredCheckpoint(Path("saved"))
    check.assertEqual(len(list(old)), 4)
    for rank in range(old.ranks):
        parts, wanted = old[rank], state_of(rank)
        check.assertEqual(list(parts), list(wanted))
        parts["cells"] = parts["cells"].view("f4,i4")
        for name, array in wanted.items():
            check.assertEqual((parts[name].dtype, parts[name].shape), (array.dtype, array.shape))
            check.assertTrue(numpy.array_equal(parts[name], array), name)
    step = numpy.array(0)
    with check.assertRaisesRegex(ValueError, "shape 3x2"):
        old.read(1, {"step": step, "heat": numpy.zeros((3, 2))})
    with check.assertRaisesRegex(ValueError, "saved no `salt`"):
        old.read(1, {"step": step, "salt": numpy.zeros(1)})
    check.assertEqual(step, 0)
    for ending in "", ".copy":
        old.read(1, {"step": step})
        [part] = Path("saved").glob(f"checkpoint-*/rank-1{ending}")
        part.write_bytes(part.read_bytes()[:-1] + b"x")
    check.assertEqual(step, 7)
    with check.assertRaisesRegex(RuntimeError, "rank-1.* is damaged"):
        old.read(1, {"step": step})


def save_or_restore(restores: bool, declared: dict[str, str]) -> None:
    with gridcast.join(checkpoints="disk", checkpoint_folder="saved", **declared) as world:
        state = state_of(0 if restores else world.rank)
        if restores:
            world.restore(state)
            check.assertTrue(numpy.array_equal(state["heat"], state_of(world.rank)["heat"]))
        world.save(state)
        world.flush()


if sys.argv[1] == "read":
    read()
else:
    save_or_restore(sys.argv[1] == "restore", {name: "true" for name in sys.argv[2:]})
print("passed")
