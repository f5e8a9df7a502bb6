"""Who sends how much to whom, in an exchange or an all-to-all, as client/traffic.hpp draws it."""

import functools
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

COLLECTIVES = ("exchange", "alltoall", "alltoallv")
Words = NDArray[np.uint64]


def _mix(words: Words) -> Words:
    words = words + np.uint64(0x9E3779B97F4A7C15)
    words = (words ^ (words >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ (words >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return words ^ (words >> np.uint64(31))


@functools.lru_cache(maxsize=2)
def _layout(op: str, size: int, count: int, seed: int) -> tuple[Words, Words]:
    """Each message's count, and its place in its sender's buffer, by sender, round and receiver."""
    rounds = 2 if op == "exchange" else 1
    sender, turn, receiver = np.indices((size, rounds, size), np.uint64)
    draw = _mix(_mix(_mix(np.array([seed], np.uint64)) + sender) + 2 * receiver + turn)
    sends = draw % size < 2 if op == "exchange" else draw % 4 != 0
    counts = ((draw >> 16) % (2 * count + 1) * sends).astype(np.uint64)
    if op == "alltoall":
        counts[:] = count
    return counts, counts.reshape(size, -1).cumsum(axis=1).reshape(counts.shape) - counts


def arrivals(op: str, size: int, count: int, seed: int, rank: int) -> Iterator[tuple[int, slice, slice]]:
    """For each message to a rank: its sender, and its elements in the input and in the output."""
    counts, places = _layout(op, size, count, seed)
    at = 0
    for turn, sender in np.argwhere(counts[:, :, rank].T):
        first, length = int(places[sender, turn, rank]), int(counts[sender, turn, rank])
        yield int(sender), slice(first, first + length), slice(at, at + length)
        at += length
