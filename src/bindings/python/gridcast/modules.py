"""The program's own modules, as they were when it imported them. A job's ranks must agree on those."""
import contextlib
import inspect
import os
import sys
from importlib.machinery import PathFinder
from pathlib import Path
from typing import Iterator, Optional, Sequence

_OTHERS = tuple(os.path.dirname(file) + os.sep for file in (os.__file__, __file__))


def _is_own(file: str) -> bool:
    """Neither Python's nor an installed package's."""
    return (file.endswith(".py") and not file.startswith(_OTHERS)
            and "/site-packages/" not in file and "/dist-packages/" not in file)


def _imported() -> Iterator[tuple[str, str]]:
    for name, module in sys.modules.copy().items():
        file = inspect.getattr_static(module, "__file__", None)  # getattr() would load a lazy module.
        if isinstance(file, str) and _is_own(file):
            yield name, file


def _read(file: str) -> Optional[bytes]:
    try:
        return Path(file).read_bytes()
    except OSError:  # It may be in a zip file.
        return None


class _Onlooker:
    """A finder that finds nothing, but reads each file that is about to be imported."""

    @staticmethod
    def find_spec(name: str, path: Optional[Sequence[str]], target: object = None) -> None:
        spec = PathFinder.find_spec(name, path)
        if spec is not None and spec.origin is not None and _is_own(spec.origin):
            _sources[spec.origin] = _read(spec.origin)


_sources = {file: _read(file) for _, file in _imported()}
sys.meta_path.insert(0, _Onlooker)


@contextlib.contextmanager
def as_imported() -> Iterator[bytes]:
    """Gives the setting `modules`. A file that has changed since its import is replaced by a copy in memory."""
    with contextlib.ExitStack() as copies:
        lines = []
        for name, file in _imported():
            source = _sources.get(file)
            if source is not None and source != _read(file):
                copy = copies.enter_context(open(os.memfd_create("module"), "wb", buffering=0))
                copy.write(source)
                file = f"/proc/self/fd/{copy.fileno()}"
            lines.append(os.fsencode(f"{name}={file}"))
        yield b"\n".join(lines)
