"""Long collectives on several machines, whose TCP links share a window and dial again."""
import random

from job import Scenario
from long_scenarios import ALL_THREE, ALONE
from scenarios import CHANGES, EVICTS, kill, pause, restart, timed

PACED = {"bandwidth": "100Mbit/s", "latency": "100us"}
NARROW = {**PACED, "path-window": "64kB"}


def on_machines(name, rows, columns, ranks_per_node=1, **rest):
    return Scenario(f"machines-{name}", rows, columns, ranks_per_node, **{
        "machines": 4, "intake": "300mbit", "long_bytes": 1_500_000, "most_bytes": 2_000,
        "brief_splits": 0, "calls": 16, "patience": 120, **rest})


def lose(at, seconds, sender, machine, percent=100):
    return timed("lose_on_path", at, machine=machine, sender=sender, seconds=seconds,
                 percent=percent)


def connections(kind, at, seconds, sender, machine, count):
    return timed(f"{kind}_connections", at, machine=machine, sender=sender, seconds=seconds,
                 count=count)


def away(kind, at, seconds, machine):
    return timed(kind, at, machine=machine) + timed("bring_back", at + seconds, machine=machine)


def hold(kind, at, seconds, machine):
    return timed(kind, at, machine=machine, seconds=seconds)


def path_storm(seed, machines, start, seconds):
    """None of these may cost a node its place. A connection that stays dead must be replaced."""
    dice, faults, at = random.Random(seed), [], start
    while at < start + seconds:
        sender = dice.randrange(machines)
        path = sender, (sender + dice.choice((1, -1))) % machines
        faults += dice.choice((
            connections("drop", at, dice.choice((0.3, 1.5, 6)), *path, dice.randint(1, 2)),
            connections("reset", at, 1, *path, dice.randint(1, 8)),
            lose(at, dice.choice((0.05, 0.3, 0.8)), *path),
            lose(at, 0.8, *path, percent=dice.choice((1, 10))),
            hold(dice.choice(("freeze", "stop_launcher")), at, dice.choice((0.1, 0.8)), sender)))
        at += dice.choice((0.3, 0.9, 1.3))
    return faults


def machine_chaos(seed):
    """A machine is lost in one way after another, while its paths and the others' are troubled."""
    dice = random.Random(seed)
    job = on_machines(f"chaos-{seed}", *dice.choice(((4, 4), (4, 6), (4, 8), (8, 4))),
                      dice.choice((1, 1, 2)), wrap=dice.random() < 0.8, seed=4000 + seed,
                      intake=dice.choice(("150mbit", "400mbit", "")), long_bytes=800_000,
                      long_misuse=dice.choice((0, 10)), **dice.choice((ALONE, ALONE, ALL_THREE)))
    job.settings = {**PACED, "path-window": dice.choice(("auto", "16kB", "120kB")),
                    **dice.choice(({}, {}, {"forwarding": "port"}, {"emulate": "false"}))}
    victim = dice.choice(range(4) if job.wrap else (0, 3))  # The rest must stay connected.
    job.faults = path_storm(seed, 4, 2, 4)
    at = 13  # The storm's filters are gone by then, so none outlives its machine.
    for _ in range(2):
        seconds = dice.choice((0.2, 2, 8))
        job.faults += away(dice.choice(("power_off", "kill_launcher")), at, seconds, victim)
        job.faults += connections("reset", at + 0.1, 1, (victim + 1) % 4, (victim + 2) % 4, 4)
        at += seconds + dice.choice((0.5, 4))
    return job


SMALL = [
    on_machines(f"storm-{name}", 4, columns, ranks, settings=settings, seed=seed,
                faults=path_storm(seed, 4, 2, 10), **work)
    for name, seed, columns, ranks, settings, work in (
        ("wide", 80, 8, 1, PACED, ALONE),
        ("128-nodes", 88, 32, 1, {"bandwidth": "20Mbit/s", "path-window": "120kB"}, ALONE),
        ("narrow", 81, 8, 1, NARROW, ALL_THREE),
        ("unpaced", 82, 4, 2, {**NARROW, "emulate": "false", "encrypt": "true"}, ALL_THREE))
] + [
    on_machines("dead-paths", 4, 8, settings=NARROW, seed=83, expects=("resent",), **ALONE,
                faults=lose(2, 7, 1, 2) + lose(12, 7, 3, 0) + lose(12, 7, 0, 3)),
    # With no other links on its network, a link that loses packets is judged by itself.
    on_machines("a-node-each", 4, 4, 2, machines=16, seed=89, expects=CHANGES, **ALL_THREE,
                settings={**PACED, "emulate": "false"},
                faults=(lose(2, 12, 5, 6, percent=10) + lose(3, 9, 9, 13, percent=30) +
                        path_storm(89, 16, 2, 6) + away("power_off", 15, 5, 10))),
    on_machines("split-rows", 4, 6, machines=3, settings=NARROW, seed=79, expects=CHANGES, **ALONE,
                faults=path_storm(79, 3, 2, 6) + away("power_off", 15, 8, 1)),
    # What a dead or stopped node had in flight must not keep its machine's window shut.
    on_machines("nodes-die", 4, 8, 2, settings=NARROW, seed=84, expects=EVICTS, cut_off=(20,),
                **ALL_THREE,
                faults=(lose(2, 0.6, 1, 2) + kill(2.3, 8, 9, 10) + restart(6, 8, 9, 10) +
                        pause(8, 1.5, 16, 17, 18) + pause(10, 7, 20) +
                        restart(11, 0, disk="empty"))),
    on_machines("lost-and-back", 4, 8, settings=PACED, seed=85, expects=CHANGES, **ALONE,
                faults=(away("power_off", 3, 10, 0) + away("kill_launcher", 17, 0.3, 2) +
                        away("power_off", 22, 0.3, 1))),
    on_machines("frozen-and-cut-off", 4, 4, 2, settings=NARROW, seed=86, expects=EVICTS,
                cut_off=(*range(4), *range(8, 12)), **ALL_THREE,
                faults=(hold("freeze", 2, 9, 0) + hold("stop_launcher", 3, 18, 1) +
                        [each for other in (1, 3)
                         for each in lose(15, 10, other, 2) + lose(15, 10, 2, other)])),
]

LARGE = [
    on_machines("1024-nodes", 32, 32, machines=8, intake="", seed=87, long_bytes=400_000, calls=8,
                settings={"bandwidth": "10Mbit/s", "suspicion-timeout": "6s"}, expects=CHANGES,
                **ALONE, faults=(path_storm(87, 8, 10, 4) + away("kill_launcher", 21, 4, 3) +
                                 restart(17, 530))),
]

DRAWN = (machine_chaos,)
ALL = SMALL + LARGE
