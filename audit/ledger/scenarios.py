"""Random jobs. Their faults and endings are methods of room.py's Room."""

import dataclasses
import random

from job import Scenario

OF_ONE_MACHINE = ("lose_machine", "freeze_machine", "cut_machine_off", "kill_launcher", "kill_rank")
OF_MANY = ("power_cut", "reboot_most", "split", "freeze_most", "strand_an_attempt", "lose_disk")


@dataclasses.dataclass
class LedgerJob(Scenario):
    language: str = "c"
    named: bool = False
    standbys: int = 0
    troubles: tuple[str, ...] = ()
    ending: str = "kill_rank"  # Strikes about when the last call is made.


def _job(name: str, seed: int, dice: random.Random) -> LedgerJob:
    rows, columns = dice.choice(((3, 3), (3, 3), (3, 2), (4, 3)))
    job = LedgerJob(f"ledger-{name}-{seed}", rows, columns, seed=seed, machines=rows, patience=90)
    job.language = ("c", "fortran", "python")[seed % 3]
    job.ranks_per_node = dice.choice((1, 2)) if rows == 3 else 1
    job.spares = tuple(range(2, rows * 3, 3)) if columns == 3 and dice.random() < 0.7 else ()
    job.settings = {
        "emulate": "false",
        "rounds": "true",
        "ports": dice.choice((1, 1, 4)),
        "link-streams": dice.choice((0, 2)),
        "restarts": 100,
    }
    return job


def named(seed: int) -> LedgerJob:
    dice = random.Random(f"named {seed}")
    job = _job("named", seed, dice)
    job.named, job.standbys = True, dice.randrange(3)
    troubles = dice.sample(OF_ONE_MACHINE, 2) + dice.sample(OF_MANY, 3)
    job.troubles = tuple(dice.sample(troubles, len(troubles)))
    job.ending = dice.choice(("kill_rank", "lose_machine", "power_cut", "lose_the_first_to_exit"))
    return job


def with_standbys(seed: int) -> LedgerJob:
    dice = random.Random(f"standby {seed}")
    job = _job("standby", seed, dice)
    job.standbys, job.troubles = 1 + seed % 2, tuple(dice.sample(OF_ONE_MACHINE, 4))
    return job


def struck_at_the_end(seed: int) -> LedgerJob:
    dice = random.Random(f"ending {seed}")
    job = _job("ending", seed, dice)
    job.machines = (1, job.machines)[seed % 2]
    job.ending = dice.choice(("kill_rank", "kill_rank", "freeze_rank"))
    return job


# No timeout can fire in it.
QUICK = LedgerJob(
    "ledger-quick",
    1,
    3,
    named=True,
    troubles=("kill_rank", "power_cut"),
    ending="lose_the_first_to_exit",
    settings={"emulate": "false", "suspicion-timeout": "600s"},
    patience=600,
)
LARGE: list[LedgerJob] = []
DRAWN = (named, with_standbys, struck_at_the_end)
ALL = [QUICK]
