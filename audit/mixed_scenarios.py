"""Random grids, settings and programs under mixes of faults. Odd seeds are started by hand."""

import functools
import random
from collections.abc import Sequence

from fault_dice import FaultDice
from job import Scenario
from long_scenarios import spare_links
from scenarios import CHANGES, chaos, cut, kill, kills, pause, restart, stall

SHAPES = (
    (2, 2),
    (1, 5),
    (6, 1),
    (2, 3),
    (3, 3),
    (2, 7),
    (3, 4),
    (4, 4),
    (5, 3),
    (4, 5),
    (5, 5),
    (7, 3),
    (6, 6),
    (5, 7),
)
ALGORITHMS = {
    "broadcast": "spanning-tree tree scatter-collect scatter-collect-overlapped fences "
    "forked-chains snake tree-packing line ring",
    "allreduce": "spanning-tree row-column row-column-halves snake tree-packing line ring",
    "reduce": "spanning-tree fences forked-chains row-column snake tree-packing ring",
    "allgather": "spanning-tree row-column snake tree-packing ring",
    "reduce_scatter": "spanning-tree row-column snake tree-packing ring",
    "scatter": "spanning-tree direct line",
}
POINTS = (
    "started resumed matched borrowed delivered prepared committed failed link_down frozen "
    "reported proposed accepted decided installed admitted"
).split()

# How often each method of FaultDice is drawn.
LINKS = dict(cut=6, slow=6, spoil=6, reset=2, stall=4, flap=2, slow_port=4)
NODES = dict(restart=10, kill_rank=2, long_pause=4, partition=4, give_up=1)
DELAYS = dict(pause=8, pause_local_rank=4, pause_launcher=1, dawdle=1)
MIXES = {
    "everything": {**LINKS, **NODES, **DELAYS},
    "harmless": {**LINKS, **DELAYS},
    "restarts": dict(restart=10, kill_rank=1, give_up=2, cut=1, pause=1),
    "endings": dict(end=13, fork=2, pause=1, slow=1),
    "crowded": dict(
        end=13, fork=1, pause=2, pause_local_rank=3, long_pause=2, kill_rank=1, dawdle=1
    ),
    "frenzy": dict(give_up=9, restart=2, reset=2),
    "operations": dict(dawdle=2, cut=3, restart=1, pause=1, slow=1),
    "deadlines": dict(stall=8, pause=6, cut=4, slow=2, pause_local_rank=2, restart=1),
    "hasty": dict(restart=1, give_up=1, pause=1, reset=1),
    "crawl": dict(crawl=2, crawl_port=1, crawl_node=1),
    "worn": dict(slow_many=2, restart=1, cut=1),
    "starved": dict(hogs=1),
}
SHAPES_OF = {
    "crowded": ((1, 3), (3, 1), (2, 2), (2, 3)),
    "crawl": SHAPES[3:8],
    "starved": SHAPES[3:8],
    "hasty": SHAPES[:8],
    "frenzy": SHAPES[4:10],
    "worn": SHAPES[7:],
}


def _job(
    name: str, seed: int, dice: random.Random, shapes: Sequence[tuple[int, int]], by_hand: bool
) -> Scenario:
    rows, columns = dice.choice(shapes)
    job = Scenario(f"mixed-{name}-{seed}", rows, columns, seed=10_000 + seed, all_types=True)
    job.wrap, job.nests = dice.random() < 0.6, dice.random() < 0.6
    job.ranks_per_node = dice.choice((1, 1, 2, 3)) if rows * columns <= 16 else 1
    job.splits = dice.choice(("", "twin", "rows,columns", "odd,rows"))
    job.most_bytes = dice.choice((30_000, 250_000, 1_000_000, 3_000_000))
    job.misuse, job.throws = dice.choice((0, 0, 60, 20)), dice.choice((0, 0, 30))
    job.window, job.trades = dice.choice((1, 4, 4, 13)), (0, 2, 6)[seed % 3]
    emulate = dice.random() < (0.35 if by_hand else 0.8) or (
        not by_hand and name in ("crawl", "worn")
    )
    job.settings = {
        "emulate": str(emulate).lower(),
        "forwarding": dice.choice(("router", "port")),
        "bandwidth": f"{dice.choice((100, 100, 400, 1000))}Mbit/s",
        "latency": dice.choice(("20us", "20us", "300us", "0us")),
        "transport": "tcp" if by_hand else dice.choice(("auto", "auto", "tcp")),
        "placement": dice.choice(("auto", "1", "rows", "columns", "nodes", "2")),
        "encrypt": str(dice.random() < 0.15).lower(),
        "restarts": 1000,
    }
    if dice.random() < 0.4:
        forced = (f"{call}={dice.choice(names.split())}" for call, names in ALGORITHMS.items())
        job.settings["algorithms"] = ",".join(forced)
    if by_hand:
        job.by_hand = {
            "shaped": not emulate and dice.random() < 0.7,
            "queue_bytes": dice.choice((60_000, 250_000, 2_000_000)),
            "blocked_log": name != "calm" and dice.random() < 0.2,
            "one_core": name == "starved",
        }
    return job


