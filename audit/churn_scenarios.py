"""Communicators come and go all the while, on slow and lossy links with emulation off.

Each node plans for itself, from what it still holds of earlier communicators and maps. So these
make the same rows and columns again and again, by splits and as subgroups, while the map changes.
"""
import random

from job import Scenario
from long_scenarios import HASTY, spare_links
from machine_scenarios import lose
from scenarios import CHANGES, UNPACED, cut, reset, restart, timed, trouble


def _churning(name, seed, dice, shapes, **rest):
    job = Scenario(f"{name}-{seed}", *dice.choice(shapes), dice.choice((1, 1, 2)), churns=True,
                   wrap=seed % 4 != 3, brief_splits=2, least_bytes=50_000, patience=60,
                   splits=dice.choice(("idle", "idle", "idle,most")), **rest)
    job.settings = {**UNPACED, "forwarding": ("port", "port", "router")[seed % 3], **HASTY}
    return job


def _new_maps(dice, links, start, seconds):
    """Short cuts, so that some members open a communicator before a new map and some after it."""
    return [fault for turn in range(2 * seconds)
            for fault in cut(start + turn / 2, 0.1, [dice.choice(links)])]


def _restarts(dice, victim, at):
    """They come late, since a subgroup fails for good once one of its members has been absent."""
    return restart(at, victim, disk=dice.choice(("kept", "empty"))) + restart(at + 2.5, victim)


def lossy(seed):
    """A link that keeps losing packets gets a lower rate in the map."""
    dice = random.Random(seed)
    job = _churning("churn", seed, dice, ((4, 4), (3, 5), (4, 5), (5, 4)), most_bytes=2_000_000)
    job.seed, job.expects = 9000 + seed, (*CHANGES, "resent", "subgroup_returned")
    victim = dice.randrange(job.rows * job.columns)
    links = spare_links(dice, job, 12, [victim])
    for link in links[::2]:
        at, seconds = dice.uniform(0.5, 3), dice.choice((0, 0, 5))
        job.faults += dice.choice((trouble("corrupt", at, seconds, [link], share=0.02),
                                   trouble("flap", at, seconds, [link], period="500ms")))
    job.faults += (_new_maps(dice, links[1::2], 2, 11) + reset(6, links) +
                   _restarts(dice, victim, 9))
    return job


def slow(seed):
    """Each node has a network of its own, and the kernel slows some links and drops packets."""
    dice = random.Random(seed)
    job = _churning("machines-churn", seed, dice, ((4, 4), (3, 4)), most_bytes=1_500_000)
    job.seed, job.expects = 9100 + seed, (*CHANGES, "slow", "subgroup_returned")
    job.machines, job.settings["bandwidth"] = job.rows * job.columns, "200Mbit/s"
    victim = dice.randrange(job.machines)
    *worn, lossy_link, one, other = spare_links(dice, job, 6, [victim])
    for link in worn:
        at = dice.uniform(1, 3)
        how = {"seconds": dice.choice((8, 18)), "mbit": dice.choice((8, 30))}
        for sender, machine in (link, link[::-1]):
            job.faults += timed("slow_path", at, machine=machine, sender=sender, **how)
    job.faults += (lose(4, 10, *lossy_link, percent=2) + _new_maps(dice, [one, other], 4, 14) +
                   _restarts(dice, victim, 14))
    return job


LARGE = []
DRAWN = (lossy, slow)
ALL = []
