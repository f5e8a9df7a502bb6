"""The other families' jobs again, with inputs that shrink and links slow enough to compress."""

import dataclasses
from collections.abc import Callable

import spare_scenarios
from job import Scenario
from long_scenarios import deaths_among_cuts, long_chaos
from mixed_scenarios import mixed
from scenarios import CHANGES, SLOW, TCP, cut, kills, link_storm, pause, restarts, stall, trouble

COMPRESSED = ("compressed",)


def _redrawn(name: str, seed: int, family: Callable[[int], Scenario]) -> Scenario:
    """The family's next job with emulated links, since real ones on loopback are too fast."""
    for draw in range(26_000 + 100 * seed, 26_100 + 100 * seed):
        job = family(draw)
        if job.settings.get("emulate") != "false" and job.settings.get("encrypt") != "true":
            break
    return dataclasses.replace(
        job, name=f"coding-{name}-{seed}", has_land=True, expects=(*job.expects, *COMPRESSED)
    )


def mixed_faults(seed: int) -> Scenario:
    mix = ("everything", "harmless", "restarts", "endings", "crowded")[seed % 5]
    job = _redrawn("mixed", seed, lambda draw: mixed(mix, draw))
    job.most_bytes = max(job.most_bytes, 250_000)
    job.settings["ports"] = 4 if seed % 3 == 2 else 1
    return job


def long_calls(seed: int) -> Scenario:
    """Every sum must have the bits that it has in a run with no faults and no compression."""
    return _redrawn("long", seed, (long_chaos, deaths_among_cuts, spare_scenarios.long_calls)[seed % 3])


def _job(name: str, settings: dict[str, str], expects: tuple[str, ...] = COMPRESSED) -> Scenario:
    """These all have one arithmetic, so their sums' bits are compared."""
    job = Scenario(f"coding-{name}", 4, 4, settings=settings, seed=70, has_land=True, expects=expects)
    job.most_bytes, job.splits, job.trades = 2_000_000, "rows,columns,odd", 8
    return job


def _struck(job: Scenario, faults: list[dict[str, object]]) -> Scenario:
    return dataclasses.replace(job, faults=faults)


def _crowded(name: str, settings: dict[str, str], expects: tuple[str, ...]) -> Scenario:
    """Outputs of over 2 MB are decoded past the cache."""
    job = _job(f"crowded-{name}", settings, (*COMPRESSED, *expects))
    return dataclasses.replace(job, on_one_core=True, most_bytes=6_000_000, splits="rows", patience=120)


QUICK = Scenario("quick-coding", 3, 3, seed=71, calls=40, has_land=True, splits="rows", patience=600)
QUICK.settings, QUICK.isolation_seconds = {"suspicion-timeout": "600s"}, 600
QUICK.strikes, QUICK.expects = {4: kills("started:12", "delivered:9")}, (*CHANGES, *COMPRESSED)

SPOILED = (
    trouble("corrupt", 2, 6, [(5, 6), (0, 4)], share=0.02)
    + trouble("flap", 3, 4, [(10, 11)], period="20ms")
    + trouble("slow", 4, 5, [(9, 13)], share=0.1)
    + cut(5, 4, [(0, 1)])
    + stall(10, 1.5, [(2, 3)])
    + pause(12, 1.8, 6)
)
LINKS = [(1, 2), (9, 13), (8, 11), (4, 5)]

LARGE: list[Scenario] = []
DRAWN = (mixed_faults, long_calls)
ALL = [
    QUICK,
    dataclasses.replace(_job("off", {**SLOW, "compress": "off"}, ()), calls=60),
    dataclasses.replace(_job("encrypted", {**TCP, "encrypt": "true"}, ()), calls=60),
    dataclasses.replace(_job("healthy", SLOW), calls=100, quiet=True),
    _struck(_job("troubled-links", SLOW, (*COMPRESSED, "resent")), SPOILED),
    _struck(
        _job("deaths", TCP, (*COMPRESSED, *CHANGES)),
        link_storm(70, LINKS, 8) + restarts(3, 1.3, [0, 6, 15, 6, 0]),
    ),
    _struck(_crowded("links", SLOW, ("resent",)), SPOILED),
    _struck(_crowded("deaths", SLOW, CHANGES), link_storm(70, LINKS, 8) + restarts(3, 2.5, [0, 6, 15, 6, 0])),
]
