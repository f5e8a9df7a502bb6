"""A request's custom operation owns what it uses, or says that it borrows."""

from .jobs import Launched, client
from .rules import expect, piece


def every_rank_says(story: str, *lines: str) -> None:
    job = Launched("--grid 2x2 --ranks-per-node 2", client("operations"), story)
    expect(job.code() == 0, job.said())
    for line in lines:
        expect(job.said().count(f"] {line}\n") == 8 * lines.count(line), f"{line}: {job.said()}")


@piece("O8 H3", timeless=True)
def forms_of_operations() -> None:
    refused = ("reference", "value", "function", "wrapper", "zero_copy")
    taken = ("borrowing: none", "blocking: none")
    every_rank_says("forms", *(f"{form}: refused 3" for form in refused), *taken)


@piece("O8 E3", timeless=True)
def doomed_tables() -> None:
    every_rank_says("doomed-tables", "table: none", "table: none")


@piece("E8", timeless=True)
def harmless_exception() -> None:
    every_rank_says("harmless-exception", "sum: none")
