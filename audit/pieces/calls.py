"""Calls that are wrong, slow or overtaken."""

import re

from .jobs import launch
from .rules import expect, piece


@piece("O6 H7", timeless=True)
def held_output() -> None:
    code, said = launch("--grid 2x2", "held-output")
    expect(
        code == 0
        and said.count("outcome refused") == 7
        and said.count("total 4 other 0") == 3
        and "[1] total 4 other -1" in said,
        said,
    )
    expect(re.search(r"^\[0\].*broadcast", said, re.M), "an unread failure was not logged: " + said)


@piece("H6")
def bystander() -> None:
    code, said = launch("--grid 3x4 --bandwidth 200Mbit/s", "bystander")
    expect(code == 0 and said.count("outcome none members 6") == 6, said)


@piece("H2", timeless=True)
def differing_functions() -> None:
    expect(
        launch("--grid 2x2", "differing-functions")[1].count("outcome mismatch") == 4,
        "a sum and a product were taken for one operation",
    )


def sum_beside_a_slow_operation(kind: str) -> None:
    code, said = launch("--grid 2x2 --ranks-per-node 2", "slow-operation", kind)
    expect(code == 0 and max(map(float, re.findall(r"seconds (\S+)", said))) < 6, said)


@piece("A13")
def slow_operation() -> None:
    sum_beside_a_slow_operation("built-in")


@piece("A13", known_issue=True)
def slow_operation_beside_another() -> None:
    sum_beside_a_slow_operation("custom")


@piece("O1")
def order_at_eviction() -> None:
    _, said = launch("--grid 3x3 --ranks-per-node 2", "order-at-eviction")
    expect(
        "in order" in said,
        "a barrier gave `evicted` while the sum before it was still open"
        if "overtaken" in said
        else said,
    )
