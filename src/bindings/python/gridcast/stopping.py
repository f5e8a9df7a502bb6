"""Ends a program, with all of its threads, once its job has stopped at a checkpoint.

SystemExit ends only its own thread, and Python then waits for the others. No thread may take the saver's work for done,
or close what another still uses. So they end in this order:

1. The saver stays in save() while the others work off what they have, for at most a third of the time.
2. Whatever of the program's may be waiting for it is stopped. The main thread and any that joins it are sent
   SystemExit, and stand still. A pool's tasks that only a stopped worker could take are cancelled.
3. The workers that were stopped in save() or another call unwind, and then those do.
4. Any other gets SystemExit once all only wait for each other, or when the time is up. Some waits cannot be broken,
   so files are flushed.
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
import traceback
from itertools import chain, compress, starmap
from pathlib import Path
from types import CodeType, FrameType
from typing import Any, Callable, NoReturn, Optional

from . import _native

_SECONDS_BETWEEN_LOOKS = 0.5
_SECONDS_TO_KNOW_THE_SAVER = 3  # There is none if Ctrl-C has abandoned the save.
_SECONDS_FOR_THE_MAIN_THREAD = 22  # With no launcher. The others then have no limit.
_SHARE_FOR_BACKLOGS = 1 / 3  # Of the time. The saver needs the rest to tidy up.
_FILES = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom
_told: set[int] = set()  # The threads that have had their SystemExit.
_workers: dict[int, Optional[CodeType]] = {}  # Those that were stopped in a call, with their work.
_saver_is_known = threading.Event()
_saver_unwinds = threading.Event()
_others_may_unwind = threading.Event()


def _exit_after(step: threading.Event) -> SystemExit:
    if _saver_is_known.wait(_SECONDS_TO_KNOW_THE_SAVER):
        step.wait()
    return SystemExit(os.EX_TEMPFAIL)


class _Stopped(SystemExit):
    """One thread can send another only an exception's class. The other calls that before it runs any handler."""

    def __new__(cls, *_: object) -> Any:
        return _exit_after(_others_may_unwind)  # Not of this class, for which threading would print a traceback.


class _Wake:
    """Only an item ends a wait in a SimpleQueue. This one ends whoever looks at it, as iter(get, sentinel) does."""

    def _exit(self, *_: object) -> NoReturn:
        raise SystemExit(os.EX_TEMPFAIL)

    __eq__ = __repr__ = __getattribute__ = _exit


def exit_if_due(joins_the_saver: bool = False) -> None:
    thread = threading.get_ident()
    if _native.has_stopped() and thread not in _told:
        if not joins_the_saver and thread != threading.main_thread().ident:
            _workers[thread] = _work_of(thread)  # First, since the saver goes on once all are told.
        _told.add(thread)
        stop = _exit_after(_saver_unwinds if thread in _workers else _others_may_unwind)
        _cancel_tasks_behind()
        raise stop


def _cancel_tasks_behind() -> None:
    """A pool catches this thread's SystemExit, and goes on. It stays open, for the tasks of a `finally`."""
    pools = {thread: frame.f_locals["work_queue"] for thread, top in sys._current_frames().items()
             for frame, _ in traceback.walk_stack(top)
             if frame.f_globals.get("__name__") == "concurrent.futures.thread" and frame.f_code.co_name == "_worker"}
    tasks = pools.get(threading.get_ident())
    if tasks is not None and all(thread in _told for thread in pools if pools[thread] is tasks):
        for task in _queued_in(tasks):
            task.future.cancel()


def _queued_in(tasks: "queue.SimpleQueue[Any]") -> list[Any]:
    """They are put back, since it is the pool that tells a cancelled task's waiters. None tells it to end."""
    taken = []
    with contextlib.suppress(queue.Empty):
        while True:
            taken.append(tasks.get_nowait())
    for task in taken:
        tasks.put(task)
    return [task for task in taken if task is not None]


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
    # In this order, or the thread could have gone on to a wait in its `finally`.
    lock = _endless_wait(sys._current_frames().get(thread))
    ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(thread), ctypes.py_object(_Stopped))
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


