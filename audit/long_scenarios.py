"""Faults in the middle of long collectives, on the world, the rows and the columns at once."""
import dataclasses
import random
from signal import SIGCONT, SIGSTOP

from job import Scenario
from scenarios import (CHANGES, EVICTS, MISUSE, UNPACED, border, chaos, cut, kill, kills, link_storm,
                       pause, reset, restart, restarts, stall, trouble)

PACED = {"bandwidth": "200Mbit/s", "latency": "100us"}
PORT = {**PACED, "forwarding": "port"}
# A silent link is dropped at once, so that one collective lives through many maps.
HASTY = {"heartbeat": "20ms", "link-timeout": "40ms"}
ALL_THREE = {"splits": "rows,columns", "long_on": "world,rows,columns"}
# The twin's short calls disagree, are wrong or are late all the time, and each costs a recovery.
BESIDE_MISUSE = {"splits": "rows,columns,twin", "long_on": "world,rows,columns", "misuse": 6}
ALONE = {"splits": "", "long_on": "world"}
LINKS = [(0, 1), (1, 5), (6, 7), (9, 13), (8, 11), (10, 14)]  # A 4x4 torus can spare them all.


def long(name, rows, columns, ranks_per_node=1, **rest):
    return Scenario(f"long-{name}", rows, columns, ranks_per_node,
                    **{"long_bytes": 2_000_000, "most_bytes": 2_000, "brief_splits": 0, "calls": 16,
                       **rest})


def _only(algorithm, *collectives):
    return ",".join(f"{collective}={algorithm}" for collective in collectives)


def spare_links(dice, job, count, without=()):
    """Links that the grid can lose all at once, and the nodes `without` too, and stay connected."""
    nodes = set(range(job.rows * job.columns)) - {*job.gone, *without}
    links = sorted({tuple(sorted(link)) for node in nodes
                    for link in border(job.rows, job.columns, [node], job.wrap)
                    if link[1] in nodes})
    dice.shuffle(links)
    group, spare = {node: {node} for node in nodes}, []
    for one, other in links:
        if group[one] is group[other]:
            spare.append((one, other))
        else:
            group.update(dict.fromkeys(joined := group[one] | group[other], joined))
    return spare[:count] if len(links) - len(spare) == len(nodes) - 1 else None


def long_chaos(seed):
    """A random damaged map, with random algorithms, under a storm on its links."""
    dice = random.Random(seed)
    job = long(f"chaos-{seed}", *dice.choice(((3, 4), (4, 4), (4, 5), (5, 3), (5, 5), (2, 6))),
               dice.choice((1, 1, 2)), wrap=dice.random() < 0.65, seed=1000 + seed,
               long_bytes=dice.choice((300_000, 1_500_000)), forks=dice.random() < 0.3,
               **dice.choice((ALONE, ALONE, ALL_THREE, BESIDE_MISUSE,
                              {"splits": "odd,rows", "long_on": "odd,rows"})))
    job.settings = {**PACED, "forwarding": dice.choice(("port", "port", "router")),
                    "transport": dice.choice(("auto", "tcp"))}
    links = None
    while not links:
        *job.gone, victim = dice.sample(range(job.rows * job.columns), dice.choice((1, 2, 3)))
        links = spare_links(dice, job, 6, [victim]) if spare_links(dice, job, 1) else None
    if job.gone:
        job.settings["dead"] = ",".join(map(str, job.gone))
    if algorithm := dice.choice(("", "", "tree-packing", "snake", "ring", "line")):
        job.settings["algorithms"] = _only(algorithm, "broadcast", "reduce", "allreduce",
                                           "reduce_scatter", "allgather")
    job.faults = link_storm(seed, links * 3, 6)
    if dice.random() < 0.5:
        job.faults += kill(3, victim) + restart(5, victim) + restart(7, victim)
    return job


