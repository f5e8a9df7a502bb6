"""Draws a job from a seed: its grid, settings, program and faults."""
import random
from dataclasses import dataclass, field

# Seeds 2n and 2n+1 share their settings, so that their sums' bits can be compared.
FAMILIES = ["mixed", "churn", "restarts", "deadlines", "harmless", "endings", "mixed", "crawl", "edges",
            "churn", "restarts", "starved", "memory", "storm", "patient", "halves", "recurring", "operations", "worn", "endings", "calm",
            "hasty", "crowded", "frenzy"]
SHAPES = [(2, 2), (1, 5), (6, 1), (2, 3), (3, 3), (3, 3), (2, 7), (3, 4), (4, 4), (4, 4), (5, 3), (4, 5),
          (5, 5), (7, 3), (6, 6), (5, 7)]
ALGORITHMS = {
    "broadcast": "spanning-tree tree scatter-collect scatter-collect-overlapped fences forked-chains snake tree-packing line ring",
    "allreduce": "spanning-tree row-column row-column-halves snake tree-packing line ring",
    "reduce": "spanning-tree fences forked-chains row-column snake tree-packing ring",
    "allgather": "spanning-tree row-column snake tree-packing ring",
    "reduce_scatter": "spanning-tree row-column snake tree-packing ring",
    "scatter": "spanning-tree direct line",
}
POINTS = "started resumed matched borrowed delivered prepared committed failed link_down frozen reported " \
         "proposed accepted decided installed admitted".split()

LINK_FAULTS = dict(cut=3, slow=3, lossy=2, reset=1, stall=2, corrupt=1, flap=1, port=2)
NODE_FAULTS = dict(kill=4, kill_rank=1, long_pause=2, partition=2, kill_row=1, even_split=0.5, long_cut=1)
DELAYS = dict(pause=3, pause_many=1, pause_local=2, pause_launcher=0.5, slow_combine=0.3)
ENDINGS = dict(exit_thread=2, exit_in_call=2, exit_0_in_call=2, drop=2, abandon=2, exit_at_once=1.5, exec=1.5, fork=1)
WEIGHTS = {
    "mixed": {**LINK_FAULTS, **NODE_FAULTS, **DELAYS, "abandon": 0.5},
    "large": {**LINK_FAULTS, **NODE_FAULTS, **DELAYS},
    "harmless": {**LINK_FAULTS, **DELAYS},
    "churn": dict(slow=6, lossy=3, port=2, cut=1, flap=1),
    "deadlines": dict(stall=4, pause=3, cut=2, slow=1, pause_local=1, kill=0.5),
    "restarts": dict(kill=8, kill_rank=1, kill_row=2, abandon=2, cut=1, pause=1),
    "endings": {**ENDINGS, "pause": 1, "slow": 1},
    "crawl": dict(crawl=4, crawl_port=2, crawl_node=2),
    "starved": dict(hogs=1),
    "edges": dict(kill=1, pause=1),
    "memory": dict(pause=3, pause_local=1, stall=1, long_pause=0.5),
    # Short timeouts, and pauses and partitions of any extent. Nothing dies, so all must come back.
    "storm": dict(pause_many=3, pause=3, scatter=4, partition=2, long_cut=3, reset=1, slow=1, pause_local=1),
    # With `evict-silent` off, only a death may change the members.
    "patient": dict(long_pause=3, partition=3, scatter=1, long_cut=2, pause_local=1, pause=1, kill=1, slow=1),
    # Exactly half of the nodes are killed at once, and restarted. A set piece kills the half with node 0.
    "halves": dict(kill_half=4, pause=1, reset=0.5),
    # Nodes that stall in turn, or links that flap, for the whole job. See draw_recurring().
    "recurring": {},
    # Large custom elements, shared scratch space, slow operations and exceptions.
    "operations": dict(slow_combine=2, cut=3, kill=1, pause=1, slow=1),
    # A fifth of the links are slow at once, which makes planning dear.
    "worn": dict(many_slow=2, kill=1, cut=1),
    # Deadlines of a few milliseconds, which race with success and interrupt other communicators.
    "hasty": dict(kill=1, abandon=1, pause=1, reset=1),
    # Few nodes of many ranks.
    "crowded": dict(pause=2, pause_local=3, long_pause=2, kill_rank=1, slow_combine=1, **ENDINGS),
    # Evictions as often as a majority allows, with many requests open.
    "frenzy": dict(abandon=6, drop=3, kill=2, reset=2),
    "calm": {},
}


