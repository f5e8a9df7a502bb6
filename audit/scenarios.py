"""What is done to the jobs. Times are seconds from the start of the processes."""
import random
from signal import SIGCONT, SIGKILL, SIGSTOP

from job import Scenario

# Slow links keep data in flight most of the time, so that faults strike in the middle of it.
SLOW = {"bandwidth": "200Mbit/s", "latency": "100us"}
TCP = {**SLOW, "transport": "tcp"}
UNPACED = {"emulate": "false", "transport": "tcp"}
CHANGES = ("membership_changed",)
EVICTS = ("membership_changed", "evicted")
MISUSE = ("mismatch", "deadline_missed", "refused")
ALGORITHMS = ("", "", "broadcast=tree,allreduce=ring,scatter=direct,reduce=forked-chains",
              "broadcast=scatter-collect-overlapped,allreduce=row-column,allgather=row-column",
              "broadcast=snake,reduce=snake,allreduce=snake,reduce_scatter=ring",
              "broadcast=fences,reduce=fences,reduce_scatter=row-column",
              "broadcast=scatter-collect,allgather=ring")


def timed(kind, at, **rest):
    return [{"kind": kind, "after": f"{round(at * 1000)}ms", **rest}]


def kill(at, *nodes):
    return timed("kill", at, nodes=nodes)


def restart(at, *nodes, disk="kept"):
    return timed("restart", at, nodes=nodes, disk=disk)


def restarts(at, gap, nodes):
    return [fault for turn, node in enumerate(nodes) for fault in restart(at + turn * gap, node)]


def pause(at, seconds, *nodes):
    # The empty pause marks the end, so that the job does not stop before it.
    return (timed("pause", at, nodes=nodes, duration=f"{round(seconds * 1000)}ms") +
            timed("pause", at + seconds + 0.05, nodes=nodes[:1], duration="1ms"))


def cut(at, seconds, links, one_way=False):
    healing = timed("heal", at + seconds, links=links) if seconds else []
    return timed("cut", at, links=links, one_way=one_way) + healing


def reset(at, links):
    return timed("reset", at, links=links)


def stall(at, seconds, links):
    # The heal only marks the end.
    return (timed("stall", at, links=links, duration=f"{round(seconds * 1000)}ms") +
            timed("heal", at + seconds + 0.05, links=links[:1]))


def trouble(kind, at, seconds, links, **how):
    """A link that is corrupt, slow or flapping, for good if `seconds` is 0."""
    healing = timed("heal", at + seconds, links=links) if seconds else []
    return timed(kind, at, links=links, **how) + healing


def border(rows, columns, nodes, wrap=True):
    """The links out of `nodes`."""
    grid = Scenario("", rows, columns, wrap=wrap)
    return [(node, other) for node in nodes for step in ((0, 1), (1, 0), (0, -1), (-1, 0))
            if (other := grid.neighbour(node, step)) is not None and other not in nodes]


def inward(links):
    return [(other, node) for node, other in links]


def storm(seed, victims, links, sleepers, seconds):
    """Faults faster than recoveries. No node may depend on `victims` and `links` alone."""
    dice, faults, at = random.Random(seed), [], 3
    while at < 3 + seconds:
        kind = dice.choice(("restart", "restart", "cut", "pause"))
        if kind == "restart":
            faults += restart(at, *dice.sample(victims, dice.randint(1, 2)),
                              disk=dice.choice(("kept", "empty", "stale", "corrupt")))
        elif kind == "cut":
            faults += cut(at, dice.choice((0.005, 0.05, 0.5)), [dice.choice(links)],
                          dice.random() < 0.5)
        else:
            faults += pause(at, dice.choice((0.01, 0.1, 0.4)), dice.choice(sleepers))
        at += dice.choice((0.002, 0.01, 0.03, 0.2, 0.6))
    return faults