def wandering_cuts(seed):
    """Up to a dozen cuts at a time, which move on while calls of several seconds are open."""
    dice = random.Random(seed)
    job = long(f"wander-{seed}", *dice.choice(((4, 4), (3, 5), (5, 4), (6, 6))),
               dice.choice((1, 1, 2)), wrap=dice.random() < 0.7, seed=2000 + seed, calls=8,
               long_bytes=1_000_000, most_bytes=300_000, long_misuse=dice.choice((0, 8)),
               **dice.choice((ALONE, ALONE, ALL_THREE, {"splits": "odd", "long_on": "world"})))
    job.settings = {**PACED, **HASTY, "bandwidth": "80Mbit/s",
                    "forwarding": dice.choice(("port", "router")),
                    "transport": dice.choice(("auto", "tcp"))}
    for turn in range(14):
        at, links = 1.5 + 0.5 * turn, spare_links(dice, job, dice.randint(1, 12))
        job.faults += cut(at, 0.4, links, dice.random() < 0.3)
        job.faults += reset(at + dice.uniform(0.04, 0.2), spare_links(dice, job, 8))
        if dice.random() < 0.3:
            job.faults += pause(at + 0.05, 0.3, dice.randrange(job.rows * job.columns))
    return job


def never_well(seed):
    """Many links are in trouble from the start until after the last rank has left."""
    dice = random.Random(seed)
    job = long(f"never-well-{seed}", *dice.choice(((1, 2), (2, 2), (5, 1), (2, 5), (3, 3), (4, 4))),
               dice.choice((1, 1, 3)), wrap=dice.random() < 0.6, seed=3000 + seed,
               long_bytes=dice.choice((40_000, 600_000)), most_bytes=200_000, patience=120,
               long_misuse=dice.choice((0, 12)),
               **dice.choice((ALONE, ALL_THREE, {"splits": "odd,twin", "long_on": "odd,world"})))
    job.settings = {**PACED, "latency": dice.choice(("20us", "2ms")),
                    "forwarding": dice.choice(("port", "router")),
                    "transport": dice.choice(("auto", "tcp")), **dice.choice(({}, HASTY))}
    nodes = range(job.rows * job.columns)
    links = sorted({tuple(sorted(link)) for node in nodes
                    for link in border(job.rows, job.columns, [node], job.wrap)})
    for link in dice.sample(links, dice.randint(1, len(links))):
        at = dice.uniform(0.01, 2)
        job.faults += dice.choice((
            trouble("flap", at, 0, [link], period=dice.choice(("50ms", "300ms", "1s"))),
            trouble("corrupt", at, 0, [link], share=dice.choice((0.001, 0.01))),
            trouble("slow", at, 0, [link], share=dice.choice((0.1, 0.5)))))
    job.faults += pause(5, 0.3, dice.choice(nodes))
    return job


def deaths_among_cuts(seed):
    """The same as wandering_cuts, while nodes outside most communicators die and return."""
    dice, job = random.Random(-seed), wandering_cuts(seed + 100)
    nodes = range(job.rows * job.columns)
    splits = dice.choice(("rows,columns", "odd", "rows,odd"))
    return dataclasses.replace(
        job, name=f"long-deaths-{seed}", splits=splits, long_on=splits, cut_off=nodes,
        brief_splits=4, faults=job.faults + restarts(1.6, 0.97, dice.choices(nodes, k=7)))


def forced(seed):
    """wandering_cuts for the algorithms that small grids seldom choose, and without emulation."""
    job = wandering_cuts(seed + 200)
    forwarding, algorithms = (
        ("port", "allreduce=row-column-halves,broadcast=fences,reduce=fences"),
        ("router", "broadcast=scatter-collect-overlapped,reduce=forked-chains,allreduce=snake"),
        ("port", TREE_PACKING),
        ("router", "broadcast=tree,scatter=direct,reduce=fences,allreduce=row-column"))[seed % 4]
    job.settings.update(forwarding=forwarding, algorithms=algorithms,
                        emulate="false" if seed % 3 == 2 else "true")
    return dataclasses.replace(job, name=f"long-forced-{seed}", wrap=job.wrap or seed % 4 != 2,
                               long_bytes=500_000, long_misuse=0, **ALONE)


