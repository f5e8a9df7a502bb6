"""Changes to files that outlast a power cut. Each gives a name a new file, and writes into no old one."""
from __future__ import annotations

import hashlib
import os
import shutil
from pathlib import Path
from typing import Iterable

ENCODING = "latin-1"  # Fortran reads bytes, and this keeps each as it is.


def read(path: Path) -> str:
    return path.read_bytes().decode(ENCODING)


def digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def exists(path: Path) -> bool:
    """Unlike Path.exists(), it takes no other failure for a missing file."""
    try:
        path.stat()
    except FileNotFoundError:
        return False
    return True


def sync(paths: Iterable[Path]) -> None:
    """With their folders."""
    files = list(paths)
    for path in [*files, *{it.parent for it in files}]:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def make_folder(folder: Path) -> None:
    if not exists(folder):
        make_folder(folder.parent)
        folder.mkdir()
        sync([folder])


def draft_of(path: Path) -> Path:
    make_folder(path.parent)
    draft = path.with_name(f".{path.name}.gridcast-draft")
    draft.unlink(missing_ok=True)
    return draft


def publish(draft: Path, path: Path) -> None:
    sync([draft])
    draft.replace(path)
    sync([path.parent])


def write(path: Path, content: bytes) -> None:
    draft = draft_of(path)
    draft.write_bytes(content)
    if exists(path):
        shutil.copymode(path, draft)
    publish(draft, path)


def copy(source: Path, path: Path) -> None:
    publish(Path(shutil.copyfile(source, draft_of(path))), path)


def move(paths: Iterable[Path], folder: Path) -> None:
    """In their order. Once it returns, no power cut brings them back."""
    moved = list(paths)
    for path in moved:
        make_folder(folder)
        (folder / path.name).unlink(missing_ok=True)  # A rename onto another link of the same file would do nothing.
        shutil.move(str(path), folder / path.name)
    sync({folder, *(it.parent for it in moved)} if moved else ())
