"""The program's own modules, as they were when it imported them. A job's ranks must agree on those."""
import contextlib
import inspect
import os
import sys
import time
import traceback
from importlib.machinery import PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType
from typing import Iterator, Optional, Sequence

from . import _native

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


def _start_of_process() -> float:
    """By the wall clock, and rounded up to a tick."""
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19]) + 1
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
    return time.time() - age


def _is_running(file: str, source: bytes) -> bool:
    """Whether this source gives the very code that is importing gridcast, as a script does."""
    with contextlib.suppress(SyntaxError, ValueError):
        for frame, _ in traceback.walk_stack(inspect.currentframe()):
            if frame.f_code.co_name == "<module>" and frame.f_code.co_filename == file:
                return frame.f_code == compile(source, file, "exec", dont_inherit=True)
    return False


def _read_afterwards(file: str) -> Optional[bytes]:
    """Python keeps no module's source, and its code only while that runs. So any other whose file has changed
    since the process began is like no other."""
    source = _read(file)
    with contextlib.suppress(OSError):
        if _start_of_process() < os.stat(file).st_ctime <= time.time() and not _is_running(file, source or b""):
            _unknown.append(file)
            return os.urandom(16)
    return source


def _note(name: str, file: str, source: Optional[bytes]) -> None:
    _sources[file] = source
    if source is not None:
        _native.note_module(os.fsencode(name), source)


class _Onlooker:
    """A finder that finds nothing, but reads each file that is about to be imported."""

    @staticmethod
    def find_spec(name: str, path: Optional[Sequence[str]], target: object = None) -> None:
        spec = PathFinder.find_spec(name, path)
        if spec is not None and spec.origin is not None and _is_own(spec.origin):
            _found.add((name, spec.origin))
            # The program may only be asking about a module that it has. A reload has a target.
            if name not in sys.modules or target is not None:
                _note(name, spec.origin, _read(spec.origin))


def _get_code(loader: SourceFileLoader, fullname: str) -> Optional[CodeType]:
    """No finder sees a load by path. The program makes up such a module's name, so it goes by its path."""
    file = os.fspath(loader.path)
    if _is_own(file) and (source := _read(file)) is not None:
        if (fullname, file) in _found:
            _note(fullname, file, source)
        else:
            _native.note_module(os.fsencode(os.path.abspath(file)), source)
    return _pythons_get_code(loader, fullname)


_pythons_get_code = SourceFileLoader.get_code
_sources: dict[str, Optional[bytes]] = {}
_unknown: list[str] = []
_found = set(_imported())  # Names, and the files that `import` has found for them.
for _name, _file in _imported():
    _note(_name, _file, _read_afterwards(_file))
sys.meta_path.insert(0, _Onlooker)
SourceFileLoader.get_code = _get_code  # type: ignore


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
        try:
            yield b"\n".join(lines)
        except _native.JoinError as error:
            if _unknown and "different builds" in str(error):
                raise _native.JoinError(
                    f"{error}. {_unknown[0]} has changed since this process began, so nobody knows which version "
                    "it has imported. If the program writes that file, import gridcast first") from None
            raise
