"""What each collective must give, worked out from the API's documents with NumPy."""
import functools

import numpy as np

import traffic

BLANK = 0xA5
MASK = 2**64 - 1
# The type of a lane, lanes in an element, and the operation.
ELEMENTS = {
    "rounded": (np.float64, 1, np.add), "u64_sum": (np.uint64, 1, np.add),
    "i64_sum": (np.int64, 1, np.add), "u32_prod": (np.uint32, 1, np.multiply),
    "i32_min": (np.int32, 1, np.minimum), "f32_sum": (np.float32, 1, np.add),
    "f64_max": (np.float64, 1, np.maximum), "u8x3": (np.uint8, 3, np.add),
    "u32x5": (np.uint32, 5, np.add), "u32_by_table": (np.uint32, 1, np.add),
}
# A name that ends with ~ is noisy, as client/script.hpp explains.
ELEMENTS |= {f"{name}_{op}{noise}": (np.dtype(lane).type, lanes, operation)
             for name, lane, lanes in (("i32", "i4", 1), ("i64", "i8", 1), ("u32", "u4", 1),
                                       ("u64", "u8", 1), ("f32", "f4", 1), ("f64", "f8", 1),
                                       ("c64", "f4", 2), ("c128", "f8", 2))
             for op, operation in (("sum", np.add), ("prod", np.multiply), ("min", np.minimum),
                                   ("max", np.maximum))
             for noise in ("", "~")}
EAST_SOUTH_WEST_NORTH = ((0, 1), (1, 0), (0, -1), (-1, 0))


def mix(x):
    x = (x + 0x9E3779B97F4A7C15) & MASK
    x = ((x ^ (x >> 30)) * 0xBF58476D1CE4E5B9) & MASK
    x = ((x ^ (x >> 27)) * 0x94D049BB133111EB) & MASK
    return x ^ (x >> 31)


def input_of(call):
    """The bytes that client/arena.hpp made. The record's digest of them confirms it."""
    issue = call.issue
    lane, lanes, operation = ELEMENTS[issue["element"]]
    key = mix((issue["salt"] + mix(call.rank)) & MASK)
    words = np.arange(1, issue["in"][1] // np.dtype(lane).itemsize + 1, dtype=np.uint64)
    words *= np.uint64(key | 1)
    words ^= words >> np.uint64(29)
    if operation is np.multiply:
        words |= np.uint64(1)
    if issue["element"].endswith("~"):
        whole = 1.0 + words % np.uint64(4) if operation is np.add else (words & np.uint64(2)) - 1.0
        if operation is np.multiply and lanes == 2:
            place = np.arange(len(words))
            whole[(key // 2 % 2 + place // 2 + place) % 2 == 0] = 0
        return (whole + (words >> np.uint64(12)) * 2.0**-65).astype(lane).view(np.uint8)
    if lane is np.float64:
        words = ((words >> np.uint64(12)) | np.float64(1).view(np.uint64)).view(lane)
    if lane is np.float32:
        words = (words & np.uint64(255)) + np.uint64(1)
    values = words.astype(lane)
    if issue["land"] and operation is not np.multiply:
        place = np.arange(len(values))
        is_land = (place % 389 < 150) | (place % 20_011 < 5_000)
        values[is_land] = np.where(place[is_land] % 3 == 0, -0.0, 0.0)
    return values.view(np.uint8)


def arena_before(call, sent):
    arena = np.full(call.issue["arena"], BLANK, np.uint8)
    region(arena, call, "in")[:] = sent
    return arena


def region(arena, call, which):
    at, size = call.issue[which]
    return arena[at:at + size]


def moments(vector):
    wide = vector.astype(np.longdouble)
    return float(wide.sum()), float((wide * (np.arange(len(wide)) % 251)).sum())


class Success:
    """The right result of one collective over the members that its outcome names."""

    def __init__(self, collective, scenario):
        self.scenario = scenario
        self.issue = collective.decided[0].issue
        self.world_ranks = collective.decided[0].comm["ranks"]
        self.sent = {rank: input_of(collective.by_rank[rank])
                     for rank in collective.outcome["members"]}
        self.lane, lanes, self.operation = ELEMENTS[self.issue["element"]]
        self.element_bytes = np.dtype(self.lane).itemsize * lanes

    @functools.cached_property
    def edges(self):
        count, uneven = self.issue["count"], self.issue["uneven"]
        sizes = [count] * len(self.world_ranks)
        if uneven:
            draws = (mix(uneven + rank) for rank in range(len(sizes)))
            sizes = [(draw >> 8) % (2 * count + 1) if draw % 4 else 0 for draw in draws]
        return (np.cumsum([0] + sizes) * self.element_bytes).tolist()

    def block(self, rank):
        return slice(self.edges[rank], self.edges[rank + 1])

    @functools.cached_property
    def combined(self):
        element = self.issue["element"]
        kind = f"c{self.element_bytes}" if element.startswith("c") else self.lane
        total = functools.reduce(self.operation, (each.view(kind) for each in self.sent.values()))
        return (np.round(total) + 0 if element.endswith("~") else total).view(np.uint8)

    @functools.cached_property
    def gathered(self):
        whole, present = np.zeros(self.edges[-1], np.uint8), np.zeros(self.edges[-1], bool)
        for rank, sent in self.sent.items():
            whole[self.block(rank)] = sent
            present[self.block(rank)] = True
        return whole, present

    def deliver(self, rank, output):
        op, root = self.issue["op"], self.issue["root"]
        if op == "barrier" or len(output) == 0:
            return
        if op == "broadcast":
            output[:] = self.sent[root]
        elif op == "scatter":
            output[:] = self.sent[root][self.block(rank)]
        elif op in ("gather", "allgather"):
            np.copyto(output, self.gathered[0], where=self.gathered[1])
        elif op in traffic.COLLECTIVES:
            self.deliver_trade(rank, output.reshape(-1, self.element_bytes))
        elif op == "halo":
            self.deliver_halo(rank, output.reshape(4, -1))
        else:
            output[:] = self.combined[self.block(rank) if op == "reduce_scatter" else slice(None)]

    def deliver_trade(self, rank, elements):
        pattern = self.issue["op"], len(self.world_ranks), self.issue["count"], self.issue["uneven"]
        for sender, source, target in traffic.arrivals(*pattern, rank):
            if sender in self.sent:
                elements[target] = self.sent[sender].reshape(-1, self.element_bytes)[source]

    @functools.cached_property
    def member_at(self):
        return {self.world_ranks[rank]: rank for rank in self.sent}

    def deliver_halo(self, rank, sides):
        node = self.scenario.home_of(self.world_ranks[rank])
        place = self.world_ranks[rank] % self.scenario.ranks_per_node
        for side, step in enumerate(EAST_SOUTH_WEST_NORTH):
            other = self.scenario.beside(node, step)
            if other is not None:
                first = self.scenario.homes.index(other) * self.scenario.ranks_per_node
                peer = self.member_at.get(first + place)
                if peer is not None:
                    sides[side] = self.sent[peer].reshape(4, -1)[(side + 2) % 4]
