"""Ends a program, with all of its threads, once its job has stopped at a checkpoint.

SystemExit ends only its own thread, and Python then waits for the others. The thread that saves gets it from save().
Every other goes on for as long as it can. It gets SystemExit once it calls the library or joins the saver, once all
only wait for each other, or when its time is up. Some waits cannot be broken, so files are flushed.

A worker stays in save() until the main thread has had its SystemExit. So that cannot see the worker end, in whatever
way, and take its work for done.
"""
import atexit
import contextlib
import ctypes
import gc
import io
import os
import queue
import sys
import threading
import time
from itertools import chain, compress, starmap
from pathlib import Path
from types import FrameType
from typing import Any, NoReturn, Optional

from . import _native

_SECONDS_BETWEEN_LOOKS = 0.5
_SECONDS_FOR_THE_MAIN_THREAD = 22  # With no launcher. The others then have no limit.
_MAIN_THREADS_SHARE = 1 / 3  # Of the time, if a worker saves. That needs the rest to tidy up.
_FILES = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom
_told: set[int] = set()  # The threads that have had their SystemExit.


class Stopped(SystemExit):
    """One thread can send another only an exception's class, so this one knows its code."""

    def __init__(self, code: int = os.EX_TEMPFAIL) -> None:
        super().__init__(code)


class _Wake:
    """Only an item ends a wait in a SimpleQueue. This one ends whoever looks at it, as iter(get, sentinel) does."""

    def _exit(self, *_: object) -> NoReturn:
        raise SystemExit(os.EX_TEMPFAIL)

    __eq__ = __repr__ = __getattribute__ = _exit


def exit_if_due() -> None:
    if _native.has_stopped() and threading.get_ident() not in _told:
        _told.add(threading.get_ident())
        raise SystemExit(os.EX_TEMPFAIL)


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
    _told.add(thread)
    # threading would print a traceback for a subclass, and only the main thread's code counts.
    kind = Stopped if thread == threading.main_thread().ident else SystemExit
    # In this order, or the thread could have gone on to a wait in its `finally`.
    lock = _endless_wait(sys._current_frames().get(thread))
    ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(thread), ctypes.py_object(kind))
    if lock is not None:
        with contextlib.suppress(RuntimeError):  # It has just been woken.
            lock.release()


def _deadlock(watcher: Optional[int] = None) -> dict[int, Any]:
    """If all other threads wait for each other: the lock of each that is not just waiting for another's end."""
    locks = {thread: _endless_wait(frame) for thread, frame in sys._current_frames().items()
             if thread not in (threading.get_ident(), watcher) and not _awaits_a_thread(frame)}
    return {} if None in locks.values() else locks


def _awaits_a_thread(frame: FrameType) -> bool:
    return _is_in(frame, "join", "_wait_for_tstate_lock", "_shutdown") and frame.f_locals.get("timeout") in (None, -1)


def _is_ending(thread: int) -> bool:
    """The main thread then waits for the others, and an exception would cut them all short."""
    return thread == threading.main_thread().ident and vars(threading)["_SHUTTING_DOWN"]


def _instances(*classes: type) -> list[Any]:
    """The list of all objects has other threads' half-built tuples, which cannot grow while it lasts.

    So it is made, sifted and emptied within one call that runs no Python, and in which no other thread can run.
    """
    kinds = list(classes)
    for kind in kinds:
        kinds += kind.__subclasses__()
    everything: list[Any] = []
    return list(chain(filter(None, map(everything.extend, starmap(gc.get_objects, [()]))),
                      compress(everything, map(kinds.__contains__, map(type, everything))),
                      iter(everything.clear, None)))


def _seconds_to_tidy_up() -> Optional[float]:
    """As the library's `time_to_tidy_up`. None if there is no launcher to kill the rank."""
    try:
        grace = int(Path(os.environ["GRIDCAST_MAILBOX"], "grace-period").read_text().removesuffix("ns")) / 1e9
    except (KeyError, OSError, ValueError):
        return None
    return max(grace * 3 / 4, grace - 3)


def _interrupt_the_rest(threads: set[int]) -> None:
    for thread in threads - _told:
        if not _is_ending(thread):
            _interrupt(thread)


def _watch(ended: threading.Event) -> None:
    seconds = _seconds_to_tidy_up()
    left = _SECONDS_FOR_THE_MAIN_THREAD if seconds is None else seconds
    until = time.monotonic() + left
    earlier: dict[int, Any] = {}
    while not ended.wait(left if 0 < left < _SECONDS_BETWEEN_LOOKS else _SECONDS_BETWEEN_LOOKS):
        locks = _deadlock()
        if locks == earlier:
            for thread in locks:
                _interrupt(thread)
        earlier = locks
        threads = set(sys._current_frames()) - {threading.get_ident()}
        left = until - time.monotonic()
        if left <= 0 and seconds is None:
            _interrupt_the_rest(threads & {threading.main_thread().ident})
        elif left <= 0:
            _interrupt_the_rest(threads)
            for waited_on in filter(queue.SimpleQueue.empty, _instances(queue.SimpleQueue)):
                waited_on.put(_Wake())
        for file in [] if locks else _instances(*_FILES):
            with contextlib.suppress(OSError, ValueError):  # It is closed, or its owner will hear of it.
                file.flush()


def _end_those_that_join(saver: threading.Thread) -> None:
    """They would take its work for done."""
    def join(timeout: Optional[float] = None) -> None:
        type(saver).join(saver, timeout)
        if not _is_ending(threading.get_ident()):
            exit_if_due()

    vars(saver)["join"] = join
    _interrupt_the_rest({thread for thread, frame in sys._current_frames().items()
                         if _is_in(frame, "join", "_wait_for_tstate_lock") and frame.f_locals["self"] is saver})


def _end_the_main_thread(watcher: Optional[int], seconds: float) -> None:
    main = threading.main_thread().ident or 0
    until = time.monotonic() + seconds
    earlier: dict[int, Any] = {}
    while main not in _told and not _is_ending(main):
        frame, locks, left = sys._current_frames().get(main), _deadlock(watcher), until - time.monotonic()
        if left <= 0 or frame is None or _awaits_a_thread(frame) or (locks and locks == earlier):
            _interrupt_the_rest({main})
        else:
            time.sleep(min(left, _SECONDS_BETWEEN_LOOKS))
        earlier = locks


def end_other_threads() -> None:
    """The caller then raises SystemExit."""
    _told.add(threading.get_ident())
    ended = threading.Event()
    watcher = threading.Thread(target=_watch, args=[ended], daemon=True)
    with contextlib.suppress(RuntimeError):  # No thread is to be had.
        watcher.start()
        atexit.register(watcher.join)  # It must hold no file's lock when the interpreter ends.
        atexit.register(ended.set)
    if threading.current_thread() is not threading.main_thread():
        _native.exit_as_stopped()  # The main thread may come to its end by itself.
        seconds = _seconds_to_tidy_up() or _SECONDS_FOR_THE_MAIN_THREAD
        atexit.register(threading.Thread.join, threading.current_thread(), seconds)  # It may be a daemon.
        _end_those_that_join(threading.current_thread())
        _end_the_main_thread(watcher.ident, seconds * _MAIN_THREADS_SHARE)
