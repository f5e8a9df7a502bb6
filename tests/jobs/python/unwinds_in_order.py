"""unwinds_in_order.py HOW: the owner of a diary waits for a worker that is stopped. Each signs it in a `finally`."""
import concurrent.futures
import signal
import sys
import threading
import time
from typing import TextIO

import numpy

import gridcast

how = sys.argv[1]
world = gridcast.join()
aside = world.duplicate("aside")
owner_has_signed = threading.Event()
owners_lock = threading.Lock()


def writer(diary: TextIO) -> None:
    while not gridcast._native.has_stopped():
        time.sleep(0.1)
    owner_has_signed.wait(4)  # Its work on the text, which an early end of the owner overtakes.
    print("writer", file=diary, flush=True)


def model(diary: TextIO) -> None:
    state = {"step": numpy.array(0)}
    if how.startswith("backlog"):
        threading.Thread(target=writer, args=[diary], daemon=how.endswith("daemon")).start()
    try:
        signal.raise_signal(signal.SIGUSR1)
        world.save(state)
    finally:
        if how == "locks":
            owners_lock.acquire()
        owner_has_signed.wait(None if how == "waits" else 2)
        print("worker\n", end="", file=diary, flush=True)


def caller(diary: TextIO, has_ended: threading.Event) -> None:
    try:
        while True:
            aside.barrier()
    finally:
        has_ended.set()
        if "slow" in how:
            owner_has_signed.wait(4)
            print("worker\n", end="", file=diary, flush=True)


def other() -> None:
    threading.main_thread().join()
    time.sleep(1)  # An exit that does not wait overtakes this.
    with open(f"diary-{world.rank}", "a") as diary:
        print("other", file=diary)


def owner() -> None:
    with open(f"diary-{world.rank}", "a") as diary, concurrent.futures.ThreadPoolExecutor() as pool:
        awaited = threading.Thread(target=model, args=[diary])
        owners_lock.acquire()
        try:
            has_ended = threading.Event()
            if "caller" in how:
                threading.Thread(target=caller, args=[diary, has_ended]).start()
            if "main" in how:
                model(diary)
            if how == "pool":
                pool.submit(model, diary).result()
            awaited.start()
            if how == "caller":
                has_ended.wait()
                print("finished", file=diary)
            while how == "call":
                aside.barrier()
            if how == "other":
                awaited = threading.Thread(target=other)
                awaited.start()
            while awaited.is_alive():
                awaited.join(0.1)
            print("finished", file=diary)
        finally:
            print("owner", file=diary, flush=True)
            owner_has_signed.set()
            owners_lock.release()
            while how in ("waits", "locks") and awaited in threading.enumerate():
                time.sleep(0.1)


try:
    world.restore({"step": numpy.array(0)})
except gridcast.NoCheckpoint:
    world.start_over({"step": numpy.array(0)})
if how == "third":
    threading.Thread(target=owner).start()
    owner_has_signed.wait()
else:
    owner()