def link_storm(seed, links, seconds):
    """Troubles that overlap, and strike while the last one's streams are being taken up again."""
    dice, faults, at = random.Random(seed), [], 2
    while at < 2 + seconds:
        link, lasts = [dice.choice(links)], dice.choice((0.05, 0.5, 1.5))
        faults += dice.choice((
            reset(at, link), reset(at, dice.sample(links, 3)), stall(at, lasts, link),
            cut(at, lasts, link, dice.random() < 0.5),
            trouble("corrupt", at, lasts, link, share=dice.choice((0.01, 0.2))),
            trouble("slow", at, lasts, link, share=0.1),
            trouble("flap", at, lasts, link, period="20ms")))
        at += dice.choice((0.002, 0.03, 0.2, 0.45))
    return faults


def kills(*points):
    return [f"kill:{point}" for point in points]


# Its faults follow the job's progress, and no timeout can fire, so no clock decides its result.
QUICK = [
    Scenario(f"quick-{name}", 3, 3, ranks, calls=100, most_bytes=60_000, splits=splits,
             settings={"transport": name, "suspicion-timeout": "600s"}, isolation_seconds=600,
             strikes={1: kills("prepared:20", "admitted:1", "delivered:15"),
                      5: kills("frozen:1", "committed:12")},
             expects=CHANGES, patience=600)
    for name, ranks, splits in (("auto", 2, "rows,odd"), ("tcp", 1, "columns,twin"))
]

