"""A spare gets its standard input in join(), but Python has noted at its start whether that can seek."""
import contextlib
import io
import sys


def look_again() -> None:
    """It changes sys.stdin in place, since the program may hold that already."""
    text = sys.__stdin__
    with contextlib.suppress(OSError, ValueError):  # The program has closed it.
        raw = io.FileIO(0, closefd=False)
        if text is not None and isinstance(text.buffer, io.BufferedReader) and text.seekable() and not raw.seekable():
            raw.name = text.name
            io.BufferedReader.__init__(text.buffer, raw)
            # The text layer keeps its settings. Only its tell() would fail in another way than a pipe's.
            vars(text)["tell"] = lambda: text.buffer.seek(0, io.SEEK_CUR)
