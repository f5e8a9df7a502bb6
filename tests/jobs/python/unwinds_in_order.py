"""unwinds_in_order.py HOW: the owner of a diary waits for workers that are stopped. Each signs it in a `finally`."""
import concurrent.futures
import signal
import sys
import threading
import time
from typing import Callable, TextIO

import numpy

import gridcast

how = sys.argv[1]
world = gridcast.join()
aside = world.duplicate("aside")
owner_has_signed = threading.Event()
owners_lock = threading.Lock()


def started(work: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=how.endswith("daemon"))
    thread.start()
    return thread


def sign(diary: TextIO, name: str) -> None:
    owner_has_signed.wait(0.5)  # Its work on the text, which an early end of the owner overtakes.
    print(f"{name}\n", end="", file=diary, flush=True)


def await_the_stop() -> None:
    while not world.stopped:
        time.sleep(0.02)


def writer(diary: TextIO) -> None:
    await_the_stop()
    sign(diary, "writer")


def model(diary: TextIO) -> None:
    backlog = started(writer, diary) if how.startswith("backlog") else None
    try:
        signal.raise_signal(signal.SIGUSR1)
        world.save({"step": numpy.array(0)})
    finally:
        if backlog:
            backlog.join()
        if how == "locks":
            owners_lock.acquire()
        if how == "waits":
            owner_has_signed.wait()
        sign(diary, "worker")


def caller(diary: TextIO, has_ended: threading.Event) -> None:
    try:
        while True:
            aside.barrier()
    finally:
        has_ended.set()
        if "slow" in how:
            sign(diary, "worker")


def other() -> None:
    threading.main_thread().join()
    time.sleep(1)  # An exit that does not wait overtakes this.
    with open(f"diary-{world.rank}", "a") as diary:
        print("other", file=diary)


def owner() -> None:
    with open(f"diary-{world.rank}", "a") as diary, concurrent.futures.ThreadPoolExecutor() as pool:
        workers = []
        owners_lock.acquire()
        try:
            has_ended = threading.Event()
            if "caller" in how:
                workers.append(started(caller, diary, has_ended))
            if "main" in how:
                model(diary)
            if how == "pool":
                pool.submit(model, diary).result()
            workers.append(started(model, diary))
            if how == "other":
                started(other)
            while how == "call":
                aside.barrier()
            if how == "caller":
                has_ended.wait()
            elif how in ("waits", "locks"):
                await_the_stop()
            else:
                while workers[-1].is_alive():
                    workers[-1].join(0.1)
            if not world.stopped:
                print("finished", file=diary)
        finally:
            for worker in [] if how in ("waits", "locks") else workers:
                worker.join()
            print("owner", file=diary, flush=True)
            owner_has_signed.set()
            owners_lock.release()
            for worker in workers:
                worker.join()


try:
    world.restore({"step": numpy.array(0)})
except gridcast.NoCheckpoint:
    world.start_over({"step": numpy.array(0)})
if how == "third":
    started(owner)
    owner_has_signed.wait()
else:
    owner()
