"""A standard error that is nearly always full."""

import contextlib
import os
import time


class SlowReader:
    """It is read for a moment in every ten seconds, since a process waits for its last lines."""

    def __init__(self) -> None:
        reader, self.pipe = os.pipe()
        self._own_end = os.open(f"/proc/self/fd/{reader}", os.O_RDWR | os.O_NONBLOCK)
        self._due = 0.0

    def turn(self) -> None:
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            if now < self._due:
                os.write(self._own_end, bytes(1 << 16))
            else:
                self._due = now + 10 if now > self._due + 0.3 else self._due
                os.write(2, os.read(self._own_end, 1 << 16).replace(b"\0", b""))