TOP = range(4)  # The first row of a 4x4 grid.
SMALL = [
    Scenario("healthy", 4, 4, settings=SLOW, calls=300, splits="rows,columns,odd,twin", misuse=40,
             expects=MISUSE),
    Scenario("cuts-only-delay", 4, 4, settings=SLOW, seed=2, faults=(
        cut(3, 0, [(0, 1), (5, 9), (6, 7)]) + cut(4, 0.02, [(10, 11)]) +
        cut(7.5, 4.5, [(12, 0), (14, 13)], one_way=True) + cut(12.5, 0.3, border(4, 4, [10])) +
        pause(14, 1.8, 3, 4, 15))),
    Scenario("bits-on-a-tree", 4, 4, seed=3, calls=200, splits="rows,columns,odd", settings={
        **SLOW, "cut": ",".join(f"{node}-{(node + 4) % 16}" for node in range(16) if node % 4)}),
    Scenario("restarts", 4, 4, settings=TCP, seed=4, gone=(0,), expects=(*CHANGES, "root_gone"),
             faults=(kill(3, 0) + restart(4, 5, disk="empty") + restart(4.01, 6, disk="stale") +
                     kill(5, 9, 10) + restart(7, 9, disk="corrupt") + restart(7.003, 10) +
                     restart(8, 12, 13, 14, 15) + restart(9, 2, disk="full") +
                     restart(10, 5) + restart(10.05, 5) + restart(10.1, 5))),
    Scenario("death-during-a-pause", 3, 4, 2, settings=SLOW, seed=5, expects=CHANGES, faults=(
        pause(3, 1.8, 0) + restart(3.2, 1) + pause(7, 1.8, 5, 6) +
        restart(7.001, 9, disk="stale"))),
    Scenario("long-pauses", 3, 4, 3, settings=SLOW, seed=6, cut_off=(0, 6, 7), expects=EVICTS,
             faults=pause(3, 5, 0) + pause(10, 3.05, 6) + pause(10.1, 3.3, 7)),
    Scenario("partition", 4, 4, settings=TCP, seed=7, cut_off=TOP,
             expects=(*EVICTS, "logged_wait"), faults=cut(3, 11, border(4, 4, TOP))),
    Scenario("partition-until-isolated", 4, 4, 2, settings=SLOW, seed=8, cut_off=TOP,
             isolation_seconds=5, expects=(*CHANGES, "isolated"),
             faults=cut(3, 12, border(4, 4, TOP))),
    Scenario("deaf-and-mute", 4, 4, settings=SLOW, seed=9, cut_off=(0, 10), expects=EVICTS, faults=(
        cut(3, 9, border(4, 4, [0]), True) + cut(3.5, 9, inward(border(4, 4, [10])), True))),
    Scenario("even-halves", 4, 4, settings=SLOW, seed=10, cut_off=range(16),
             expects=("logged_wait",), faults=cut(3, 9, border(4, 4, range(8)))),
    Scenario("majority-lost", 3, 4, settings=SLOW, seed=11, isolation_seconds=2, stalls=True,
             patience=10, expects=("isolated",),
             faults=pause(2.9, 0.5, *range(12)) + kill(3, *range(7)) +
             restart(5, *range(7), disk="stale")),
    Scenario("half-restarted", 3, 4, settings=SLOW, seed=11, expects=CHANGES,
             faults=pause(2.9, 0.5, *range(12)) + kill(3, *range(6, 12)) +
             restart(5, *range(6, 12), disk="stale")),
    Scenario("lowest-half-restarted", 3, 4, settings=SLOW, seed=11, expects=CHANGES,
             faults=pause(2.9, 0.5, *range(12)) + kill(3, *range(6)) +
             restart(5, *range(6), disk="stale")),
    Scenario("one-of-two-restarted", 1, 2, 2, settings=TCP, seed=11, splits="odd", expects=CHANGES,
             faults=restart(3, 1)),
    Scenario("shrinking-line", 1, 7, wrap=False, settings=TCP, seed=12, gone=(0, 1, 4, 5, 6),
             expects=CHANGES, splits="odd",
             faults=kill(2, 5, 6) + kill(9, 0) + kill(10, 1) + kill(11, 4)),
    # Nobody sees node 6 die, so the map that would leave it out still waits when 0 and 1 die too.
    Scenario("deaths-behind-a-death", 1, 7, wrap=False, seed=12, splits="odd", stalls=True,
             settings={**TCP, "suspicion-timeout": "8s"}, isolation_seconds=2, patience=15,
             expects=("isolated",), faults=kill(2, 5, 6) + kill(3, 0) + kill(4, 1)),
    Scenario("damaged-mesh", 4, 5, 2, wrap=False, seed=13, gone=(7, 13), cut_off=(0,),
             settings={**SLOW, "dead": "7,13", "cut": "10-11"}, splits="rows,columns,odd",
             expects=EVICTS, faults=kill(3, 1, 5) + restart(10, 1, 5) + restart(12, 19)),
    Scenario("unpaced", 3, 5, 2, seed=14, settings=UNPACED, most_bytes=2_000_000,
             expects=CHANGES, faults=storm(14, [0, 8], [(1, 2), (11, 6)], [3, 14], 5)),
    Scenario("long-vectors", 4, 4, seed=15, most_bytes=12_000_000, splits="twin", expects=CHANGES,
             faults=cut(3, 0, [(0, 4)]) + restart(8, 6) + cut(10, 0.1, [(2, 3)])),
    Scenario("death-at-the-end", 3, 3, 2, settings=SLOW, seed=16, dies_at_end=9, splits="",
             calls=60, exit_code=137),
    Scenario("misuse-under-faults", 4, 4, 2, settings=SLOW, seed=17, misuse=25,
             expects=MISUSE + CHANGES,
             faults=restart(4, 3) + restart(6, 8, 9) + cut(7, 0.1, [(0, 1)]) + restart(9, 0)),
    Scenario("deadlines-in-slow-recoveries", 1, 7, seed=40, misuse=6, splits="columns,odd",
             cut_off=(5,), expects=MISUSE,
             settings={**SLOW, "heartbeat": "50ms", "suspicion-timeout": "1s"},
             faults=[fault for turn in range(4) for fault in pause(2 + 2 * turn, 1.5, 5)]),
    Scenario("deadlines-behind-cuts", 3, 3, seed=41, misuse=4, cut_off=range(9), expects=MISUSE,
             settings={**SLOW, "heartbeat": "50ms", "suspicion-timeout": "400ms"},
             splits="rows,columns,odd",
             faults=[fault for node in range(9)
                     for fault in cut(1 + 1.2 * node, 0.5, border(3, 3, [node]))]),
    Scenario("stopped-in-commit", 3, 4, settings=SLOW, seed=18, calls=200, nap_seconds=4.5,
             cut_off=(0, 5, 10), expects=EVICTS,
             strikes={0: ["stop:prepared:40"], 5: ["stop:committed:120"],
                      10: ["stop:delivered:200"]}),
    Scenario("stopped-in-recovery", 3, 4, settings=TCP, seed=19, calls=150, nap_seconds=4.5,
             cut_off=(0, 5, 11), expects=EVICTS,
             strikes={2: kills("matched:30", "started:30", "prepared:30"), 0: ["stop:accepted:2"],
                      5: ["stop:installed:3"], 11: ["stop:frozen:6"]}),
    Scenario("stopped-in-start-up", 3, 4, settings=TCP, seed=19, calls=150, nap_seconds=4.5,
             cut_off=(0, 5, 11), expects=CHANGES,
             strikes={2: kills("matched:30", "started:30", "prepared:30"), 0: ["stop:accepted:1"],
                      5: ["stop:installed:1"], 11: ["stop:frozen:1"]}),
    Scenario("nuisances", 3, 4, 2, settings=TCP, seed=25, nuisances=True, expects=CHANGES,
             faults=restart(3, 4) + cut(4, 0.1, [(0, 1)])),
    Scenario("one-process-killed", 3, 4, 3, settings={**SLOW, "restarts": 2}, seed=26,
             cut_off=(1, 6), expects=CHANGES,
             signals=((3, 4, SIGKILL), (5, 18, SIGKILL), (7, 5, SIGKILL))),
    Scenario("one-process-stopped", 3, 4, 3, settings=SLOW, seed=27, cut_off=(6,), expects=EVICTS,
             isolation_seconds=2,
             signals=((3, 18, SIGSTOP), (10, 18, SIGCONT), (11, 4, SIGSTOP), (15, 4, SIGCONT))),
    Scenario("everyone-paused", 3, 4, 2, settings=SLOW, seed=28, cut_off=range(12),
             faults=pause(3, 5, *range(12)) + pause(9, 4, *range(7))),
    Scenario("two-nodes", 1, 2, 3, settings=SLOW, seed=29,
             expects=("logged_wait",), faults=cut(2, 6, [(0, 1)]) + pause(10, 5, 1)),
    Scenario("evicted-with-cuts", 3, 4, settings=SLOW, seed=34, cut_off=(5,), expects=EVICTS,
             faults=pause(2, 5, 5) + cut(2, 0, [(0, 3)])),
    Scenario("bad-wires", 4, 4, settings=TCP, seed=35, bad_wires=True, expects=("spoiled",),
             faults=pause(10, 0.1, 0)),
    Scenario("rolling-restart", 3, 4, 2, settings=SLOW, seed=36, expects=CHANGES,
             faults=restarts(2, 0.3, [*range(12)] * 2)),
    Scenario("restarts-at-the-start", 4, 4, 2, settings=SLOW, seed=37,
             faults=restarts(0.01, 0.01, [0, 5, 10, 15] * 8)),
    Scenario("deaths-while-leaving", 3, 4, 2, settings={**SLOW, "restarts": 0}, seed=38,
             exit_code=137, gone=(0, 6), strikes={0: kills("leaving:1"), 6: kills("leaving:1")}),
    Scenario("changes-pile-up", 3, 4, 2, settings=SLOW, seed=39, idle=6,
             splits="rows,columns,odd,twin", expects=CHANGES,
             faults=restarts(2, 0.15, [0, 1, 6, 2, 2, 6, 1] * 9)),
    Scenario("troubled-links", 4, 4, settings=SLOW, seed=42, most_bytes=4_000_000, faults=(
        reset(2, [(0, 1)]) + trouble("corrupt", 3, 4, [(5, 6)], share=0.01) +
        trouble("slow", 4, 0, [(9, 13)], share=0.1) +
        trouble("flap", 6, 4, [(10, 11)], period="20ms") +
        stall(11, 1.8, [(node, node + 4) for node in TOP]))),
    Scenario("troubled-links-with-no-way-round", 1, 5, 2, wrap=False, settings=TCP, seed=43, faults=(
        trouble("corrupt", 2, 6, [(0, 1)], share=0.01) + trouble("slow", 3, 6, [(1, 2)], share=0.1) +
        trouble("flap", 4, 4, [(2, 3)], period="20ms") + stall(10, 1.5, [(3, 4)]))),
    Scenario("deaths-beside-troubled-links", 4, 4, settings=SLOW, seed=44, expects=CHANGES,
             most_bytes=2_000_000, splits="rows,columns,odd", faults=(
                 link_storm(44, [(1, 2), (9, 13), (8, 11), (4, 5)], 8) +
                 restarts(3, 1.3, [0, 6, 15, 6, 0]))),
    Scenario("one-node", 1, 1, 5, seed=32, calls=300, misuse=60),
    Scenario("ring", 5, 1, 2, settings=SLOW, seed=33, expects=CHANGES,
             faults=restart(2, 0) + restart(4, 2) + cut(6, 0, [(3, 4)])),
] + [
    Scenario(f"storm-{seed}", 4, 4, ranks, settings=settings, seed=seed, expects=CHANGES,
             faults=storm(seed, [0, 6, 15], [(1, 2), (9, 13), (8, 11)], [4, 10, 13], 9))
    for seed, ranks, settings in ((20, 1, SLOW), (21, 2, TCP), (22, 3, SLOW))
] + [
    Scenario(f"link-storm-{seed}", 4, 4, ranks, settings=settings, seed=seed, most_bytes=3_000_000,
             splits="rows,columns,odd",
             faults=link_storm(seed, [(0, 1), (1, 5), (6, 7), (9, 13), (8, 11), (10, 14)], 9))
    for seed, ranks, settings in ((45, 1, SLOW), (46, 2, TCP))
] + [
    # The first map waits for a stopped node. Only once others hold it can the node be left out.
    Scenario(f"stopped-at-first-{point}", 3, 4, settings=TCP, seed=19, calls=60, nap_seconds=4.5,
             cut_off=(5,), strikes={5: [f"stop:{point}:1"]})
    for point in ("frozen", "reported", "accepted", "installed", "admitted")
] + [
    # Mismatches and missed deadlines keep recoveries coming, for the strikes inside them.
    Scenario(f"struck-{seed}", 3, 4, ranks, settings=settings, seed=seed, misuse=40,
             expects=CHANGES,
             strikes={
                 0: kills("committed:25", "admitted:1", "prepared:9", "installed:2", "proposed:1"),
                 5: kills("accepted:2", "delivered:11", "reported:2", "borrowed:1", "failed:2"),
                 3: kills("link_down:1", "decided:3", "link_up:2", "matched:17", "frozen:2")})
    for seed, ranks, settings in ((23, 1, SLOW), (24, 2, TCP))
]


