"""Holds a newcomer to the modules of the rank that it replaces.

Each save adds a part to the state, with a checksum of each of the rank's own modules. A newcomer ends if it has
another version of one when it restores that checkpoint, or if it first loads another later. Nothing else is compared
after join().
"""
import hashlib
import os
import signal
import struct
from typing import Optional

PART = b"gridcast:modules"  # As in src/checkpoint/state_image.cpp.
SIZE = 16384  # It is fixed, since a save by request must have the size of the last.

_HEAD = struct.Struct("<Q8s")  # The run, and the join() that has written this.
_ENTRY = struct.Struct("6s6s")  # Checksums of a module's name and of its source.
_MOST = (SIZE - _HEAD.size) // _ENTRY.size

_loaded: dict[bytes, tuple[str, bytes]] = {}  # The name and the source's checksum, by the name's. The latest is last.
_inherited: dict[bytes, bytes] = {}  # What the replaced rank held, and this process has yet to load.
_run: Optional[int] = None  # None if programs may differ.
_writers: list[bytes] = []  # This join(), and those with which it has been compared.


def _checksum(text: bytes) -> bytes:
    return hashlib.blake2b(text, digest_size=6).digest()


def _end_unless_equal(name: str, own: bytes, held: bytes) -> None:
    """The job takes it for any death, so no survivor suffers, and another spare may try."""
    if own == held:
        return
    try:
        os.write(2, os.fsencode(
            f"gridcast: this process ends, because it and the rank that it replaces have loaded different builds of "
            f"`{name}`. If that is on purpose, give all of the job --programs-differ, or "
            "GRIDCAST_PROGRAMS_DIFFER=true\n"))
    finally:
        signal.raise_signal(signal.SIGKILL)


def begin(run: Optional[int]) -> None:
    global _run
    _run = run
    _writers[:] = [os.urandom(8)]
    _inherited.clear()


def note(name: str, source: bytes) -> None:
    key, version = _checksum(os.fsencode(name)), _checksum(source)
    _end_unless_equal(name, version, _inherited.get(key, version))
    _loaded.pop(key, None)
    _loaded[key] = name, version
    _inherited.pop(key, None)


def parts_to_save() -> list[tuple[bytes, bytes]]:
    """If room is short the earliest are left out, which join() has most likely compared."""
    if _run is None:
        return []
    held = {**_inherited, **{key: version for key, (_, version) in _loaded.copy().items()}}
    entries = b"".join(key + version for key, version in list(held.items())[-_MOST:])
    return [(PART, (_HEAD.pack(_run, _writers[0]) + entries).ljust(SIZE, b"\0"))]


def take_over(part: bytearray) -> None:
    """For a newcomer that has restored `part`. A checkpoint of an earlier run binds nobody, so code can be upgraded."""
    run, writer = _HEAD.unpack_from(part)
    if _run is None or run not in (0, _run) or writer in _writers:
        return
    _writers.append(writer)
    _inherited.clear()
    _inherited.update((key, version) for key, version in _ENTRY.iter_unpack(part[_HEAD.size:]) if any(key))
    for key, (name, version) in _loaded.copy().items():
        _end_unless_equal(name, version, _inherited.pop(key, version))
