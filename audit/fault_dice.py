"""Adds random faults of each kind to a scenario, and leaves it a connected majority throughout."""

import random
from signal import SIGCONT, SIGKILL, SIGSTOP

import disks
import scenarios
from job import Scenario
from long_scenarios import spare_links

Link = tuple[int, int]
ENDINGS = ("exit", "exit_in_call", "exit_0_in_call", "_exit", "exec", "drop", "abandon")


class FaultDice:
    """Each public method adds one fault of its kind, at a time in seconds.

    Only the victims ever die or stay hidden for long, and only spare links are cut. Faults that may
    hide any node are short and take turns, so that together they stay harmless.
    """

    def __init__(self, job: Scenario, dice: random.Random) -> None:
        self.job, self.dice, self.hidden_until = job, dice, 0.0
        self.nodes = [node for node in range(job.rows * job.columns) if node not in job.gone]
        while True:
            row = dice.randrange(job.rows)
            self.victims = dice.choice(
                (
                    [node for node in self.nodes if node // job.columns == row],
                    dice.sample(self.nodes, max(1, len(self.nodes) // 3)),
                    [self.nodes[0], self.nodes[len(self.nodes) // 2]],  # Where leaders tend to be.
                    self.nodes[-1:],
                )
            )
            if 0 < 2 * len(self.victims) < len(self.nodes):
                if (spare := spare_links(dice, job, 8, self.victims)) is not None:
                    break
        self.spare: list[Link] = spare
        self.links = [link for node in self.nodes for link in self._around([node])]

    def _around(self, nodes: list[int]) -> list[Link]:
        links = scenarios.border(self.job.rows, self.job.columns, nodes, self.job.wrap)
        return [link for link in links if link[1] not in self.job.gone]

    def _doom(self, most: int = 1) -> list[int]:
        """A victim's way to the rest may lead through the others, so all are then exposed."""
        self.job.cut_off = tuple(self.victims)
        return self.dice.sample(self.victims, min(most, len(self.victims)))

    def _rank_of(self, node: int, first_place: int = 0) -> int:
        per_node = self.job.ranks_per_node
        return node * per_node + self.dice.randrange(first_place, per_node)

    def _take_a_turn(self, at: float, seconds: float) -> bool:
        if is_free := at > self.hidden_until + 1:
            self.hidden_until = at + seconds
        return is_free

    def _stop(self, at: float, seconds: float, rank: int) -> None:
        self.job.signals += ((at, rank, SIGSTOP), (at + seconds, rank, SIGCONT))

    def _trouble(self, kind: str, at: float, links: list[Link], **how: object) -> None:
        if self.job.by_hand is None:  # The launcher has fewer kinds, and slows only emulated links.
            kind = {"lose": "corrupt", "slow_port": "slow"}.get(kind, kind)
            how.pop("nodes", None)
            if kind == "slow" and self.job.settings["emulate"] == "false":
                return
        self.job.faults += scenarios.trouble(kind, at, self.dice.uniform(2, 8), links, **how)

    def _some_link(self) -> list[Link]:
        return [self.dice.choice(self.links)]

    def _slow_port(self, at: float, shares: tuple[float, ...]) -> None:
        nodes = [self.dice.choice(self.nodes)]
        self._trouble(
            "slow_port", at, self._around(nodes), nodes=nodes, share=self.dice.choice(shares)
        )

    def restart(self, at: float) -> None:
        nodes = self._doom(self.dice.choice((1, 1, 1, len(self.victims))))
        disk = self.dice.choice(disks.KINDS[: -1 if self.job.by_hand is None else None])
        if gap := self.dice.choice((0, 0, 0.02, 0.3, 1, 4)):
            self.job.faults += scenarios.kill(at, *nodes)
        self.job.faults += scenarios.restart(at + gap, *nodes, disk=disk)

    def kill_rank(self, at: float) -> None:
        self.job.signals += ((at, self._rank_of(*self._doom()), SIGKILL),)

    def end(self, at: float) -> None:
        self.job.orders += ((at, self._rank_of(*self._doom()), self.dice.choice(ENDINGS)),)

    def give_up(self, at: float) -> None:
        self.job.orders += ((at, self._rank_of(*self._doom()), self.dice.choice(ENDINGS[-2:])),)

    def fork(self, at: float) -> None:
        self.job.orders += ((at, self._rank_of(self.dice.choice(self.nodes)), "fork"),)

    def dawdle(self, at: float) -> None:
        self.job.orders += ((at, self._rank_of(self.dice.choice(self.nodes)), "dawdle"),)

    def long_pause(self, at: float) -> None:
        seconds = self.dice.choice((self.dice.uniform(2.7, 3.4), self.dice.uniform(2, 8)))
        self.job.faults += scenarios.pause(at, seconds, *self._doom())

    def partition(self, at: float) -> None:
        seconds = self.dice.uniform(*self.dice.choice(((0.3, 1.5), (2.7, 3.6), (4, 8))))
        links = self._around(self._doom(self.dice.choice((1, 2, len(self.victims)))))
        self.job.faults += scenarios.cut(at, seconds, links, self.dice.random() < 0.2)

    def pause(self, at: float) -> None:
        count = self.dice.choice((1, 1, 1, self.dice.randint(1, len(self.nodes))))
        if self._take_a_turn(at, seconds := self.dice.choice((self.dice.uniform(0.1, 1.9), 1.9))):
            self.job.faults += scenarios.pause(at, seconds, *self.dice.sample(self.nodes, count))

    def pause_local_rank(self, at: float) -> None:
        if self.job.ranks_per_node > 1:
            self._stop(at, self.dice.uniform(2, 6), self._rank_of(self.dice.choice(self.nodes), 1))

    def pause_launcher(self, at: float) -> None:
        """No pause may be under way, since the launcher would end it late."""
        if self.job.by_hand is None and self._take_a_turn(
            at, seconds := self.dice.uniform(0.1, 1.9)
        ):
            self._stop(at, seconds, -1)

    def stall(self, at: float) -> None:
        links = self.dice.choice((self._some_link(), self._around([self.dice.choice(self.nodes)])))
        if self._take_a_turn(at, seconds := self.dice.uniform(0.05, 1.2)):
            self.job.faults += scenarios.stall(at, seconds, links)

    def cut(self, at: float) -> None:
        if self.spare:
            links, one_way = [self.dice.choice(self.spare)], self.dice.random() < 0.3
            self.job.faults += scenarios.cut(at, self.dice.uniform(0.2, 8), links, one_way)

    def reset(self, at: float) -> None:
        self.job.faults += scenarios.reset(at, self._some_link())

    def flap(self, at: float) -> None:
        self._trouble("flap", at, self._some_link(), period=self.dice.choice(("150ms", "300ms")))

    def spoil(self, at: float) -> None:
        kind = self.dice.choice(("lose", "lose", "corrupt"))
        self._trouble(kind, at, self._some_link(), share=self.dice.choice((0.003, 0.01, 0.03)))

    def slow(self, at: float) -> None:
        share = self.dice.choice((0.02, 0.05, 0.1, 0.3, 0.6))
        self._trouble("slow", at, self._some_link(), share=share)

    def slow_many(self, at: float) -> None:
        links = [link for link in self.links if link[0] < link[1]]
        some = self.dice.sample(links, len(links) // 5)
        self._trouble("slow", at, some, share=self.dice.choice((0.1, 0.3, 0.6)))

    def slow_port(self, at: float) -> None:
        self._slow_port(at, (0.05, 0.2, 0.5))

    def crawl(self, at: float) -> None:
        self._trouble("slow", at, self._some_link(), share=self.dice.choice((0.0005, 0.002, 0.005)))

    def crawl_node(self, at: float) -> None:
        links = self._around([self.dice.choice(self.nodes)])
        self._trouble("slow", at, links, share=self.dice.choice((0.003, 0.01, 0.02)))

    def crawl_port(self, at: float) -> None:
        self._slow_port(at, (0.003, 0.01, 0.02))

    def hogs(self, at: float) -> None:
        how = {"count": self.dice.randint(1, 8), "duration": f"{self.dice.randint(2000, 8000)}ms"}
        self.job.faults += scenarios.timed("hogs", at, **how)