def chaos(seed):
    """A random job with timeouts so short that most of its faults can evict a node."""
    dice = random.Random(seed)
    job = Scenario(f"chaos-{seed}", *dice.choice(((3, 3), (3, 5), (4, 4), (2, 7), (6, 3), (5, 5))),
                   ranks_per_node=dice.choice((1, 1, 2)), wrap=dice.random() < 0.7, seed=seed,
                   splits=dice.choice(("", "twin", "rows,columns", "odd,rows")),
                   most_bytes=dice.choice((5_000, 300_000, 1_500_000)),
                   misuse=dice.choice((0, 0, 60)),
                   brief_splits=dice.choice((0, 4, 12)), idle=(0, 15)[seed % 2])
    job.settings = {**SLOW, "transport": dice.choice(("auto", "tcp")), "heartbeat": "50ms",
                    "suspicion-timeout": "400ms", "emulate": dice.choice(("true", "true", "false"))}
    if algorithms := dice.choice(ALGORITHMS):
        job.settings["algorithms"] = algorithms
    job.cut_off = nodes = range(job.rows * job.columns)
    victim = dice.choice(nodes)
    for at in sorted(dice.uniform(1.5, 7) for _ in range(20)):
        some, seconds = dice.sample(nodes, dice.randint(1, 3)), dice.choice((0.05, 0.35, 0.45, 0.9,
                                                                             1.5))
        links = border(job.rows, job.columns, some, job.wrap)
        job.faults += dice.choice((
            restart(at, victim), pause(at, seconds, *some), cut(at, seconds, links),
            cut(at, seconds, dice.choice((links, inward(links))), one_way=True),
            cut(at, 2 * seconds, dice.sample(links, 2))))
    return job


