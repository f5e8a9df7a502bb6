"""Grids with dead nodes and cut links, for the benchmarks in this folder."""

import random
from dataclasses import dataclass, field


@dataclass
class Grid:
    name: str
    rows: int = 32
    columns: int = 32
    wrap: bool = True
    dead: set = field(default_factory=set)
    cut: set = field(default_factory=set)

    def live(self):
        return [node for node in range(self.rows * self.columns) if node not in self.dead]

    def neighbours(self, node):
        row, column = divmod(node, self.columns)
        for y, x in ((row - 1, column), (row + 1, column), (row, column - 1), (row, column + 1)):
            y = y % self.rows if self.wrap and self.rows > 2 else y
            x = x % self.columns if self.wrap and self.columns > 2 else x
            peer = y * self.columns + x
            on_grid = 0 <= y < self.rows and 0 <= x < self.columns
            if on_grid and peer not in self.dead and link(node, peer) not in self.cut:
                yield peer

    def connected(self):
        live = self.live()
        reached, frontier = {live[0]}, [live[0]]
        while frontier:
            fresh = set(self.neighbours(frontier.pop())) - reached
            reached |= fresh
            frontier += fresh
        return len(reached) == len(live)


def link(one, other):
    return min(one, other), max(one, other)


def scattered(number, deaths, cuts, wrap=True, rows=32, columns=32):
    """Draws again whatever would part the grid."""
    grid, dice = Grid(f"placement {number}", rows, columns, wrap), random.Random(number)

    def strike(damage, count, draw):
        while len(damage) < count:
            blow = draw(dice.choice(grid.live()))
            damage.add(blow)
            if not grid.connected():
                damage.remove(blow)

    strike(grid.dead, deaths, lambda node: node)
    strike(grid.cut, cuts, lambda node: link(node, dice.choice(list(grid.neighbours(node)))))
    return grid
