"""A rank leaves, opens descriptors of its own, and counts those that its child lacks."""
import os
import time

import gridcast


def event_files() -> int:
    names = [os.path.realpath(entry.path) for entry in os.scandir("/proc/self/fd")]
    return sum("eventfd" in name for name in names)


with gridcast.join() as world:
    world.leave()
latest = time.monotonic() + 60
while time.monotonic() < latest:
    try:
        if event_files() == 0:
            break
    except FileNotFoundError:  # The library has just closed it.
        pass
    time.sleep(0.02)
own = [os.eventfd(0) for _ in range(100)]
before = event_files()
if os.fork() == 0:
    print("the child lacks", before - event_files(), flush=True)
    os._exit(0)
os.wait()
