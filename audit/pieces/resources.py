"""What calls may cost in links, memory, descriptors and threads."""

import re

from .jobs import find, launch
from .rules import expect, piece


@piece("L4 L1 L7")
def emulated_links() -> None:
    for algorithm in ("naive", "scatter-collect"):
        _, said = launch(
            f"--grid 4x4 --bandwidth 16Mbit/s --algorithm broadcast={algorithm}", "timed-broadcast"
        )
        expect(
            float(find(r"seconds (\S+)", said)[1]) >= 1,
            "2 MB crossed a port of 2 MB/s in under a second",
        )
        expect((said.count("conflicts 0") < 16) == (algorithm == "naive"), f"{algorithm}: {said}")
    expect(
        launch("--ranks-per-node 4", "order-in-a-node")[1].count("total 0.0") == 4,
        "a node's ranks are not summed in order",
    )


@piece("L9")
def growth() -> None:
    grown = []
    for what in ("sum", "split", "subgroup", "mismatch"):
        _, said = launch("--grid 2x2", "repeat", what)
        before, after = (
            [
                int(n)
                for n in find(rf"\[0\] {when} heap (\d+) files (\d+) threads (\d+)", said).groups()
            ]
            for when in ("before", "after")
        )
        if after[0] - before[0] > 1 << 20 or after[1] > before[1] or after[2] > before[2]:
            grown.append(
                f"3,500 more of '{what}' took heap, files and threads from {before} to {after}"
            )
    expect(not grown, "; ".join(grown))


def growth_of_peak(said: str) -> int:
    before, after = map(int, re.findall(r"\[0\] peak (\d+)", said))
    return (after - before) >> 10


@piece("L6 L5")
def copies() -> None:
    for program in (["blocking-memory", "alone"], ["small-requests"]):
        grown = growth_of_peak(launch("--grid 2x2 --emulate=false", *program)[1])
        expect(grown < 48, f"{program} took {grown} MiB more")


@piece("L6", known_issue=True)
def copies_beside_a_thread() -> None:
    grown = growth_of_peak(launch("--grid 2x2 --emulate=false", "blocking-memory", "thread")[1])
    expect(grown < 48, f"a blocking sum of 61 MiB took {grown} MiB more")


@piece("O9 L6")
def copies_declined() -> None:
    grown = growth_of_peak(launch("--grid 2x2 --emulate=false", "blocking-memory", "declined")[1])
    expect(grown < 48, f"a blocking sum of 61 MiB took {grown} MiB more")