def mixed(name: str, seed: int) -> Scenario:
    """Three faults in ten strike during the recovery from the one before."""
    dice = random.Random(f"{name} {seed}")
    job = _job(name, seed, dice, SHAPES_OF.get(name, SHAPES), seed % 2 == 1 or name == "starved")
    if name == "crowded":
        job.ranks_per_node = dice.choice((3, 4, 6))
    if name == "operations" and seed % 4 > 1:
        job.long_on, job.long_bytes = "world", 1_000_000
    if name == "frenzy":
        job.window, job.most_bytes = 13, 30_000
    if name in ("deadlines", "hasty"):
        job.misuse, job.most_bytes = 6, min(job.most_bytes, 250_000)
        job.deadline_ms = dice.choice((2, 4, 12, 30) if name == "hasty" else (60, 200, 1500))
    if job.rows * job.columns >= 9 and dice.random() < 0.3:
        job.gone = (dice.randrange(job.rows * job.columns),)
        job.settings["dead"] = str(job.gone[0])
    faults, weights = FaultDice(job, dice), MIXES[name]
    at, gap = 2.0, dice.choice((0.4, 1, 2)) / {"restarts": 2, "frenzy": 8}.get(name, 1)
    while at < 14:
        getattr(faults, *dice.choices(list(weights), list(weights.values())))(at)
        soon = dice.choice((0.001, 0.002, 0.005, 0.02, 0.26, 3))
        at += soon if dice.random() < 0.3 else dice.expovariate(1 / gap)
    job.faults += pause(15, 0.001, faults.nodes[0])  # So that the job outlasts its last fault.
    return job


def roving(seed: int) -> Scenario:
    """Other nodes are the victims in each of five spells, between which all are back."""
    dice = random.Random(f"roving {seed}")
    job, weights = _job("roving", seed, dice, SHAPES[3:10], seed % 2 == 1), MIXES["everything"]
    job.most_bytes, exposed = min(job.most_bytes, 250_000), set[int]()
    for start in range(2, 57, 11):
        faults = FaultDice(job, dice)
        faults.restart(start)
        for at in sorted(dice.uniform(start, start + 2) for _ in range(5)):
            getattr(faults, *dice.choices(list(weights), list(weights.values())))(at)
        exposed |= set(job.cut_off)
    job.cut_off, job.faults = tuple(exposed), job.faults + pause(57, 0.001, 0)
    return job


def anyone(seed: int, name: str = "anyone", of_links: tuple[str, ...] = ()) -> Scenario:
    """Each fault has victims of its own, if with those of the last 12 s it leaves a connected majority."""
    dice = random.Random(f"{name} {seed}")
    job, weights = _job(name, seed, dice, SHAPES[3:], seed % 2 == 1), {**NODES, "pause": 4}
    weights |= dict.fromkeys(of_links, 2)
    faults, at, struck_at = FaultDice(job, dice), 2.0, dict[int, float]()
    while at < 40:
        faults.victims = dice.sample(faults.nodes, dice.choice((1, 1, 1, 2)))
        away = {*faults.victims, *(node for node, then in struck_at.items() if then > at - 12)}
        if 2 * len(away) < len(faults.nodes) and spare_links(dice, job, 0, away) is not None:
            struck_at |= dict.fromkeys(faults.victims, at)
            getattr(faults, *dice.choices(list(weights), list(weights.values())))(at)
        at += dice.choice((0.002, 0.02, 0.26)) if dice.random() < 0.3 else dice.expovariate(1)
    job.cut_off, job.faults = tuple(struck_at), job.faults + pause(41, 0.001, 0)
    return job


def spoiled(seed: int) -> Scenario:
    """Ranks that were started by hand get bytes changed, dropped and cut short, among other faults."""
    job = mixed(("harmless", "everything")[seed % 2], 2 * seed + 1)
    job.name, job.bad_wires, job.expects = f"mixed-spoiled-{seed}", True, ("spoiled",)
    return job


def calm(seed: int) -> Scenario:
    job = _job("calm", seed, random.Random(seed), SHAPES, seed % 2 == 1)
    job.settings.pop("algorithms", None)
    job.quiet, job.misuse, job.calls = True, 0, 120
    return job


