"""Grids that wear out: combs on machines, changing rates, borrowers side by side and subgroups."""
import random

from job import Scenario
from long_scenarios import ALONE, HASTY, PACED, long, spare_links
from scenarios import (CHANGES, border, cut, kill, link_storm, pause, reset, restart, restarts,
                       timed, trouble)

COMBS = "allreduce=row-column,reduce=row-column,broadcast=scatter-collect-overlapped"
ALONG_COMBS = ("allreduce=row-column", "broadcast=scatter-collect-overlapped")
BORROWERS = ("most1,most2,rows", "most1,most2,most3", "most1,columns,odd")
BORROWING = (COMBS, "allreduce=snake,broadcast=snake,reduce=snake",
             "broadcast=tree,scatter=direct,allreduce=row-column")
PLACEMENTS = ("rows", "rows", "columns", "2", "2x2", "0-2,...", "nodes")


def wear(dice, links, seconds):
    """Rates change and recover, and packets are lost on the paths that flows then share."""
    faults, at = [], 1.5
    while at < 1.5 + seconds:
        some = dice.sample(links, min(len(links), dice.randint(1, 3)))
        for step in range(dice.randint(1, 3)):
            faults += timed("slow", at + 0.7 * step, links=some,
                            share=dice.choice((0.03, 0.1, 0.3, 0.5, 0.7)))
        other = [dice.choice(links)]
        faults += dice.choice((trouble("corrupt", at + 0.8, 1, other, share=0.02),
                               reset(at + 1.1, some), cut(at + 0.9, 0.6, other)))
        if dice.random() < 0.6:
            faults += timed("heal", at + 2.2, links=some)
        at += dice.choice((0.6, 1.5, 2.5))
    return faults


def _damage(dice, job, most_holes):
    """Makes holes, and gives a node and some links that the grid can lose as well."""
    links = None
    while not links:
        nodes = range(job.rows * job.columns)
        *job.gone, victim = dice.sample(nodes, 1 + dice.randint(0, most_holes))
        links = spare_links(dice, job, 8, [victim]) if spare_links(dice, job, 1) else None
    if job.gone:
        job.settings["dead"] = ",".join(map(str, job.gone))
    return victim, links


def combs(seed):
    """Each sum must have the bits that it has when no link is cut or slow."""
    dice = random.Random(seed)
    job = long(f"combs-{seed}", *dice.choice(((4, 6), (6, 4), (4, 8), (6, 6))),
               dice.choice((1, 1, 2)), wrap=seed % 3 != 2, seed=8000 + seed, long_bytes=1_000_000,
               patience=120, **ALONE)
    job.settings = {**PACED, "bandwidth": "100Mbit/s", "placement": dice.choice(PLACEMENTS),
                    "forwarding": ("router", "port")[seed % 2],
                    "transport": dice.choice(("auto", "tcp")), **dice.choice(({}, HASTY))}
    if seed % 4 != 3:
        job.settings["algorithms"], job.expects = COMBS, ALONG_COMBS
    victim, links = _damage(dice, job, 3)
    job.faults = wear(dice, links, 7) + cut(3, 0, links[:1]) + cut(5, 2, links[1:4])
    if dice.random() < 0.4:
        job.faults += kill(6, victim) + restart(8, victim)
    return job


def worn_node(seed):
    """All the links of one node are slow or lossy, so flows are spread over them."""
    dice = random.Random(seed)
    job = long(f"worn-{seed}", *dice.choice(((4, 4), (4, 5), (5, 5))), dice.choice((1, 2)),
               wrap=seed % 4 != 3, seed=8100 + seed, patience=120, expects=("slow", "resent"),
               **dice.choice((ALONE, ALONE, {"splits": "rows,most", "long_on": "world,rows,most"})))
    job.settings = {**PACED, "bandwidth": "100Mbit/s", "forwarding": ("router", "port")[seed % 2],
                    "placement": dice.choice(("1", "rows")),
                    "transport": dice.choice(("auto", "tcp"))}
    links = border(job.rows, job.columns, [dice.randrange(job.rows * job.columns)], job.wrap)
    job.faults = (timed("slow", 1, links=links, share=dice.choice((0.2, 0.4))) +
                  trouble("corrupt", 4, 4, links, share=0.01) +
                  link_storm(seed, spare_links(dice, job, 3), 7))
    return job


