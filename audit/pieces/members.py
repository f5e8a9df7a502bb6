"""Nodes that are missing, differ, die, stop or do not belong."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from .jobs import PROGRAM, ByHand, Launched, find
from .rules import expect, piece, until


@piece("M16")
def missing_node() -> None:
    job = ByHand(2, 3, absent=[4], start_timeout="4s")
    until(
        lambda: all(process.poll() is not None for process in job.processes.values()),
        "start-up errors",
    )
    for rank in job.ranks:
        expect(
            "thrown" in job.said(rank) and "node 4" in job.said(rank),
            f"rank {rank} does not name node 4: {job.said(rank)}",
        )


@piece("J8 M7")
def other_settings() -> None:
    job = ByHand(3, 3)
    job.sums_over(job.ranks)
    job.signal([4], signal.SIGKILL)
    job.bring_back(4, latency="70us")
    until(lambda: "thrown" in job.said(4), "a refusal")
    expect("latency" in job.said(4), job.said(4))
    job.sums_over([0, 1, 2, 3, 5, 6, 7, 8])
    job.finish([0, 1, 2, 3, 5, 6, 7, 8])


@piece("M14")
def ranks_die_together() -> None:
    job = ByHand(3, 3, per_node=3)
    job.sums_over(job.ranks)
    job.signal([4, 12], signal.SIGKILL)
    until(
        lambda: all(job.processes[rank].poll() == -9 for rank in (3, 5, 13, 14)),
        "their nodes' other ranks to be killed",
    )


@piece("E1")
def paused_while_leaving() -> None:
    job = ByHand(3, 3)
    job.sums_over(job.ranks)
    job.signal([4], signal.SIGSTOP)
    job.finish([0, 1, 2, 3, 5, 6, 7, 8])
    job.signal([4], signal.SIGCONT)
    until(
        lambda: job.processes[4].poll() is not None or "evicted" in job.said(4),
        "the paused rank to hear anything",
        25,
    )


@piece("E7 M21")
def no_new_threads() -> None:
    ByHand(3, 3, program=["without-new-threads"], emulate="false").restart_the_middle()


@piece("M7 M14 M17")
def raw_child() -> None:
    job = ByHand(2, 3, per_node=2, program=["raw-child"], evict_silent="false")
    job.sums_over(job.ranks)
    job.signal([0], signal.SIGKILL)
    job.sums_over(range(2, 12), 20)
    job.signal([11], signal.SIGKILL)
    job.sums_over(range(2, 10), 20)


@piece("M15 O7")
def stopped_leader() -> None:
    job = ByHand(2, 3, per_node=2, program=["stopped-leader"])
    job.sums_over(job.ranks)
    job.signal([0], signal.SIGSTOP)
    time.sleep(0.2)
    Path("stopped").touch()
    until(
        lambda: "seconds" in job.said(1) and "left 0 left 1" in job.said(2),
        "the others to go on",
        20,
    )
    expect(
        "WRONG" not in job.said(1) and float(find(r"seconds (\S+)", job.said(1))[1]) < 2,
        job.said(1),
    )


@piece("M19 M5 J10")
def healed_link() -> None:
    Path("faults.toml").write_text(
        '[[fault]]\nkind = "cut"\nafter = "2s"\nlinks = [[0, 1]]\n'
        '[[fault]]\nkind = "heal"\nafter = "6s"\nlinks = [[0, 1]]\n'
    )
    job = Launched("--grid 3x3 --faults faults.toml", PROGRAM, "count-cuts")
    until(lambda: "[0] cuts 0" in job.said(), "the link to be taken back")
    Path("stop").touch()
    waited = (
        float(find(r"\[0\] cuts 0 at (\S+)", job.said())[1])
        - job.events("heal")[-1]["time_ns"] / 1e9
    )
    expect(
        job.code() == 0 and 0 < waited < 6 and job.events("cut")[-1]["links"] == [[0, 1]],
        f"taken back after {waited:.1f} s: {job.said()}",
    )


@piece("S1 S6 S4 S5")
def strangers() -> None:
    job = ByHand(2, 3)
    job.sums_over(job.ranks)
    idle = [socket.create_connection((f"127.0.1.{1 + count % 6}", 7100)) for count in range(600)]
    for connection in idle[:300]:
        with contextlib.suppress(OSError):
            connection.send(os.urandom(5000))
    listening = subprocess.run(["ss", "-Hltn"], capture_output=True, text=True).stdout
    expect(all(line.split()[3].startswith("127.") for line in listening.splitlines()), listening)
    shown = [
        Path(f"/proc/{job.processes[0].pid}/{name}").read_bytes() for name in ("cmdline", "environ")
    ] + [Path("rank0").read_bytes()]
    key = Path("key").read_bytes()
    expect(not any(key in text or key.hex().encode() in text for text in shown), "the key shows")
    job.signal([4], signal.SIGKILL)
    Path("other-key").touch(0o600)
    Path("other-key").write_bytes(os.urandom(32))
    job.bring_back(4, key_file="other-key")
    time.sleep(5)
    expect("joined" not in job.said(4), "a node with another key was admitted")
    job.sums_over([0, 1, 2, 3, 5])
    job.finish([0, 1, 2, 3, 5])
