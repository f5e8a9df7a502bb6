"""The other families' jobs again: on four ports, on link threads, and with crowded nodes."""

import dataclasses
import functools
import random

import spare_scenarios
from job import Scenario
from long_scenarios import deaths_among_cuts, long_chaos
from mixed_scenarios import mixed


def _rewired(job: Scenario, name: str, seed: int, settings: dict[str, object]) -> Scenario:
    job = dataclasses.replace(job, name=f"wiring-{name}-{seed}", settings=job.settings | settings)
    if job.settings.get("emulate") == "false" and job.by_hand is None:
        job.faults = [fault for fault in job.faults if fault["kind"] != "slow"]  # Needs emulation.
    return job


def four_ports(seed: int) -> Scenario:
    family = (
        functools.partial(mixed, "everything"),
        long_chaos,
        spare_scenarios.long_calls,
        deaths_among_cuts,
    )[seed % 4]
    job = _rewired(family(20_000 + seed // 4), "ports", seed, {"ports": 4})
    job.settings.pop("algorithms", None)  # So that the schedules for four ports are chosen.
    return job


def link_threads(seed: int) -> Scenario:
    """Calls are long enough for a link's further streams."""
    dice = random.Random(seed)
    settings = {"emulate": "false", "link-streams": dice.randint(1, 3), "bandwidth": "10000Mbit/s"}
    for draw in range(21_000 + 100 * seed, 21_100 + 100 * seed):
        job = mixed(("everything", "restarts", "harmless")[seed % 3], draw)
        if job.rows * job.columns <= 9 and job.processes <= 12:
            break
    job = _rewired(job, "threads", seed, settings | {"ports": dice.choice((1, 4))})
    job.splits, job.misuse, job.window, job.nests = "", 0, min(job.window, 4), False
    if dice.random() < 0.5:
        job.long_on, job.long_bytes = "world", 8_000_000
    else:
        job.least_bytes, job.most_bytes = 3_000_000, 8_000_000
    return job


def local_stage(seed: int) -> Scenario:
    """Calls short enough for a node's ranks to settle among themselves, or far too long for that."""
    dice = random.Random(seed)
    job = _rewired(mixed("crowded", 22_000 + seed), "local", seed, {"emulate": "false"})
    job.most_bytes = dice.choice((200, 4_000, 70_000, 2_000_000))
    job.splits, job.window = dice.choice(("", "", job.splits)), dice.choice((1, 1, 4))
    return job


def settled_locally(seed: int) -> Scenario:
    """Each column is one node's ranks, whose short blocking calls can do without the node."""
    for draw in range(23_000 + 100 * seed, 23_100 + 100 * seed):
        job = mixed("crowded", draw)
        if job.rows == 1 and job.ranks_per_node < 6:
            break
    job = _rewired(job, "settled", seed, {"emulate": "false"})
    job.splits, job.most_bytes, job.window, job.nests, job.trades = "columns", 1_500, 1, False, 0
    job.only, job.misuse = ("barrier", "broadcast", "allreduce", "reduce"), (0, 200)[seed % 2]
    return job


LARGE: list[Scenario] = []
DRAWN = (four_ports, link_threads, local_stage, settled_locally)
ALL: list[Scenario] = []