RANK_3_DIES = {"ranks_per_node": 2, "gone": (1,), "cut_off": (1,), "exit_code": 137}
TIMELESS = {"ranks_per_node": 2, "settings": {"suspicion-timeout": "600s"},
            "isolation_seconds": 600, "patience": 600}
CORNERS = [
    Scenario(name, **{"rows": 3, "columns": 3, "corner": True, "isolation_seconds": 2, **rest})
    for name, rest in {
        "wrong-calls": TIMELESS,
        "subtle-mismatches": TIMELESS,
        "special-floats": {"ranks_per_node": 2},
        "deep-pipeline": {"rows": 1, "ranks_per_node": 2},
        "many-communicators": {"rows": 2, "gone": (5,), "cut_off": (5,), "exit_code": 137},
        "colliding-names": TIMELESS,
        "forked-child": {"ranks_per_node": 2},
        "early-leaver": {},
        "one-row-works-late": {},
        "slow-rank": {"ranks_per_node": 2},
        "never-reopened": {"settings": {"restarts": 1}, "cut_off": (4,)},
        "other-settings": {"rows": 1, "columns": 2, "settings": {"start-timeout": "10s"}},
        "big-buffers-stay-alive": {"rows": 1, "settings": {"suspicion-timeout": "1s"}},
        "far-behind": {"ranks_per_node": 2},
        "memory-during-a-wait": {"rows": 1, "ranks_per_node": 2},
        "beyond-four-gigabytes": {"rows": 1, "columns": 2, "settings": UNPACED},
        "exit-with-a-call-open": RANK_3_DIES,
        "exit-destroys-a-buffer": RANK_3_DIES,
        "unreadable-input": {**RANK_3_DIES, "segfaults": 3, "exit_code": 139},
        "unwritable-output": {**RANK_3_DIES, "segfaults": 3, "exit_code": 139},
        "many-maps": {"rows": 1, "patience": 200},
        "memory-during-a-wait+faults": {"rows": 2, "columns": 2, "faults": (
            trouble("flap", 1, 9, [(0, 1)], period="50ms") + stall(3, 1.5, [(2, 3)]))},
        "memory-during-a-wait+pauses": {"rows": 2, "columns": 2, "ranks_per_node": 2, "faults": (
            pause(2.8, 1.9, 3) + pause(8.5, 1.9, 0))},
        "beyond-four-gigabytes+faults": {
            "rows": 1, "columns": 2, "settings": UNPACED,
            "faults": trouble("flap", 1, 0, [(0, 1)], period="200ms")},
        "missing-node": {"settings": {"start-timeout": "4s"}},
    }.items()
]

# These show a breach that has not been mended, and are played only when asked for by name.
OPEN = []

# Hundreds of processes to a few cores need longer timeouts, as a user would give them.
CROWDED = {"bandwidth": "100Mbit/s", "suspicion-timeout": "6s"}
LARGE = [
    Scenario("1024-nodes", 32, 32, settings=CROWDED, seed=30, most_bytes=200_000, gone=(530,),
             cut_off=(77,), expects=EVICTS, splits="rows", patience=90, faults=(
                 kill(14, 530) + restart(16, 0, 1023, disk="stale") + pause(18, 1.5, 300) +
                 cut(21, 0, [(40, 41), (600, 632)]) + pause(21, 11, 77))),
    Scenario("1024-ranks-on-tcp", 16, 16, 4, settings={**CROWDED, "transport": "tcp"}, seed=31,
             most_bytes=200_000, cut_off=(17, 18), expects=EVICTS, splits="odd", patience=90,
             faults=(
                 restart(9, *range(32, 48), disk="empty") + cut(12, 16, border(16, 16, [17, 18])) +
                 cut(12, 0, [(200, 201)], one_way=True))),
]

ALL = QUICK + SMALL + CORNERS + LARGE
