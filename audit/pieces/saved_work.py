"""A program gets the warning and the time to save its work, and nothing saved is overwritten."""

import signal
from pathlib import Path

from .jobs import OCEAN, PROGRAM, Launched
from .rules import expect, piece, until


@piece("J17")
def time_to_save() -> None:
    script = f"""trap '' USR1 USR2 TERM; {PROGRAM} loop &
        trap 'echo first' USR1; trap 'echo second' USR2; trap 'sleep 12; echo saved' TERM
        while :; do wait; sleep 1; done"""
    job = Launched("--grid 2x2", "sh", "-c", script).sums(4)
    for number, word in (
        (signal.SIGUSR1, "first"),
        (signal.SIGUSR2, "second"),
        (signal.SIGTERM, "saved"),
    ):
        job.process.send_signal(number)
        until(lambda: job.said().count(f"] {word}") == 4, f"every rank to say `{word}`")
    expect(job.code() == 143, job.said())


@piece("D5")
def ocean_keeps_its_checkpoints() -> None:
    def saved() -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in Path("sea").rglob("*") if file.is_file()}

    expect(Launched("--grid 2x2", OCEAN, "sea", "200", "32").code() == 0, "the first run failed")
    for file in Path("sea").rglob("rank-3*"):
        file.unlink()
    before = saved()
    job = Launched("--grid 2x2", OCEAN, "sea", "400", "32")
    expect(job.code() == 2 and saved() == before and "rank-3" in job.said(), job.said())
