"""What makes plans fast: early starts on borrowed links, short commits, and ways round holes."""
import random

from job import Scenario
from long_scenarios import ALONE, LINKS, PACED, long, spare_links
from scenarios import CHANGES, EVICTS, MISUSE, kill, kills, link_storm, restart, trouble

# All of these send through other nodes' routers.
BORROWING = ("broadcast=scatter-collect-overlapped,scatter=direct,reduce=fences",
             "broadcast=tree,scatter=direct,allreduce=ring",
             "broadcast=fences,reduce=fences,allreduce=snake",
             "broadcast=forked-chains,reduce=forked-chains,scatter=direct")
ROOTED = ("broadcast", "broadcast", "scatter", "scatter", "gather", "reduce", "allreduce")


def early_starts(seed):
    """Until the first split, data sets out before anyone knows that the calls agree."""
    dice = random.Random(seed)
    job = Scenario(f"early-{seed}", *dice.choice(((4, 4), (4, 8), (6, 6), (5, 7))),
                   dice.choice((1, 1, 2)), wrap=seed % 4 != 3, seed=5000 + seed, splits="",
                   brief_splits=(0, 25)[seed % 2], calls=64, misuse=3, camps=seed % 3 != 2,
                   only=ROOTED, skew_ms=(100, 0, 100, 10, 100)[seed % 5], expects=MISUSE,
                   least_bytes=1_000_000, most_bytes=dice.choice((1_000_000, 3_000_000)),
                   settings={**PACED, "algorithms": dice.choice(BORROWING),
                             "transport": dice.choice(("auto", "tcp"))})
    if dice.random() < 0.5:
        victim = dice.randrange(job.rows * job.columns)
        links = spare_links(dice, job, 4, [victim])
        job.faults = link_storm(seed, links, 4) + restart(3, victim) + restart(5, victim)
    return job


MOMENTS = ("started", "matched", "delivered", "prepared", "committed")


def first_splits(seed):
    """The first split ends early starts, and a node dies at some moment of it or just after."""
    dice = random.Random(seed)
    return Scenario(f"first-split-{seed}", 4, dice.choice((4, 6)), dice.choice((1, 2)), calls=16,
                    seed=7000 + seed, splits=("odd,rows", "")[seed % 2], brief_splits=4,
                    only=ROOTED, least_bytes=400_000, skew_ms=dice.choice((0, 40)), expects=CHANGES,
                    settings={**PACED, "algorithms": dice.choice(BORROWING)},
                    strikes={dice.randrange(16): kills(f"{dice.choice(MOMENTS)}:{1 + seed % 4}")})


def struck_gathers(seed):
    """Two roots, far apart, and one other member are struck at each moment of a commit."""
    dice = random.Random(seed)
    rows, columns = dice.choice(((4, 4), (4, 5), (5, 5)))
    ranks, stops = dice.choice((1, 1, 2)), seed % 3 == 2
    victims = (0, rows // 2 * columns + columns // 2, rows * columns - 1)
    job = Scenario(f"gathers-{seed}", rows, columns, ranks, wrap=seed % 2 == 0, seed=6000 + seed,
                   splits="", brief_splits=0, only=("gather", "gather", "reduce"), calls=120,
                   roots=tuple(node * ranks for node in victims[:2]), most_bytes=1_000_000,
                   least_bytes=(0, 300_000)[seed % 2], skew_ms=dice.choice((0, 5)),
                   settings=PACED, expects=CHANGES)
    for turn, node in enumerate(victims):
        points = [f"{moment}:{dice.randint(3, 14)}" for moment in dice.sample(MOMENTS, 5) * 2]
        job.strikes[node] = kills(*points)
        if stops:
            job.strikes[node] = [f"stop:{dice.choice(MOMENTS[2:])}:{10 + 30 * turn}"]
            job.nap_seconds, job.cut_off, job.expects = 4.5, victims, EVICTS
    return job


def damaged(name, rows, columns, seed, dead=(), victims=(), **rest):
    """Long calls with the cheapest plans, while links are troubled and more nodes come and go."""
    job = long(name, rows, columns, seed=seed, gone=tuple(dead), patience=120, **{**ALONE, **rest})
    job.settings = {"bandwidth": "100Mbit/s", **job.settings}
    if dead:
        job.settings["dead"] = ",".join(map(str, dead))
    job.faults = link_storm(seed, spare_links(random.Random(seed), job, 8, victims), 8)
    if victims:
        job.faults += kill(4, *victims) + restart(11, *victims)
    return job


SUM_ROUND_HOLES = ("allreduce=row-column",)
SUM_AND_BROADCAST = {"algorithms": "allreduce=row-column,broadcast=scatter-collect-overlapped"}
SMALL = [
    damaged("one-hole", 8, 8, 90, [27], settings=SUM_AND_BROADCAST, expects=SUM_ROUND_HOLES),
    damaged("holes-appear", 6, 16, 91, [0], [57], settings=SUM_AND_BROADCAST,
            expects=SUM_ROUND_HOLES),
    damaged("dead-rows", 8, 8, 92, range(16, 24), range(24, 32), settings=SUM_AND_BROADCAST,
            expects=("broadcast=scatter-collect-overlapped",)),
    damaged("odd-mesh", 7, 9, 93, victims=[31], wrap=False),
    damaged("thin-mesh", 3, 11, 94, ranks_per_node=2, wrap=False),
    damaged("odd-torus", 5, 7, 95, victims=range(7), ranks_per_node=2, settings=SUM_AND_BROADCAST),
    # Over such long links a packet is in its receiver's memory before it is due, and so unchecked.
    long("late-checks", 4, 4, settings={**PACED, "latency": "10ms"}, seed=98, **ALONE, patience=120,
         long_bytes=1_000_000, expects=("resent",),
         faults=[fault for turn, link in enumerate(LINKS * 2)
                 for fault in trouble("corrupt", 1 + turn, 0.9, [link], share=0.1)]),
    # Of the four ranks on a node, only the first copies its input while the data moves.
    long("in-place-failures", 4, 4, 4, settings={"bandwidth": "400Mbit/s"}, seed=96, **ALONE,
         long_bytes=8_000_000, long_misuse=2, calls=32, patience=120, expects=(*MISUSE, *CHANGES),
         faults=[fault for turn in range(12) for fault in restart(2 + 0.83 * turn, 5 * turn % 16)]),
] + [
    # Links are slow and ranks are late, so both camps send data before they are found out.
    Scenario(f"camps-{algorithm}", 4, 8, seed=99, splits="", brief_splits=0, only=(collective,),
             calls=40, misuse=3, camps=True, skew_ms=150, least_bytes=400_000, patience=120,
             settings={"bandwidth": "20Mbit/s", "algorithms": f"{collective}={algorithm}"},
             expects=("mismatch", f"{collective}={algorithm}"))
    for collective, algorithm in (("scatter", "direct"), ("broadcast", "tree"),
                                  ("broadcast", "scatter-collect-overlapped"),
                                  ("broadcast", "forked-chains"))
]

LARGE = [damaged("1024-nodes", 32, 32, 97, [530], [77], long_bytes=600_000, calls=8,
                 settings={**SUM_AND_BROADCAST, "bandwidth": "10Mbit/s", "suspicion-timeout": "6s"},
                 expects=SUM_ROUND_HOLES)]

DRAWN = (early_starts, first_splits, struck_gathers)
ALL = SMALL + LARGE
