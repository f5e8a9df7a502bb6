"""Jobs with spare nodes, which take over the ranks of those that die, hang or are cut off."""

import dataclasses
import functools
import random

from job import Scenario
from long_scenarios import ALL_THREE, PACED, long, spare_links
from machine_scenarios import away, on_machines
from mixed_scenarios import mixed
from scenarios import (
    CHANGES,
    CROWDED,
    EVICTS,
    SLOW,
    border,
    chaos,
    cut,
    kill,
    kills,
    link_storm,
    pause,
    restart,
    restarts,
)


def _with_spares(job: Scenario, name: str, seed: int) -> Scenario:
    dice, nodes = random.Random(seed), range(job.rows * job.columns)
    spares = sorted(dice.sample(nodes, dice.randint(1, min(5, (len(nodes) - 1) // 2))))
    if job.columns > 2 and dice.random() < 0.4:
        spares = [node for node in nodes if (node + 1) % job.columns == 0]
    if job.cut_off and set(job.cut_off) <= set(spares):  # Or nothing would be taken over.
        spares = [max(set(nodes) - set(job.cut_off))]
    settings = {key: value for key, value in job.settings.items() if key != "dead"}
    return dataclasses.replace(
        job,
        name=f"spares-{name}-{seed}",
        spares=tuple(spares),
        gone=(),
        settings={**settings, "restarts": 1000},
    )


def mixed_faults(name: str, seed: int) -> Scenario:
    return _with_spares(mixed(name, seed + 1000), name, seed)


def short_timeouts(seed: int) -> Scenario:
    """Hung nodes wake with their old ranks, often just as those are given away."""
    dice, job = random.Random(seed), chaos(seed + 2000)
    victims = dice.sample(range(job.rows * job.columns), 2)
    job.faults = []
    for turn in range(12):
        victim, seconds = dice.choice(victims), dice.uniform(0.3, 0.7)
        links = border(job.rows, job.columns, [victim], job.wrap)
        at = 2 + 0.8 * turn
        job.faults += dice.choice(
            (pause(at, seconds, victim), cut(at, seconds, links, turn % 3 == 0))
        )
    return _with_spares(job, "hasty", seed)


def long_calls(seed: int) -> Scenario:
    """Every sum must have the bits that it has in the run without faults."""
    dice = random.Random(seed)
    job = long(
        "",
        *dice.choice(((4, 5), (4, 4), (3, 6), (6, 7))),
        1 + (seed % 3 == 0),
        wrap=seed % 4 != 3,
        seed=11_000 + seed,
        long_bytes=800_000,
        expects=CHANGES,
        **ALL_THREE,
    )
    job.settings = {**PACED, "forwarding": dice.choice(("router", "port"))}
    victims = dice.choices(range(job.rows * job.columns), k=8)
    job.faults = restarts(2.5, 1.2, victims) + link_storm(seed, spare_links(dice, job, 1) * 3, 9)
    job.cut_off = tuple(range(job.rows * job.columns))
    return _with_spares(job, "long", seed)


COLUMN = (3, 7, 11)  # Of a 3x4 grid.
RESTARTING: dict[str, object] = {**SLOW, "restarts": 100}
# No timeout can fire in it. The first spare dies soon after it has taken over.
QUICK = Scenario(
    "quick-spares",
    3,
    4,
    spares=COLUMN,
    calls=120,
    most_bytes=20_000,
    trades=6,
    splits="rows,columns",
    settings={"suspicion-timeout": "600s"},
    isolation_seconds=600,
    patience=600,
    strikes={5: kills("prepared:90"), 7: kills("delivered:20")},
    expects=CHANGES,
)
SMALL = [
    Scenario(
        "spares-idle-ones-die",
        3,
        4,
        2,
        spares=COLUMN,
        settings=RESTARTING,
        cut_off=(11,),
        faults=restarts(2, 1, [3, 7, 3]) + pause(5, 5, 11) + kill(11, 7),
    ),
    Scenario(
        "spares-run-out",
        3,
        4,
        2,
        spares=(11,),
        settings=SLOW,
        splits="rows,columns,odd",
        expects=(*CHANGES, "logged_no_spare"),
        faults=kill(2, 0) + kill(4, 5) + kill(6, 6) + restart(9, 0, disk="stale") + restart(11, 6),
    ),
    Scenario(
        "spares-row-and-column-die",
        5,
        5,
        spares=(4, 9, 14, 19, 24),
        settings=SLOW,
        splits="rows,columns",
        trades=4,
        expects=CHANGES,
        faults=kill(2, *range(5, 10)) + restart(8, *range(5, 10)) + kill(11, *range(1, 25, 5)),
    ),
    Scenario(
        "spares-hung-nodes-wake",
        3,
        4,
        2,
        spares=COLUMN,
        settings=RESTARTING,
        cut_off=(0, 5, 10),
        expects=EVICTS,
        faults=pause(2, 5, 5) + pause(9, 3.05, 0) + cut(13, 5, border(3, 4, [10])),
    ),
    Scenario(
        "spares-struck-in-a-takeover",
        3,
        4,
        spares=COLUMN,
        settings=RESTARTING,
        misuse=40,
        expects=CHANGES,
        strikes={
            5: kills("committed:40", "installed:2"),
            7: kills("installed:2", "accepted:2", "frozen:2"),
            3: kills("accepted:3", "reported:2"),
        },
    ),
    on_machines(
        "spares-machine-lost",
        4,
        6,
        settings={**PACED, "restarts": 100},
        seed=11_500,
        spares=(4, 5, 10, 11, 16, 17, 22, 23),
        expects=CHANGES,
        **ALL_THREE,
        faults=restart(2, 7) + away("power_off", 5, 10, 2) + away("kill_launcher", 19, 1, 0),
    ),
]
LARGE = [
    Scenario(
        "spares-1056-nodes",
        32,
        33,
        spares=tuple(range(32, 1056, 33)),
        seed=11_501,
        settings={**CROWDED, "restarts": 100},
        most_bytes=200_000,
        splits="rows",
        cut_off=(77,),
        expects=EVICTS,
        patience=90,
        faults=kill(14, 530)
        + restart(16, 0, 1054, disk="stale")
        + pause(18, 1.5, 300)
        + cut(21, 0, [(40, 41), (600, 633)])
        + pause(21, 11, 77),
    )
]

DRAWN = (
    *(
        functools.partial(mixed_faults, name)
        for name in ("everything", "restarts", "endings", "frenzy")
    ),
    short_timeouts,
    long_calls,
)
ALL = [QUICK, *SMALL, *LARGE]