def halves(seed: int) -> Scenario:
    """Exactly half of the nodes, without node 0, are restarted at once, again and again."""
    dice = random.Random(seed)
    shapes = [(1, 2), *(shape for shape in SHAPES if shape[0] * shape[1] % 2 == 0)]
    job = _job("halves", seed, dice, shapes, seed % 2 == 1)
    nodes = list(range(job.rows * job.columns))
    if dice.random() < 0.5:
        nodes.sort(key=lambda node: node % job.columns)
    half = nodes[::-1][: len(nodes) // 2]
    job.faults = [fault for at in (3, 8, 13) for fault in restart(at, *half)]
    job.most_bytes, job.expects = min(job.most_bytes, 250_000), CHANGES
    return job


def recurring(seed: int) -> Scenario:
    """Three nodes stall in turn, or four links keep failing, for 35 s."""
    dice = random.Random(seed)
    job = _job("recurring", seed, dice, SHAPES[6:], by_hand=True)
    job.recurring, job.most_bytes = True, min(job.most_bytes, 250_000)
    faults = FaultDice(job, dice)
    job.cut_off = tuple(faults.nodes)
    if seed % 2:
        sleepers, seconds = dice.sample(faults.nodes, 3), dice.uniform(3.2, 4.5)
        for turn in range(int(70 / seconds)):
            job.faults += pause(2 + turn * seconds / 2, seconds, sleepers[turn % 3])
        return job
    for link in dice.sample([link for link in faults.links if link[0] < link[1]], 4):
        down, up = dice.uniform(0.4, 1.5), dice.uniform(0.1, 0.8)
        for turn in range(int(35 / (down + up))):
            job.faults += cut(2 + turn * (down + up), down, [link])
    return job


def edges(seed: int) -> Scenario:
    """Faults strike in the first milliseconds of a job, and while its ranks leave."""
    dice = random.Random(seed)
    job = _job("edges", seed, dice, SHAPES[4:], by_hand=True)
    victim = dice.randrange(job.rows * job.columns)
    link = spare_links(dice, job, 1)
    first, last = (dice.choice((0, 0.003, 0.03)) * dice.random() for _ in range(2))
    job.faults = dice.choice(
        (restart(first, victim), pause(first, 1.9, victim), cut(first, 2, link))
    )
    job.by_hand["last_faults"] = dice.choice(
        (kill(last, victim), pause(last, 1.9, victim), cut(last, 0, link), stall(last, 1, link))
    )
    job.gone = job.cut_off = (victim,) if job.by_hand["last_faults"][0]["kind"] == "kill" else ()
    return job


def storm(seed: int) -> Scenario:
    """A job of `chaos` by hand, with up to two thirds of its links cut, and stops at named points."""
    dice, job = random.Random(seed), chaos(seed + 1000)
    job.name, job.by_hand, job.nests = f"mixed-storm-{seed}", {}, True
    job.settings.update({"transport": "tcp", "heartbeat": "20ms", "link-timeout": "60ms"})
    job.faults = [fault for fault in job.faults if fault["kind"] != "restart"]
    faults = FaultDice(job, dice)
    links = [link for link in faults.links if link[0] < link[1]]
    for _ in range(6):
        some = dice.sample(links, dice.randint(1, len(links) * 2 // 3))
        job.faults += cut(dice.uniform(2, 10), dice.uniform(0.1, 1), some, dice.random() < 0.3)
    job.nap_seconds = dice.uniform(0.05, 1)
    for node in dice.sample(faults.nodes, 4):
        job.strikes[node] = [f"stop:{dice.choice(POINTS[1:])}:{dice.randint(2, 12)}"]
    return job


def struck(seed: int) -> Scenario:
    """A node that was started by hand dies at one moment of a call after another."""
    dice = random.Random(seed)
    job = _job("struck", seed, dice, SHAPES[6:], by_hand=True)
    moments = (
        "started",
        "matched",
        "delivered",
        "prepared",
        "committed",
        "failed",
        "frozen",
        "installed",
    )
    points = (f"{moment}:{dice.randint(2, 4)}" for moment in dice.sample(moments, 6))
    job.strikes = {dice.randrange(job.rows * job.columns): kills("committed:9", *points)}
    job.misuse, job.most_bytes, job.expects = 10, 30_000, CHANGES
    return job


# No timeout can fire in it.
QUICK = Scenario(
    "quick-nested",
    2,
    3,
    2,
    calls=60,
    most_bytes=20_000,
    splits="twin,rows",
    nests=True,
    all_types=True,
    trades=4,
    throws=20,
    window=13,
    settings={"suspicion-timeout": "600s"},
    isolation_seconds=600,
    patience=600,
    strikes={4: kills("prepared:40", "delivered:30")},
    expects=(*CHANGES, "subgroup_returned", "threw"),
)

LARGE: list[Scenario] = []
DRAWN = (
    *(functools.partial(mixed, name) for name in MIXES),
    roving,
    anyone,
    functools.partial(anyone, name="anything", of_links=("spoil", "slow", "slow_port", "flap", "reset")),
    spoiled,
    calm,
    halves,
    recurring,
    edges,
    storm,
    struck,
)
ALL = [QUICK]
