"""The grids, wirings and faults of steps/, with messages in place of its calls."""

import dataclasses
import functools
from collections.abc import Callable

from steps import scenarios as steps
from steps.jobs import StepJob

from .jobs import PostJob


def _with_messages(job: StepJob, name: str) -> PostJob:
    fields = {field.name: getattr(job, field.name) for field in dataclasses.fields(job)}
    fields.update(name=name, expects=())
    return PostJob(**fields)


def drawn(draw: Callable[[int], StepJob], seed: int) -> PostJob:
    job = draw(seed)
    job.work_us = 20_000
    return _with_messages(job, job.name.replace("steps-", "post-"))


def _on_machines(seed: int) -> StepJob:
    """Those with even seeds keep their checkpoints in memory."""
    return steps.on_machines(2 * seed)


QUICK = _with_messages(steps.QUICK, "quick-post")
QUICK.most_bytes, QUICK.settings = 200_000, QUICK.settings | {"checkpoints": "memory"}
LARGE: list[PostJob] = []
DRAWN = tuple(
    functools.partial(drawn, draw)
    for draw in (
        functools.partial(steps.struck, "plain", "none", False),
        functools.partial(steps.struck, "takeovers", "none", True),
        functools.partial(steps.struck, "restarts", "memory", False),
        functools.partial(steps.struck, "memory", "memory", True),
        steps.threads,
        _on_machines,
    )
)
ALL = [QUICK]
