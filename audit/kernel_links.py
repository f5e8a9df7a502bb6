"""Troubles real TCP links by the kernel's own means, inside a private network namespace.

Each side of each node has an address of its own on loopback, so a packet shows its link and
direction.
"""

import subprocess
from collections.abc import Iterator
from typing import Any

Fault = dict[str, Any]  # As a [[fault]] table of the launcher's.
SIDES = {"east": (0, 1), "south": (1, 0), "west": (0, -1), "north": (-1, 0)}
UNLIMITED = 20_000_000_000
PORT = 4  # In the place of a side: all four together.


def run(*command: str, script: str = "") -> None:
    subprocess.run(command, input=script + "\n", text=True, check=True, stdout=subprocess.DEVNULL)


def _address(node: int, side: int) -> str:
    return f"127.{10 + side}.{node // 200}.{node % 200 + 1}"


def _lane(node: int, side: int) -> str:
    return f"1:{0x1000 + 5 * node + side:x}"


def _limit(verb: str, node: int, side: int, rate: int) -> str:
    parent = "1:" if side == PORT else _lane(node, PORT)
    rates = f"rate {rate}bit burst 32k" if side == PORT else f"rate 8000bit ceil {rate}bit"
    where = f"dev lo parent {parent} classid {_lane(node, side)}"
    return f"class {verb} {where} htb {rates} cburst 32k quantum 16000"


class KernelLinks:
    def __init__(
        self, behind: dict[tuple[int, int], int], mbit: int, shaped: bool, queue_bytes: int
    ) -> None:
        """`behind` gives the neighbour at each (node, side) that has a link."""
        self.behind, self.nominal = behind, mbit * 1_000_000
        self.healthy = self.nominal if shaped else UNLIMITED
        self.rates: dict[tuple[int, int], int] = {}
        self.nodes = sorted({node for node, _ in behind})
        lines = ["qdisc add dev lo root handle 1: htb"]
        lines += [_limit("add", node, PORT, self.healthy) for node in self.nodes]
        for node, side in behind:
            lane = _lane(node, side)
            lines.append(_limit("add", node, side, self.healthy))
            lines.append(f"qdisc add dev lo parent {lane} bfifo limit {queue_bytes}")
            for end in (f"src {_address(node, side)}", f"dst {self._far_end(node, side)}"):
                lines.append(f"filter add dev lo parent 1: prio 1 u32 match ip {end} flowid {lane}")
        run("ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_size", "16000")
        run("tc", "-batch", "-", script="\n".join(lines))

    def _far_end(self, node: int, side: int) -> str:
        return _address(self.behind[node, side], (side + 2) % 4)

    def addresses(self) -> str:
        """The text of the `addresses` file."""
        lines = []
        for node in self.nodes:
            sides = [(side, name) for side, name in enumerate(SIDES) if (node, side) in self.behind]
            own = " ".join(f"{name}={_address(node, side)}:7100" for side, name in sides)
            lines.append(f"{_address(node, 9)}:7100 {own}\n")
        return "".join(lines)

    def _senders(self, fault: Fault) -> Iterator[tuple[int, int]]:
        """Each (node, side) whose outgoing packets the fault troubles."""
        ways = {tuple(link) for link in fault["links"]}
        ways |= {way[::-1] for way in ways if not fault.get("one_way")}
        return (end for end, other in self.behind.items() if (end[0], other) in ways)

    def show(self, faults: list[Fault]) -> None:
        """Makes the network have exactly these faults."""
        rules, rates = [], {}
        for fault in faults:
            share = fault.get("share", 1)
            some = f"numgen random mod 10000 < {int(share * 10000)}"
            harm = {
                "cut": "drop",
                "stall": "drop",
                "lose": f"{some} drop",
                "corrupt": f"meta length > 110 {some} @th,640,8 set 0x5a",
            }.get(fault["kind"])
            if fault["kind"] == "slow_port":
                rates[fault["nodes"][0], PORT] = int(self.nominal * share)
            for node, side in self._senders(fault):
                if fault["kind"] == "slow":
                    rates[node, side] = int(self.nominal * share)
                elif harm:
                    rules.append(f"ip saddr {_address(node, side)} {harm}")
                    rules.append(f"ip saddr 127.0.0.1 ip daddr {self._far_end(node, side)} {harm}")
        chain = ["chain in {", "type filter hook input priority 0;", *rules, "}"]
        run("nft", "-f", "-", script="\n".join(["flush ruleset", "table ip faults {", *chain, "}"]))
        changed = {end for end, _ in self.rates.items() ^ rates.items()}
        lines = (_limit("change", end[0], end[1], rates.get(end, self.healthy)) for end in changed)
        run("tc", "-batch", "-", script="\n".join(lines))
        self.rates = rates

    def reset(self, fault: Fault) -> None:
        for end in self._senders(fault):
            command = ["ss", "-K", "-t", "state", "established", "dst", _address(*end)]
            subprocess.run(command, capture_output=True)