def _wait_for(is_over: Callable[[], bool], until: float, watcher: Optional[int] = None) -> None:
    """Gives up at that time, or once all other threads only wait for each other."""
    earlier: dict[int, Any] = {}
    while not is_over():
        locks, left = _deadlock(watcher), until - time.monotonic()
        if left <= 0 or (locks and locks == earlier):
            return
        time.sleep(min(left, _SECONDS_BETWEEN_LOOKS))
        earlier = locks


def _work_of(thread: int) -> Optional[CodeType]:
    """The outermost function of the program's that it is in. A pool's thread outlives that."""
    top = sys._current_frames().get(thread)
    functions = [frame.f_code for frame, _ in (traceback.walk_stack(top) if top else ())
                 if frame.f_globals.get("__name__") not in ("threading", "concurrent.futures.thread")]
    return functions[-1] if functions else None


def _workers_have_unwound() -> bool:
    return _saver_unwinds.is_set() and all(_work_of(thread) is not work for thread, work in _workers.copy().items())


def _watch(ended: threading.Event) -> None:
    seconds = _seconds_to_tidy_up()
    left = _SECONDS_FOR_THE_MAIN_THREAD if seconds is None else seconds
    until = time.monotonic() + left
    try:
        _wait_for(lambda: _others_may_unwind.is_set() or ended.is_set() or _workers_have_unwound(), until)
    finally:
        _others_may_unwind.set()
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


def _is_asyncios(thread: int) -> bool:
    """A loop that closes has a thread of its own join its pool, and would wait for ever if that were ended."""
    work, loops = _work_of(thread), sys.modules.get("asyncio.base_events")
    return work is not None and loops is not None and work is loops.BaseEventLoop._do_shutdown.__code__


def _end_those_that_join(saver: threading.Thread) -> None:
    """They would take its work for done."""
    def join(timeout: Optional[float] = None) -> None:
        type(saver).join(saver, timeout)
        if not _is_ending(threading.get_ident()) and not _is_asyncios(threading.get_ident()):
            exit_if_due(joins_the_saver=True)

    vars(saver)["join"] = join
    _interrupt_the_rest({thread for thread, frame in sys._current_frames().items()
                         if _is_in(frame, "join", "_wait_for_tstate_lock") and frame.f_locals["self"] is saver
                         and not _is_asyncios(thread)})


def _all_are_idle(watcher: Optional[int]) -> bool:
    return all(thread == watcher or thread in _told or _is_ending(thread) or _work_of(thread) is None
               or _awaits_a_thread(frame) or _endless_wait(frame)
               for thread, frame in sys._current_frames().items())


def _outlast(saver: threading.Thread, seconds: float) -> None:
    """Not by join(): an exception in that can mark a living thread as ended. A daemon that saves gets `seconds`."""
    until = time.monotonic() + seconds
    while any(not thread.daemon or (thread is saver and time.monotonic() < until)
              for thread in threading.enumerate() if thread is not threading.main_thread() and thread.ident):
        time.sleep(0.01)


def end_other_threads() -> None:
    """The caller then raises SystemExit."""
    saver, main = threading.get_ident(), threading.main_thread().ident or 0
    _told.add(saver)
    if saver != main:
        _workers[saver] = _work_of(saver)
    ended = threading.Event()
    watcher = threading.Thread(target=_watch, args=[ended], daemon=True)
    with contextlib.suppress(RuntimeError):  # No thread is to be had.
        watcher.start()
        atexit.register(watcher.join)  # It must hold no file's lock when the interpreter ends.
        atexit.register(ended.set)
    if watcher.ident is None:
        _others_may_unwind.set()
    _saver_is_known.set()
    seconds = _seconds_to_tidy_up() or _SECONDS_FOR_THE_MAIN_THREAD
    atexit.register(_outlast, threading.current_thread(), seconds)
    if saver != main:
        _native.exit_as_stopped()  # The main thread may come to its end by itself.
        _end_those_that_join(threading.current_thread())
    try:
        _wait_for(lambda: _all_are_idle(watcher.ident), time.monotonic() + seconds * _SHARE_FOR_BACKLOGS, watcher.ident)
        _interrupt_the_rest({main})
        _cancel_tasks_behind()
    finally:
        _saver_unwinds.set()
    if saver == main and _workers:
        _others_may_unwind.wait()
