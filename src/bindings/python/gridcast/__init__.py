"""Gridcast: collectives on NumPy arrays, for clusters wired as a mesh or torus.

    with gridcast.join() as world:
        try:
            world.allreduce(mine, total, "sum")
        except gridcast.MembershipChanged as failure:  # Every live rank is here.
            print(failure.outcome.left)

docs/api.md is the guide.
"""
from ._native import Grid, JoinError, Outcome
from .batches import Batch
from .communicator import EAST, NORTH, SOUTH, WEST, Communicator, Request, abort, join
from .failures import (DeadlineMissed, Evicted, Failure, Isolated, MembershipChanged, Mismatch,
                       Moved, NoCheckpoint, Refused, RestoreNeeded, RootGone, StateLost, Stopped)
from .messages import ANY_RANK, ANY_TAG
from .patterns import Pattern
from .stored import StoredCheckpoint

__all__ = [
    "join", "abort", "Communicator", "Request", "Outcome", "Grid", "EAST", "SOUTH", "WEST", "NORTH",
    "JoinError", "Failure", "MembershipChanged", "RootGone", "Mismatch", "DeadlineMissed",
    "Refused", "Evicted", "Isolated", "Pattern", "RestoreNeeded", "NoCheckpoint", "Moved",
    "Batch", "StateLost", "Stopped", "ANY_RANK", "ANY_TAG", "StoredCheckpoint",
]
