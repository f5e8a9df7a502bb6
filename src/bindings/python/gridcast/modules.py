"""The program's own modules, as they were when it imported them. A job's ranks must agree on those."""
import contextlib
import inspect
import os
import sys
import tempfile
import time
import traceback
from importlib.machinery import PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType
from typing import Iterator, Optional

from . import _native, held_modules

_OTHERS = tuple(os.path.dirname(file) + os.sep for file in (os.__file__, __file__))
_HOOKS = ("/_gridcast_start.py", "/sitecustomize/__init__.py")


def _is_own(file: str) -> bool:
    """Neither Python's nor an installed package's."""
    return (file.endswith(".py") and not file.startswith(_OTHERS) and not file.endswith(_HOOKS)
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


def _time_before_import(name: str) -> float:
    """By the wall clock. The interpreter's start if that was noted, or else the process's, rounded up to a tick."""
    if (note := sys.modules.get("_gridcast_start")) and name not in note.EARLIER:
        return note.BEGAN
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


def _read_afterwards(name: str, file: str) -> Optional[bytes]:
    """Python keeps no module's source, and its code only while that runs. So any other whose file has changed
    since the process began is like no other."""
    source = _read(file)
    with contextlib.suppress(OSError):
        if _time_before_import(name) < os.stat(file).st_ctime <= time.time() and not _is_running(file, source or b""):
            _unknown.append(file)
            return os.urandom(16)
    return source


def _note(name: str, file: str, source: Optional[bytes]) -> None:
    _sources[file] = source
    if source is not None:
        held_modules.note(name, source)
        _native.note_module(os.fsencode(os.path.abspath(file)), os.fsencode(name), source)


def _would_import(name: str, file: str) -> bool:
    package = name.rpartition(".")[0]
    folders = inspect.getattr_static(sys.modules.get(package), "__path__", []) if package else None
    spec = PathFinder.find_spec(name, folders)
    return spec is not None and spec.origin is not None and os.path.abspath(spec.origin) == os.path.abspath(file)


def _get_code(loader: SourceFileLoader, fullname: str) -> Optional[CodeType]:
    """A module goes by its name, since folders may differ between machines. One whose name the program has made up
    goes by its path."""
    file = os.fspath(loader.path)
    if _is_own(file):
        _note(fullname if fullname and _would_import(fullname, file) else os.path.abspath(file), file, _read(file))
    return _pythons_get_code(loader, fullname)


_pythons_get_code = SourceFileLoader.get_code
_sources: dict[str, Optional[bytes]] = {}
_unknown: list[str] = []
for _name, _file in _imported():
    _note(_name, _file, _read_afterwards(_name, _file))
SourceFileLoader.get_code = _get_code  # type: ignore


@contextlib.contextmanager
def as_imported() -> Iterator[bytes]:
    """Gives the setting `modules`. A file that has changed since its import is replaced by a nameless copy."""
    with contextlib.ExitStack() as copies:
        lines = []
        for name, file in _imported():
            source = _sources.get(file)
            if source is not None and source != _read(file):
                copy = copies.enter_context(tempfile.TemporaryFile(buffering=0))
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