def evictions(seed):
    """A job of `chaos`, whose faults can evict any node, with long calls."""
    job = chaos(seed + 100)
    job.settings["forwarding"] = ("port", "router")[seed % 2]
    return dataclasses.replace(job, name=f"long-evictions-{seed}", long_bytes=800_000, calls=16,
                               long_on="world,rows,columns", brief_splits=0, idle=0,
                               long_misuse=10, forks=seed % 3 == 0)


TREE_PACKING = _only("tree-packing", "broadcast", "reduce", "allreduce", "reduce_scatter",
                     "allgather")
LONG = [
    long(f"{name}", 4, 4, ranks, settings=settings, seed=seed, faults=link_storm(seed, LINKS, 7),
         expects=("resent", *(MISUSE if "misuse" in work else ())), **work)
    for name, seed, ranks, settings, work in (
        ("router", 51, 1, PACED, ALL_THREE),
        ("router-alone", 52, 3, PACED, ALONE),
        ("port", 53, 2, {**PORT, "transport": "tcp"}, ALL_THREE),
        ("halves", 54, 1, {**PORT, "algorithms": "allreduce=row-column-halves"}, ALONE),
        ("router-beside-misuse", 55, 2, PACED, BESIDE_MISUSE),
        ("port-beside-misuse", 56, 1, PORT, {**BESIDE_MISUSE, "forks": True}),
        # A world's plan that borrows links, while the rows' calls come and go.
        ("world-beside-short-rows", 57, 1, PACED, {"splits": "rows,odd", "long_on": "world"}))
] + [
    long("unpaced", 3, 3, 2, settings={**UNPACED, "encrypt": "true"}, seed=58, forks=True,
         faults=[fault for fault in link_storm(58, [(0, 1), (4, 7), (3, 5), (2, 8)], 5)
                 if fault["kind"] != "slow"], expects=("resent",), **ALL_THREE),
    long("tree-packing", 4, 5, wrap=False, seed=59, gone=(7,), expects=("resent",), **ALONE,
         settings={**PORT, "dead": "7", "cut": "15-16", "algorithms": TREE_PACKING},
         faults=link_storm(59, [(0, 1), (3, 8), (12, 13), (13, 14), (11, 16)], 7)),
    # Each row's way round a cut is relayed by nodes of the next rows, which then die.
    long("relays-die", 4, 4, 2, settings=PORT, seed=60, splits="rows,columns",
         long_on="rows,columns", expects=(*CHANGES, "resent"), forks=True,
         faults=cut(1.5, 0, [(5, 6), (4, 7)]) + restarts(3, 0.7, [1, 9, 2, 10, 1, 9, 0, 11])),
    long("scattered-members", 4, 4, settings=PACED, seed=61, splits="odd", long_on="odd",
         expects=CHANGES,
         faults=restarts(2, 0.45, [*range(16)]) + link_storm(61, [(0, 1), (6, 7), (9, 13)], 7)),
    long("many-return", 6, 6, settings=PORT, seed=62, long_bytes=600_000, expects=CHANGES,
         **ALL_THREE,
         faults=(kill(3, *range(12)) + restart(7.5, *range(12), disk="empty") +
                 reset(7.55, [(12, 13), (20, 26)]) + restart(11, *range(18, 30), disk="stale") +
                 trouble("flap", 10, 3, [(0, 1)], period="20ms"))),
    long("ended-midway", 3, 4, 2, settings=PACED, seed=65, long_misuse=3, abandons=True, calls=48,
         long_bytes=1_000_000, cut_off=range(12), expects=(*MISUSE, *EVICTS), **ALL_THREE,
         faults=link_storm(65, [(0, 1), (5, 9), (6, 7)], 7)),
    long("killed-as-they-resume", 4, 4, settings={**PORT, **HASTY}, seed=66, expects=CHANGES,
         splits="rows,columns", long_on="rows,columns", faults=link_storm(66, LINKS[1:4], 8),
         strikes={0: kills("resumed:1", "resumed:2"), 10: kills("resumed:2", "resumed:1")}),
    long("further-ranks-stopped", 3, 3, 3, settings=PACED, seed=67, **ALL_THREE,
         faults=link_storm(67, [(0, 1), (4, 7), (3, 5)], 7), nuisances=True,
         signals=[signal for at, rank in ((2, 1), (3, 14), (5, 11), (6.5, 22))
                  for signal in ((at, rank, SIGSTOP), (at + 1.2, rank, SIGCONT))]),
    long("bad-wires", 4, 4, settings={**PORT, "transport": "tcp"}, seed=68, bad_wires=True,
         expects=("spoiled", "resent"), faults=pause(8, 0.1, 0), **ALL_THREE),
    long("no-new-map", 4, 4, settings=PACED, seed=69, most_maps=1, expects=("resent",), **ALONE,
         faults=(reset(2, [(0, 1)]) + reset(2.5, [(5, 9)]) + reset(3, [(14, 15)]) + pause(4, 2, 6) +
                 reset(7, [(10, 11)]) +
                 # A reset of an idle link loses nothing, so these take four links each, and once.
                 [fault for turn, node in enumerate((2, 8, 7, 13))
                  for fault in reset(7.3 + 0.3 * turn, border(4, 4, [node]))])),
    long("sixteen-return", 6, 6, settings=PACED, seed=71, long_bytes=600_000, expects=CHANGES,
         most_maps=5, **ALONE,  # The first, at most two for the deaths, and two for the return.
         faults=kill(3, *range(6), *range(12, 17), *range(24, 29)) +
         restart(8, *range(6), *range(12, 17), *range(24, 29), disk="empty")),
    long("split-for-a-while", 4, 4, 2, settings=PORT, seed=70, cut_off=range(16), **ALL_THREE,
         faults=(cut(2, 1.5, border(4, 4, range(4))) + cut(5, 5, border(4, 4, range(8))) +
                 stall(11, 1.5, border(4, 4, [5, 6])))),
    long("evicted-and-isolated", 4, 4, 2, settings=PACED, seed=63, cut_off=(0, 1, 10), forks=True,
         isolation_seconds=4, expects=(*EVICTS, "isolated"), **ALL_THREE,
         faults=cut(2.5, 9, border(4, 4, [0, 1])) + pause(3, 7.5, 10)),
] + [
    long(f"lossy-only-way-{name}", 1, 5, wrap=False, seed=73, settings=settings, patience=120,
         long_bytes=4_000_000, expects=("resent",), **ALONE,
         faults=trouble("corrupt", 0.5, 0, [(1, 2)], share=0.04) + pause(4, 0.1, 0))
    for name, settings in (("router", {"latency": "2ms"}), ("port", PORT), ("unpaced", UNPACED))
]

