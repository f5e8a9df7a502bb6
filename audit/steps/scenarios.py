"""Random grids, wirings and programs, under the faults of mixed_scenarios.py."""

import functools
import random
from signal import SIGKILL, SIGUSR1

from fault_dice import FaultDice
from machine_scenarios import away, path_storm
from mixed_scenarios import LINKS
from scenarios import CROWDED, cut, kill, kills, pause, restart

from .jobs import StepJob

SHAPES = ((3, 3), (3, 4), (2, 4), (4, 3), (4, 4), (3, 5), (4, 5))
FAULTS = {
    **LINKS,
    **dict(restart=16, kill_rank=6, long_pause=3, partition=3, pause=4, pause_local_rank=3),
}
POINTS = "started matched delivered prepared committed".split()


def _job(name: str, seed: int, dice: random.Random, checkpoints: str, spares: bool) -> StepJob:
    job = StepJob(f"steps-{name}-{seed}", *dice.choice(SHAPES), seed=30_000 + seed)
    nodes = range(job.rows * job.columns)
    job.wrap, job.ranks_per_node = dice.random() < 0.7, dice.choice((1, 2, 4))
    job.ranks_per_node = min(job.ranks_per_node, 1 + 36 // len(nodes))
    job.most_bytes = dice.choice((8_000, 60_000, 400_000))
    job.settings = {
        "emulate": dice.choice(("true", "false")),
        "forwarding": dice.choice(("router", "port")),
        "ports": dice.choice((1, 4)),
        "bandwidth": f"{dice.choice((400, 1000))}Mbit/s",
        "transport": dice.choice(("auto", "tcp")),
        "checkpoints": checkpoints,
        "restarts": 1000,
    }
    if checkpoints != "none":
        job.state_words = dice.choice((1, 500, 20_000, 200_000))
    if spares:
        column = tuple(node for node in nodes if (node + 1) % job.columns == 0)
        job.spares = dice.choice((column, tuple(sorted(dice.sample(nodes, dice.randint(1, 3))))))
    return job


def _strike(job: StepJob, dice: random.Random, seconds: float) -> FaultDice:
    faults, at, gap = FaultDice(job, dice), 2.0, dice.choice((0.3, 0.6, 1))
    while set(faults.victims) <= set(job.spares):  # Or nothing would be taken over.
        faults = FaultDice(job, dice)
    while at < seconds:
        getattr(faults, *dice.choices(list(FAULTS), list(FAULTS.values())))(at)
        soon = dice.choice((0.001, 0.005, 0.02, 0.06, 0.26))
        at += soon if dice.random() < 0.3 else dice.expovariate(1 / gap)
    job.faults += pause(seconds + 1, 0.001, faults.nodes[0])
    return faults


def struck(name: str, checkpoints: str, spares: bool, seed: int) -> StepJob:
    dice = random.Random(f"{name} {seed}")
    job = _job(name, seed, dice, checkpoints, spares)
    _strike(job, dice, 12)
    return job


def threads(seed: int) -> StepJob:
    """Calls and saves are long enough for a link's further streams."""
    dice = random.Random(f"threads {seed}")
    job = _job("threads", seed, dice, "memory", spares=False)
    job.rows, job.columns, job.ranks_per_node = *dice.choice(((2, 3), (3, 3))), dice.choice((1, 2))
    job.spares, job.most_bytes, job.state_words = (5,) * (seed % 2), 4_000_000, 600_000
    job.settings |= {"emulate": "false", "link-streams": dice.randint(1, 3)}
    _strike(job, dice, 12)
    return job


def in_rounds(seed: int) -> StepJob:
    """Batches commit along the tree, and the calls between them in rounds."""
    dice = random.Random(f"rounds {seed}")
    job = _job("rounds", seed, dice, ("memory", "disk", "none")[seed % 3], spares=False)
    job.rows, job.columns, job.wrap = *dice.choice(((2, 2), (2, 3), (3, 3), (3, 3))), True
    job.ranks_per_node = min(job.ranks_per_node, 2)
    job.spares = dice.choice(((), (1,), (2, 5, 8) if job.rows == 3 else (3,)))
    job.settings |= {"emulate": "false", "forwarding": "port", "rounds": "true"}
    _strike(job, dice, 12)
    return job


def by_halving(seed: int) -> StepJob:
    """Sums of middle lengths must keep their bits through cuts and takeovers."""
    dice = random.Random(f"halving {seed}")
    job = _job("halving", seed, dice, dice.choice(("memory", "none")), spares=False)
    job.rows, job.columns = dice.choice(((2, 4), (4, 3), (4, 4), (4, 5)))
    column = tuple(range(job.columns - 1, job.rows * job.columns, job.columns))
    job.spares, job.ranks_per_node = dice.choice(((), column, column)), min(job.ranks_per_node, 2)
    job.only = ("float", "float", "sum", "reduce", "halo")
    job.settings |= {"emulate": "false", "forwarding": "port", "rounds": "true"}
    _strike(job, dice, 12)
    return job


def retiring(seed: int) -> StepJob:
    """Nodes that no fault kills retire and are repaired, while the faults go on."""
    dice = random.Random(f"retiring {seed}")
    job = _job("retiring", seed, dice, "memory", spares=False)
    job.rows, job.columns, job.wrap = *dice.choice(((3, 4), (4, 4), (4, 5))), True
    job.ranks_per_node = min(job.ranks_per_node, 2)
    job.spares = tuple(range(job.columns - 1, job.rows * job.columns, job.columns))
    faults = _strike(job, dice, 14)
    others = dice.sample([node for node in faults.nodes if node not in faults.victims], 2)
    job.commands = tuple((dice.uniform(2, 9), node, dice.uniform(0, 3)) for node in others)
    return job


def resumed(seed: int) -> StepJob:
    """Jobs on one disk. All but the last are killed outright, or stop at a checkpoint."""
    dice = random.Random(f"resumed {seed}")
    job = _job("resumed", seed, dice, "disk", spares=seed % 3 > 0)
    job.settings["stop-signal"] = "USR1"
    faults = _strike(job, dice, 4)
    safe = next(node for node in job.homes if node not in faults.victims) * job.ranks_per_node
    job.earlier = tuple(
        (
            dice.choice(((dice.uniform(2, 5), -1, SIGKILL),) * 2 + ((5, safe, SIGUSR1),)),
            dice.choice(("kept", "removed", "damaged")),
        )
        for _ in range(3)
    )
    return job


def timed(seed: int) -> StepJob:
    """The library times the saves, through deaths, moves and stops, with and without its settings."""
    dice, job = random.Random(f"timed {seed}"), (retiring, resumed, homecomings)[seed % 3](seed)
    job.name, job.saves_are_timed = f"steps-timed-{seed}", 1
    job.settings["timestep-window"] = dice.choice(("off", "20ms", "100ms"))
    job.settings["save-every"] = dice.choice(("off", "off", 5))
    return job


def crowded(seed: int) -> StepJob:
    """Nodes of up to 32 ranks, so that most deaths and stops find a call in its local stage."""
    dice = random.Random(f"crowded {seed}")
    job = _job("crowded", seed, dice, dice.choice(("memory", "disk", "none")), spares=False)
    job.rows, job.columns, job.ranks_per_node = ((2, 2, 32), (2, 2, 12), (2, 3, 7))[seed % 3]
    job.spares, job.most_bytes = dice.choice(((), (3,), (1,))), dice.choice((8_000, 1_000_000))
    job.state_words = min(job.state_words, 20_000)
    job.settings |= {"emulate": "false", "link-streams": dice.choice((0, 2))}
    job.settings["rounds"] = dice.choice(("true", "false"))
    _strike(job, dice, 12)
    return job


def all_at_once(seed: int) -> StepJob:
    """Long calls and saves on four ports and link threads, with retirements, in three resumed jobs."""
    dice = random.Random(f"all {seed}")
    job = _job("all", seed, dice, "disk", spares=False)
    job.rows, job.columns, job.wrap, job.ranks_per_node = 3, 3, True, dice.choice((2, 3))
    job.spares, job.most_bytes, job.state_words = (2, 5, 8), 3_000_000, 400_000
    job.settings |= {"emulate": "false", "forwarding": "port", "ports": 4, "rounds": "true"}
    job.settings |= {"link-streams": dice.randint(1, 3), "bandwidth": "10000Mbit/s"}
    faults = _strike(job, dice, 7)
    retiree = dice.choice([node for node in job.homes if node not in faults.victims])
    job.commands = ((dice.uniform(2, 4), retiree, dice.random()),)
    job.earlier = tuple(((dice.uniform(4, 8), -1, SIGKILL), harm) for harm in ("kept", "damaged"))
    return job


def rows_and_columns(seed: int) -> StepJob:
    """A whole row or column dies, wherever the last such deaths have left the ranks."""
    dice = random.Random(f"lines {seed}")
    job = _job("lines", seed, dice, "memory", spares=False)
    job.rows, job.columns, job.wrap = *dice.choice(((4, 4), (4, 5), (5, 4))), True
    nodes, at = range(job.rows * job.columns), 2.5
    job.ranks_per_node, job.save_every = min(job.ranks_per_node, 2), 1
    job.spares = tuple(sorted(dice.sample(nodes, dice.choice((0, 2, 5, 6)))))
    for _ in range(6):
        axis, which = dice.randrange(2), dice.randrange(4)
        job.faults += restart(at, *(x for x in nodes if divmod(x, job.columns)[axis] == which))
        at += dice.uniform(1.5, 2.5)
    return job


def stand_ins(seed: int) -> StepJob:
    """Saves all block and are rare, so a row or column dies while stand-ins keep some copies."""
    dice, job = random.Random(f"stand-ins {seed}"), rows_and_columns(seed)
    job.name, job.saves_block, job.save_every = f"steps-stand-ins-{seed}", 1, dice.choice((20, 400))
    for fault in list(job.faults):
        job.faults += restart(int(fault["after"][:-2]) / 1000 - 0.7, dice.choice(job.homes))
    return job


def homecomings(seed: int) -> StepJob:
    """Several nodes go home or retire in one save, and others die or pause about then."""
    dice = random.Random(f"homecomings {seed}")
    job = _job("homecomings", seed, dice, dice.choice(("memory", "memory", "disk")), spares=False)
    job.rows, job.columns, job.wrap, job.ranks_per_node = 4, 5, True, dice.choice((1, 1, 2))
    job.spares = tuple(sorted(dice.sample(range(20), dice.choice((4, 6, 7)))))
    job.saves_block, job.save_every = 1, dice.choice((1, 1, 5))
    *retirees, struck_one = dice.sample(job.homes, 3)
    others, at = [x for x in range(20) if x not in (*retirees, struck_one)], dice.uniform(3, 12)
    job.commands = tuple((at, node, 1) for node in retirees)
    moments = ("frozen", "accepted", "installed")
    job.strikes = {struck_one: kills(*(f"{x}:{dice.randint(2, 6)}" for x in 2 * moments))}
    job.prodded = others[0]
    for turn in range(6):
        at, row = 2.5 + 2.5 * turn, dice.randrange(4)
        job.faults += restart(at, *[x for x in others if x // 5 == row][: dice.randint(2, 4)])
        job.faults += restart(at + dice.uniform(0.1, 2.2), dice.choice(others))
        job.faults += pause(at + dice.uniform(0.1, 2.2), dice.random(), dice.choice(others))
    return job


def deputies(seed: int) -> StepJob:
    """Long sums on four ports, beside cuts and takeovers."""
    dice = random.Random(f"deputies {seed}")
    job = _job("deputies", seed, dice, "none", spares=False)
    job.rows, job.columns, job.wrap, job.ranks_per_node = 8, 8, True, 1
    job.only, job.calls, job.most_bytes = ("float", "sum"), 2, 2_000_000
    job.spares = (63,) * (seed % 2)
    job.settings |= {"ports": 4, "emulate": "true", "bandwidth": "100Mbit/s"}
    for at, node in zip(range(3, 18, 3), dice.sample(range(56), 5), strict=True):
        job.faults += cut(at, 4, [(node, node + 8)])
    job.faults += restart(dice.uniform(8, 16), dice.choice(job.homes))
    return job


def on_machines(seed: int) -> StepJob:
    """A machine loses power. Or each has its own disk, all lose power, and one disk is gone."""
    dice = random.Random(f"machines {seed}")
    job = _job("hosts", seed, dice, ("memory", "disk")[seed % 2], spares=False)
    job.rows, job.columns, job.machines = dice.choice(((4, 3, 3), (4, 4, 4), (3, 4, 4)))
    job.wrap, job.ranks_per_node = True, min(job.ranks_per_node, 2)
    job.spares = tuple(sorted(dice.sample(range(job.rows * job.columns), dice.choice((0, 2, 4)))))
    if seed % 2:
        job.earlier = tuple(((dice.uniform(5, 8), -1, SIGKILL), harm) for harm in ("kept", "wiped"))
        job.faults = restart(2, dice.choice(job.homes))
    else:
        job.faults = away("power_off", 3, 6, dice.randrange(job.machines))
        job.faults += path_storm(seed, job.machines, 13, 3)
    return job


def at_points(seed: int) -> StepJob:
    """A node dies at one moment of a call after another, and so does the spare in its row."""
    dice = random.Random(f"points {seed}")
    job = _job("points", seed, dice, dice.choice(("memory", "disk")), spares=False)
    job.spares = tuple(range(job.columns - 1, job.rows * job.columns, job.columns))
    job.save_every, victim = 1, dice.choice(job.homes)
    points = [f"{dice.choice(POINTS)}:{dice.randint(2, 30)}" for _ in range(12)]
    recovery = dice.choice(("frozen", "accepted", "installed"))
    spare = victim // job.columns * job.columns + job.columns - 1
    job.strikes = {victim: kills(*points), spare: kills(f"{recovery}:{dice.randint(2, 4)}")}
    return job


def calm(seed: int) -> StepJob:
    """Saves and flushes follow one another as fast as they can."""
    job = _job("calm", seed, random.Random(f"calm {seed}"), "disk", spares=seed % 2 == 0)
    job.save_every, job.work_us, job.calls, job.most_bytes = 1, 0, 2, 8_000
    job.state_words, job.faults = min(job.state_words, 500), pause(8, 0.001, 0)
    return job


# No timeout can fire in it.
QUICK = StepJob(
    "quick-steps",
    2,
    3,
    2,
    spares=(5,),
    state_words=300,
    most_bytes=8_000,
    work_us=0,
    calls=3,
    only=("float", "exact", "halo"),
    spoil_every=3,
    settings={"suspicion-timeout": "600s", "checkpoints": "disk", "ports": 4},
    isolation_seconds=600,
    patience=600,
    strikes={1: kills("committed:120", "prepared:30")},
    expects=("restore_needed", "moved", "mismatch", "refused"),
)
LARGE = [
    StepJob(
        "steps-1056-nodes",
        32,
        33,
        spares=tuple(range(32, 1056, 33)),
        seed=31_000,
        state_words=2_000,
        save_every=2,
        calls=3,
        most_bytes=8_000,
        only=("float", "exact", "halo", "exchange", "broadcast"),
        settings={**CROWDED, "checkpoints": "memory", "ports": 4, "restarts": 100},
        expects=("restore_needed", "moved"),
        patience=150,
        commands=((20, 700, 2),),
        faults=kill(22, 530)
        + restart(24, 528, 540)
        + pause(27, 1.5, 300)
        + cut(30, 0, [(40, 41), (600, 633)])
        + pause(32, 11, 77)
        + restart(45, 530),
    )
]
DRAWN = (
    functools.partial(struck, "batches", "none", False),
    functools.partial(struck, "takeovers", "none", True),
    functools.partial(struck, "restarts", "memory", False),
    functools.partial(struck, "memory", "memory", True),
    functools.partial(struck, "disk", "disk", True),
    threads,
    in_rounds,
    by_halving,
    retiring,
    resumed,
    crowded,
    all_at_once,
    at_points,
    rows_and_columns,
    stand_ins,
    homecomings,
    deputies,
    on_machines,
    calm,
    timed,
)
ALL = [QUICK, *LARGE]
