"""How jobs begin and end under `gridcast run`."""

import os
import re
import signal
import subprocess
from pathlib import Path

from .jobs import GRIDCAST, OCEAN, PROGRAM, Launched, is_running, launch
from .rules import PATIENCE, expect, piece, until


@piece("E1 E2 E4 J1 J2 D4")
def endings() -> None:
    for how, want, error in [
        ("exit", 3, "membership_changed"),
        ("crash", 139, "membership_changed"),
        ("_exit", None, "membership_changed"),
        ("exec", None, "membership_changed"),
        ("throw", None, "membership_changed"),
        ("leave", 0, "mismatch"),
    ]:
        code, said = launch("--grid 3x3", "end", how)
        expect(
            want in (code, None) and said.count(f"outcome {error}") == 8 == said.count("left 4"),
            f"{how}: exit code {code}: {said}",
        )
        expect(how != "crash" or "last words" in said, "a crashed rank's output is lost")
    expect(launch("--grid 3x3", "end", "abort")[0] == 7, "abort(7) did not end the job with 7")
    expect(launch("--grid 3x0", "loop")[0] == 2, "bad input does not give 2")


@piece("J1 J3 J4 J5")
def launcher() -> None:
    job = Launched("--grid 3x3", PROGRAM, "loop").sums(9)
    subprocess.run([GRIDCAST, "stop", "state"], capture_output=True, timeout=PATIENCE)
    expect(job.code() == 143, "`gridcast stop` did not end the job with 143")
    job = Launched("--grid 3x3 --fail-fast", PROGRAM, "loop").sums(9)
    os.kill(job.pid(4), signal.SIGKILL)
    expect(job.code() == 137, "--fail-fast did not end the job with 137")
    job = Launched("--grid 2x3", PROGRAM, "loop").sums(6)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for rank in (3, 4, 5):
            os.kill(job.pid(rank), number)
    expect(job.code() == 137, "a job with no majority did not end with 137")
    job = Launched("--grid 3x3", PROGRAM, "loop").sums(9)
    job.process.kill()
    until(
        lambda: not is_running(PROGRAM) and not list(Path().glob("gridcast-*")),
        "a killed launcher's ranks and folder to go",
    )


@piece("J9", timeless=True)
def precedence() -> None:
    Path("settings.toml").write_text('grid = "2x2"\n')

    def rows(*flag: str, **more: str) -> str:
        return subprocess.run(
            [PROGRAM, "preview", *flag],
            capture_output=True,
            text=True,
            env={"GRIDCAST_SETTINGS": "settings.toml", **more},
        ).stdout

    seen = [rows(), rows(GRIDCAST_GRID="3x3"), rows("4x4", GRIDCAST_GRID="3x3"), rows("4x")[:6]]
    expect(seen == ["rows 2\n", "rows 3\n", "rows 4\n", "thrown"], seen)


@piece("D2 J10")
def ocean() -> None:
    bits = []
    for folder, faults in [
        ("calm", ""),
        ("struck", "--random-faults 5 --fault-kinds restart --fault-gap 400ms --fault-count 8"),
    ]:
        job = Launched(f"--grid 3x4 {faults}", OCEAN, folder, "600", "32")
        expect(job.code(4 * PATIENCE) == 0, job.said()[-500:])
        bits.append(re.findall(r"step 600: .* bits (\w+)", job.said())[-1])
    expect(
        bits[0] == bits[1] and job.said().count("starting from") > 1,
        f"{bits}, after {job.said().count('starting from')} starts",
    )


@piece("E1", timeless=True)
def second_join() -> None:
    code, said = launch("--grid 2x2 --ranks-per-node 2", "join-again")
    expect(code == 0 and said.count("outcome none members 8") == 24, said)