def borrowers(seed):
    """Communicators that lack a few nodes take turns to borrow, beside rows and short calls."""
    dice = random.Random(seed)
    job = long(f"borrowers-{seed}", *dice.choice(((6, 6), (6, 8), (5, 8))), (1, 2)[seed % 4 == 3],
               wrap=seed % 3 != 2, seed=8200 + seed, long_bytes=500_000, most_bytes=100_000,
               calls=8, splits=dice.choice(BORROWERS),
               long_on=dice.choice(("most1,most2,most3,world", "most1,most2,rows,columns")),
               long_misuse=dice.choice((0, 8)), patience=120, expects=CHANGES)
    job.settings = {**PACED, "bandwidth": "100Mbit/s", "placement": dice.choice(("1", "rows")),
                    "algorithms": dice.choice(BORROWING)}
    # The node in the middle gives out the turns.
    middle = (job.rows - 1) // 2 * job.columns + (job.columns - 1) // 2
    victim = dice.choice((0, middle, job.rows // 2 * job.columns + job.columns // 2))
    job.faults = (wear(dice, spare_links(dice, job, 8, [victim]), 7) + kill(4, victim) +
                  restart(6, victim) + restart(8.5, victim))
    return job


def subgroups(seed):
    """Members open them at different times, while nodes die, return or are evicted."""
    dice = random.Random(seed)
    job = Scenario(f"subgroups-{seed}", *dice.choice(((3, 4), (4, 4), (4, 5))), dice.choice((1, 2)),
                   seed=8300 + seed, splits=("idle", "idle,rows", "most,idle")[seed % 3],
                   most_bytes=200_000, misuse=dice.choice((0, 15)), settings={**PACED, **HASTY},
                   brief_splits=dice.choice((0, 12)), expects=(*CHANGES, "subgroup_returned"))
    victims = dice.sample(range(job.rows * job.columns), 5)
    job.faults = restarts(3, 1.3, victims[:3] * 2)
    job.strikes = {victims[3]: [f"kill:{dice.choice(('matched', 'prepared', 'committed'))}:40"]}
    job.faults += link_storm(seed, spare_links(dice, job, 3), 8)
    if seed % 2:
        job.faults += pause(5, 4.5, victims[4])
        job.cut_off = victims[4:]
    return job


def patient(seed):
    """With `evict-silent` off, nodes that are stopped or cut off for long keep their places."""
    dice = random.Random(seed)
    job = long(f"patient-{seed}", 4, 4, dice.choice((1, 2)), seed=8400 + seed, long_bytes=600_000,
               most_bytes=100_000, splits="rows,idle", long_on="world", expects=CHANGES,
               misuse=(0, 10)[seed % 2], isolation_seconds=60)
    job.settings = {**PACED, "evict-silent": "false", "suspicion-timeout": "1s",
                    "transport": dice.choice(("auto", "tcp"))}
    sleeper, hermit = dice.sample((0, 2, 8, 10), 2)
    job.faults = (pause(2, 4, sleeper) + restart(dice.choice((2.1, 4)), dice.choice((5, 15))) +
                  cut(7, 4, border(4, 4, [hermit]), dice.random() < 0.5) + restart(9, 7) +
                  cut(13, 3, border(4, 4, range(4))))
    return job


SMALL = [
    long("rows-return", 6, 8, seed=8500, long_bytes=800_000, **ALONE, patience=120,
         settings={**PACED, "placement": "rows", "algorithms": COMBS},
         expects=(*CHANGES, *ALONG_COMBS),
         faults=(timed("slow", 1, links=[(8, 16), (33, 34)], share=0.3) + kill(3, *range(16, 24)) +
                 restart(8, *range(16, 24), disk="empty") + restart(12, *range(8)))),
]

LARGE = [
    long("1024-worn", 32, 32, seed=8501, long_bytes=600_000, calls=8, gone=(530,), patience=120,
         splits="most", long_on="world,most", expects=(*CHANGES, *ALONG_COMBS),
         settings={"bandwidth": "10Mbit/s", "suspicion-timeout": "6s", "dead": "530",
                   "placement": "rows", "algorithms": COMBS},
         faults=(timed("slow", 6, links=border(32, 32, [300]), share=0.3) +
                 trouble("corrupt", 8, 0, border(32, 32, [700]), share=0.01) +
                 cut(10, 0, [(40, 41), (600, 632)]) + timed("slow", 12, links=[(5, 6)], share=0.1) +
                 kill(16, *range(64, 96)) + restart(26, *range(64, 96)) + pause(34, 0.1, 0))),
]

DRAWN = (combs, worn_node, borrowers, subgroups, patient)
ALL = SMALL + LARGE