class Grid:
    def __init__(self, rows, columns, wrap):
        self.rows, self.columns, self.wrap = rows, columns, wrap
        self.nodes = range(rows * columns)
        self.near = [sorted({self.behind(n, side) for side in range(4)} - {None}) for n in self.nodes]
        self.links = sorted({(min(a, b), max(a, b)) for a in self.nodes for b in self.near[a]})

    def behind(self, node, side):
        """The node to the east, south, west or north, or None."""
        row = node // self.columns + (side == 1) - (side == 3)
        column = node % self.columns + (side == 0) - (side == 2)
        wraps = self.wrap and (self.rows if side % 2 else self.columns) > 2
        if not wraps and not (0 <= row < self.rows and 0 <= column < self.columns):
            return None
        return row % self.rows * self.columns + column % self.columns

    def largest_part(self, absent, cuts):
        cuts = {(min(link), max(link)) for link in cuts}
        unseen, best = set(self.nodes) - set(absent), set()
        while len(unseen) > len(best):
            stack = [unseen.pop()]
            part = set(stack)
            while stack:
                a = stack.pop()
                for b in self.near[a]:
                    if b in unseen and (min(a, b), max(a, b)) not in cuts:
                        unseen.remove(b)
                        part.add(b)
                        stack.append(b)
            best = max(best, part, key=len)
        return best

    def border(self, nodes):
        return [link for link in self.links if (link[0] in nodes) != (link[1] in nodes)]


@dataclass
class Scenario:
    seed: int
    family: str
    shape: tuple
    wrap: bool
    per_node: int
    launcher: bool  # `gridcast run`, whose own faults trouble the links. Otherwise the kernel does.
    mbit: int
    seconds: float
    dead: list = field(default_factory=list)
    cut: list = field(default_factory=list)
    settings: dict = field(default_factory=dict)
    program: dict = field(default_factory=dict)
    faults: list = field(default_factory=list)
    strikes: dict = field(default_factory=dict)
    shaped: bool = False
    queue_bytes: int = 0
    blocked_log: bool = False  # The ranks' standard error is a pipe that is nearly always full.
    sanitized: bool = False  # Then memory means nothing.

    def grid(self):
        return Grid(*self.shape, self.wrap)

    def bits_key(self):
        """All that may change a sum's bits, by the documents, besides the call and its members."""
        names = "grid wrap ranks-per-node forwarding bandwidth latency placement algorithms".split()
        return str([self.settings.get(name) for name in names] + [self.program["bytes"]])


