"""Hard links stand in for a file system's snapshot: the very files come back into the very folders."""

from pathlib import Path


def empty_in_place(disk: Path) -> None:
    """Its folder `disk` stays, as in a rollback. What it held is moved beside it."""
    for entry in [*disk.glob("disk/*"), *disk.iterdir()]:
        if entry != disk / "disk":
            entry.rename(disk.parent / f"gone-{entry.name}")
