"""Opens a checkpoint on disk as arrays, with no job."""
import os
from collections.abc import Iterable
from typing import Any, Union

import numpy

from . import _native, states

Folder = Union[str, "os.PathLike[str]"]


class StoredCheckpoint:
    """`StoredCheckpoint("/archive/sea")[7]["height"]` is what rank 7 saved under that name.

    A folder is a run's checkpoint folder, an archive, or that of one checkpoint. Give several if
    the parts are spread over them. `name` is as `gridcast checkpoints` shows it, and without one
    this takes the newest. What is asked wrongly raises ValueError, and a file that is missing or
    damaged RuntimeError.
    """

    def __init__(self, folders: Union[Folder, Iterable[Folder]], name: str = "") -> None:
        listed = [folders] if isinstance(folders, (str, os.PathLike)) else folders
        self._native = _native.StoredCheckpoint([os.fsencode(it) for it in listed], name)
        self.name: str = self._native.name()
        self.ranks: int = self._native.ranks()

    def __len__(self) -> int:
        return self.ranks

    def __getitem__(self, rank: int) -> dict[str, Any]:
        """New arrays, by name. A part of no plain type, such as a struct or a record, is bytes."""
        if not 0 <= rank < self.ranks:
            raise IndexError(f"the checkpoint has {self.ranks} ranks, and no rank {rank}")
        parts = self._native.parts(rank)
        raw = [(name, numpy.empty(size, "u1")) for name, size, _, _ in parts]
        self._native.read(rank, raw, "")
        return {os.fsdecode(name): _shaped(data, *part[2:]) for (name, data), part in zip(raw, parts)}

    def read(self, rank: int, state: states.State) -> None:
        """Fills arrays with any of that rank's parts. They must fit as in a restore."""
        self._native.read(rank, *states.spelled(state, is_written=True))


def _shaped(data: Any, spelling: str, shape: str) -> Any:
    kind, _, order = spelling.partition(", order ")
    # A long trait may be stored as a checksum. Fortran has logicals and reals that NumPy lacks.
    if not kind.startswith(("<", ">", "|")) or kind[1] in "FC":
        return data
    try:
        array = data.view(kind)
    except (TypeError, ValueError):
        return data
    if shape and not shape.startswith("#"):
        array = array.reshape([int(extent) for extent in shape.split("x")])
    elif array.size == 1:
        array = array.reshape(())
    return array.T if order == "F" else array