def draw(seed, family=None, shape=None):
    fixed, rng = random.Random(f"settings {seed // 2}"), random.Random(f"faults {seed}")
    family = family or FAMILIES[seed // 2 % len(FAMILIES)]
    shapes = {"halves": [(1, 2)] + [(r, c) for r, c in SHAPES if r * c % 2 == 0], "recurring": SHAPES[7:], "worn": SHAPES[8:],
              "crowded": [(1, 3), (3, 1), (2, 2), (2, 3)], "hasty": SHAPES[:10], "frenzy": SHAPES[4:12]}
    shape = shape or fixed.choice(SHAPES[3:10] if family in ("memory", "starved", "crawl") else shapes.get(family, SHAPES))
    count = shape[0] * shape[1]
    per_node = fixed.choice([1, 1, 1, 2, 3] if count <= 12 else [1, 1, 2] if count <= 20 else [1])
    per_node = fixed.choice([3, 4, 6]) if family == "crowded" and count <= 12 else per_node
    launcher = count > 64 or rng.random() < (0 if family in ("storm", "recurring") else 0.15 if family in ("churn", "edges") else 0.4)
    s = Scenario(seed, family, shape, fixed.random() < 0.6, per_node, launcher,
                 fixed.choice([100, 100, 400, 1000]), seconds=60 if count > 64 else 20)
    emulate = rng.random() < (0.8 if launcher else 0.1 if family == "churn" else 0.35)
    if family in ("crawl", "worn") and launcher:
        emulate = True
    s.shaped = not emulate and rng.random() < 0.7
    s.queue_bytes = rng.choice([60_000, 250_000, 2_000_000])
    s.settings = {
        "grid": "%dx%d" % shape, "wrap": str(s.wrap).lower(), "ranks-per-node": per_node,
        "emulate": str(emulate).lower(), "forwarding": fixed.choice(["router", "port"]),
        "bandwidth": f"{s.mbit}Mbit/s", "latency": fixed.choice(["20us", "20us", "300us", "0us"]),
        "transport": rng.choice(["auto", "auto", "tcp"]) if launcher else "tcp",
    }
    placement = fixed.choice([None, "1", "1", "rows", "columns", "nodes", "2", "0-2,..."])
    if placement and (count > 3 or placement != "0-2,..."):
        s.settings["placement"] = placement
    if fixed.random() < 0.4 and count <= 64:
        s.settings["algorithms"] = ",".join(f"{call}={fixed.choice(names.split())}" for call, names in ALGORITHMS.items())
    if rng.random() < 0.15:
        s.settings["encrypt"] = "true"
    s.blocked_log = not launcher and family != "calm" and rng.random() < 0.15
    if family not in ("halves", "calm"):
        draw_damage(s, rng)
    draw_program(s, fixed, rng)
    draw_faults(s, rng)
    return s


def draw_damage(s, rng):
    grid = s.grid()
    dead = rng.sample(grid.nodes, rng.choice([0, 0, 0, 0, 0, 1, 2]) * (len(grid.nodes) >= 9))
    cut = rng.sample(grid.links, rng.choice([0, 0, 0, 0, 1, 2]))
    if len(grid.largest_part(dead, cut)) == len(grid.nodes) - len(dead):
        s.dead, s.cut = dead, cut
    if s.dead:
        s.settings["dead"] = ",".join(map(str, s.dead))
    if s.cut:
        s.settings["cut"] = ",".join("%d-%d" % link for link in s.cut)


def draw_program(s, fixed, rng):
    ranks = s.shape[0] * s.shape[1] * s.per_node
    s.program = dict(seed=s.seed, bytes=fixed.choice([30_000, 250_000, 1_000_000, 3_000_000]),
                     splits=rng.choice([0, 0, 30, 100]), wrong=rng.choice([0, 0, 15, 50]),
                     deadlines=rng.choice([0, 0, 0, 10]), window=rng.choice([0, 1, 4, 4]),
                     pace_us=rng.choice([0, 100, 400]) * ranks)
    s.program.update(throws=rng.choice([0, 0, 0, 30]), customs=rng.choice([0, 0, 60]))
    if s.family == "operations":
        s.program.update(customs=500, throws=rng.choice([0, 30, 100]), splits=rng.choice([30, 100]), window=4)
    if s.family in ("halves", "recurring"):
        s.program.update(bytes=min(s.program["bytes"], 250_000), customs=0)
    if s.family == "recurring":
        s.seconds = 35
    if s.family == "hasty":
        s.program.update(deadlines=rng.choice([50, 300]), haste=50, splits=rng.choice([30, 100, 250]), bytes=min(s.program["bytes"], 1_000_000))
    if s.family == "frenzy":
        s.program.update(window=12, pace_us=0, bytes=30_000, customs=0, splits=rng.choice([0, 100, 250]))
    if s.family == "calm":
        s.seconds = 6
        s.program.update(deadlines=0)
    if s.family == "churn":
        s.program.update(splits=rng.choice([100, 250]), bytes=max(s.program["bytes"], 1_000_000))
    if s.family == "restarts":
        s.program.update(splits=rng.choice([0, 100, 250, 250]), bytes=min(s.program["bytes"], 250_000))
    if s.family == "deadlines":
        s.program.update(deadlines=rng.choice([200, 600]), bytes=min(s.program["bytes"], 250_000))
    if s.family == "endings":
        s.program.update(window=4, splits=rng.choice([0, 0, 60]), longest=rng.choice([0, 1]))
    if s.family == "memory":
        s.program.update(bytes=32_000_000, splits=0, wrong=0, deadlines=0, window=0, copies=0, longest=1, throws=0, customs=0)
        s.mbit, s.settings["bandwidth"] = 1000, "1000Mbit/s"
    if s.family == "storm":
        s.settings.update({"suspicion-timeout": "400ms", "heartbeat": "20ms", "link-timeout": "60ms"})
        s.program.update(splits=rng.choice([0, 60, 200]), bytes=min(s.program["bytes"], 250_000))
    if s.family == "patient":
        s.settings["evict-silent"] = "false"
    if s.family == "crawl":
        s.program.update(longest=rng.choice([0, 1]), splits=rng.choice([0, 0, 30]))
    if s.family == "edges":
        s.seconds = 2
        s.settings["isolation-timeout"] = "20s"
    if ranks > 64:
        s.program.update(bytes=250_000, pace_us=20_000, splits=rng.choice([0, 40]), deadlines=0, throws=0, customs=0)


def draw_faults(s, rng):
    """Each fault is a dict: kind, at (seconds after all have joined), for (seconds), and its victims."""
    grid, weights = s.grid(), dict(WEIGHTS[s.family])
    if s.family == "recurring":
        draw_recurring(s, grid, rng)
    gap, at = rng.choice([0.4, 1, 2.5]) * s.seconds / 20 if s.seconds > 2 else 1, 0.2
    gap /= {"restarts": 2, "storm": 1.3, "frenzy": 10}.get(s.family, 1)
    while weights and at < s.seconds:
        kind = rng.choices(list(weights), list(weights.values()))[0]
        s.faults.append(dict(draw_fault(s, grid, kind, rng), at=at))
        if s.family == "storm":
            s.faults[-1]["for"] /= 2.5 if kind.startswith("pause") else 7.5
        # Three in ten strike during the recovery from the one before.
        at += rng.choice([0.0005, 0.002, 0.005, 0.02, 0.26, 0.4 if s.family == "storm" else 3]) * rng.uniform(1, 1.2) if rng.random() < 0.3 \
            else rng.expovariate(1 / gap)
    if s.family == "edges":
        for phase in ("start", "leave"):
            for _ in range(rng.choice([1, 1, 2])):
                kind = rng.choice(["kill", "kill_rank", "pause", "pause", "pause_local", "long_pause", "cut", "stall"])
                s.faults.append(dict(draw_fault(s, grid, kind, rng), at=rng.choice([0, 0.003, 0.03]) * rng.random(), phase=phase))
    if s.family in ("restarts", "mixed") and not s.launcher and len(grid.nodes) >= 12:
        victim = rng.choice([n for n in grid.nodes if n not in s.dead])
        if len(grid.largest_part(s.dead + [victim], s.cut)) == len(grid.nodes) - len(s.dead) - 1:
            s.strikes[victim] = [f"kill:{rng.choice(POINTS)}:{rng.randint(1, 4)}" for _ in range(12)]
    if s.family == "storm":
        s.strikes = {node: [f"stop:{rng.choice(POINTS[1:])}:{rng.randint(2, 12)}"] for node in rng.sample(grid.nodes, 4)}


def draw_recurring(s, grid, rng):
    if rng.random() < 0.5:
        victims, length = rng.sample(grid.nodes, 3), rng.uniform(3.2, 4.5)
        for turn in range(int(s.seconds / (length / 2))):
            s.faults.append({"kind": "long_pause", "nodes": [victims[turn % 3]], "pick": 1, "at": turn * length / 2, "for": length})
        return
    for link in rng.sample(grid.links, 4):
        down, up, at = rng.uniform(0.4, 1.5), rng.uniform(0.1, 0.8), rng.random()
        while at < s.seconds:
            s.faults.append({"kind": "cut", "links": [link], "pick": 1, "at": at, "for": down})
            at += down + up


def draw_fault(s, grid, kind, rng):
    node = rng.choice([n for n in grid.nodes if n not in s.dead])
    if rng.random() < 0.25:  # Where roots and coordinators tend to be.
        node = rng.choice([0, len(grid.nodes) - 1, grid.rows // 2 * grid.columns + grid.columns // 2])
    link = tuple(rng.sample(rng.choice(grid.links), 2))
    row = [n for n in grid.nodes if n // grid.columns == node // grid.columns]
    fault = {"kind": kind, "for": rng.uniform(2, 10), "pick": rng.randrange(1000)}
    if kind in ("kill", "kill_rank", "kill_row") or kind in ENDINGS or kind == "slow_combine":
        fault.update(nodes=row if kind == "kill_row" else [node], **{"for": 0})
    elif kind == "kill_half":
        by_columns = rng.choice([False, True]) and grid.columns > 1
        order = sorted(grid.nodes, key=lambda n: n % grid.columns if by_columns else n, reverse=True)
        fault.update(nodes=order[:len(order) // 2], **{"for": 0})
    elif kind == "many_slow":
        fault.update(kind="slow", links=rng.sample(grid.links, len(grid.links) // 5), share=rng.choice([0.1, 0.3, 0.6]))
    elif kind in ("pause", "pause_many", "pause_launcher"):
        many = rng.sample(grid.nodes, rng.randint(1, len(grid.nodes)))
        fault.update(nodes=many if kind == "pause_many" else [node], **{"for": rng.choice([rng.uniform(0.1, 1.9), 1.9])})
    elif kind in ("long_pause", "pause_local"):
        fault.update(nodes=[node], **{"for": rng.choice([rng.uniform(2.7, 3.4), rng.uniform(2, 8)])})
    elif kind in ("partition", "even_split"):
        inside = rng.choice([[node], row, [node, grid.near[node][0]]]) if kind == "partition" \
            else range(len(grid.nodes) // 2)
        fault.update(links=grid.border(set(inside)), one_way=rng.random() < 0.2,
                     **{"for": rng.choice([rng.uniform(0.3, 1.5), rng.uniform(2.7, 3.6), rng.uniform(4, 8)])})
    elif kind == "scatter":
        fault.update(links=rng.sample(grid.links, rng.randint(1, len(grid.links) * 2 // 3)), one_way=rng.random() < 0.3,
                     **{"for": rng.uniform(1, 7)})
    elif kind in ("cut", "long_cut"):
        fault.update(links=[link], one_way=rng.random() < 0.3, **{"for": rng.uniform(0.2, 8)})
    elif kind == "stall":
        fault.update(links=rng.choice([[link], grid.border({node})]), **{"for": rng.uniform(0.05, 1.2)})
    elif kind in ("slow", "crawl"):
        fault.update(links=[link], share=rng.choice([0.02, 0.05, 0.1, 0.3, 0.6] if kind == "slow" else [0.0005, 0.002, 0.005]))
    elif kind in ("port", "crawl_port", "crawl_node"):
        fault.update(nodes=[node], links=grid.border({node}),
                     share=rng.choice([0.05, 0.2, 0.5] if kind == "port" else [0.003, 0.01, 0.02]))
    elif kind in ("lossy", "corrupt"):
        fault.update(links=[link], share=rng.choice([0.003, 0.01, 0.03]))
    elif kind in ("reset", "flap"):
        fault.update(links=[link], **{"for": rng.uniform(1, 4) * (kind == "flap")})
    return fault
