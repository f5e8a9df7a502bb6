"""How a set piece is declared, and how it says that a promise is broken."""

import dataclasses
import os
import time
from collections.abc import Callable

Story = Callable[[], None]
PATIENCE = float(os.environ.get("AUDIT_PATIENCE", 60))  # Seconds. play.py sets it.


@dataclasses.dataclass(frozen=True)
class Piece:
    story: Story
    promises: str  # Their ids in PROMISES.md.
    timeless: bool  # No timeout can fire in it, so a busy host cannot fail it.
    known_issue: bool  # It is expected to show a breach.


PIECES: dict[str, Piece] = {}


class Breach(Exception):
    pass


def piece(
    promises: str, timeless: bool = False, known_issue: bool = False
) -> Callable[[Story], Story]:
    def declare(story: Story) -> Story:
        name = "piece-" + story.__name__.replace("_", "-")
        PIECES[name] = Piece(story, promises, timeless, known_issue)
        return story

    return declare


def expect(holds: object, text: object) -> None:
    if not holds:
        raise Breach(text)


def until(condition: Callable[[], object], what: str, seconds: float = PATIENCE) -> float:
    """Returns how long it waited."""
    began = time.monotonic()
    while not condition():
        expect(time.monotonic() < began + seconds, f"waited {seconds} s for {what}")
        time.sleep(0.02)
    return time.monotonic() - began
