"""Ends a program, with all of its threads, once its job has stopped at a checkpoint.

SystemExit ends only its own thread, and Python then waits for the others. So:

1. The thread that saves gets it, and the main one.
2. The others go on with their work. Once all only wait for each other, they get it too.
3. A thread in any other wait cannot be woken, and is killed after the grace period. So open files are flushed.
"""
import atexit
import contextlib
import ctypes
import gc
import io
import os
import sys
import threading
from types import FrameType
from typing import Any, Optional

_SECONDS_BETWEEN_LOOKS = 0.5
_FILES = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom


class Stopped(SystemExit):
    """One thread can send another only an exception's class, so this one knows its code."""

    def __init__(self, code: int = os.EX_TEMPFAIL) -> None:
        super().__init__(code)


def _is_in(frame: FrameType, *functions: str) -> bool:
    return frame.f_globals is vars(threading) and frame.f_code.co_name in functions


def _endless_wait(frame: Optional[FrameType]) -> Any:
    """The lock on which a Condition.wait() without a timeout sleeps, as in a Queue, an Event or a Future."""
    if frame is None or not _is_in(frame, "wait"):
        return None
    names = frame.f_locals
    lock = names.get("waiter")
    return lock if names.get("timeout") is None and lock in getattr(names["self"], "_waiters", ()) else None


def _interrupt(thread: int) -> None:
    # threading would print a traceback for a subclass, and only the main thread's code counts.
    kind = Stopped if thread == threading.main_thread().ident else SystemExit
    # In this order, or the thread could have gone on to a wait in its `finally`.
    lock = _endless_wait(sys._current_frames().get(thread))
    ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(thread), ctypes.py_object(kind))
    if lock is not None:
        with contextlib.suppress(RuntimeError):  # It has just been woken.
            lock.release()


def _deadlock() -> dict[int, Any]:
    """If all other threads wait for each other: the lock of each that is not just waiting for another's end."""
    locks = {thread: _endless_wait(frame) for thread, frame in sys._current_frames().items()
             if thread != threading.get_ident() and not _awaits_a_thread(frame)}
    return {} if None in locks.values() else locks


def _awaits_a_thread(frame: FrameType) -> bool:
    return _is_in(frame, "join", "_wait_for_tstate_lock", "_shutdown") and frame.f_locals.get("timeout") in (None, -1)


def _flush_open_files() -> None:
    # isinstance() would run the code of proxies.
    for file in [it for it in gc.get_objects() if issubclass(type(it), _FILES)]:
        with contextlib.suppress(OSError, ValueError):  # It is closed, or its owner will hear of it.
            file.flush()


def _watch(ended: threading.Event) -> None:
    earlier: dict[int, Any] = {}
    while not ended.wait(_SECONDS_BETWEEN_LOOKS):
        locks = _deadlock()
        if locks == earlier:
            for thread in locks:
                _interrupt(thread)
        earlier = locks
        if not locks:
            _flush_open_files()


def end_other_threads() -> None:
    """The caller then raises SystemExit."""
    ended = threading.Event()
    watcher = threading.Thread(target=_watch, args=[ended], daemon=True)
    with contextlib.suppress(RuntimeError):  # No thread is to be had.
        watcher.start()
        atexit.register(watcher.join)  # It must hold no file's lock when the interpreter ends.
        atexit.register(ended.set)
    main = threading.main_thread()
    if main.ident is not None and main.ident != threading.get_ident() and main.is_alive():
        _interrupt(main.ident)
