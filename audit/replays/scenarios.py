"""The grids, wirings and faults of steps/, on programs that may be replayed and on some that may not."""

import dataclasses
import functools
import random

from scenarios import kills
from steps import scenarios as steps

from .jobs import ReplayJob

HABITS = ("random", "calls", "changes")


def struck(checkpoints: str, habits: tuple[str, ...], seed: int) -> ReplayJob:
    like = steps.struck("replays", checkpoints, True, seed)
    job = ReplayJob(**{field.name: getattr(like, field.name) for field in dataclasses.fields(like)})
    job.habit = habits[seed % len(habits)]
    job.name = f"replays-{job.habit or checkpoints}-{seed}"
    job.settings["save-every"] = random.Random(seed).randint(2, 8)
    doomed = [home for home in job.cut_off if home in job.homes]
    job.odd_rank = job.homes.index(doomed[0]) * job.ranks_per_node if doomed else 0
    return job


def _quick(name: str, habit: str) -> ReplayJob:
    """Its deaths follow the job's progress, and no timeout can fire. The second is of the odd rank."""
    return ReplayJob(
        name, 3, 3, spares=(2, 5, 8), state_words=300, most_bytes=100_000, work_us=0, habit=habit, odd_rank=2,
        settings={"suspicion-timeout": "600s", "checkpoints": "memory", "save-every": 5, "restarts": 0},
        isolation_seconds=600, patience=600, strikes={0: kills("prepared:40"), 3: kills("delivered:400")},
        gone=(0, 3), least_steps=110, deaths_are_apart=True,
        expects=("restore_needed",) * (habit in ("calls", "changes")),
    )


QUICK = _quick("quick-replays", "")
LARGE: list[ReplayJob] = []
DRAWN = (
    functools.partial(struck, "memory", ("",)),
    functools.partial(struck, "disk", ("",)),
    functools.partial(struck, "memory", HABITS),
)
ALL = [QUICK, *(_quick(f"quick-replays-{habit}", habit) for habit in HABITS)]