CROWDED = {"bandwidth": "40Mbit/s", "suspicion-timeout": "6s", "dead": "37,90,91,200"}
LARGE = [
    long(f"256-nodes-{forwarding}", 16, 16, seed=72, long_bytes=1_000_000, gone=(37, 90, 91, 200),
         settings={**CROWDED, "forwarding": forwarding}, expects=(*CHANGES, "resent"), patience=90,
         faults=(link_storm(72, [(node, node + step) for node in range(3, 220, 19)
                                 for step in (1, 16) if node % 16 < 15], 12) +
                 kill(8, *range(128, 144)) + restart(13, *range(128, 144))), **work)
    for forwarding, work in (("port", {"splits": "rows", "long_on": "world,rows"}),
                             ("router", ALONE))
]

DRAWN = (long_chaos, wandering_cuts, never_well, deaths_among_cuts, forced, evictions)

# No timeout can fire in it. Its resets go on for longer than its calls need to get going.
QUICK = long("quick", 3, 3, 2, seed=64, long_bytes=400_000, splits="rows", long_on="world,rows",
             settings={**PORT, "suspicion-timeout": "600s"}, isolation_seconds=600, patience=600,
             faults=trouble("flap", 0.5, 2, [(0, 1), (4, 7)], period="50ms"))

ALL = [*LONG, QUICK, *LARGE]
