"""Set pieces: short stories of processes, for promises that random jobs do not reach."""

from . import (
    calls,
    communicators,
    elements,
    launcher,
    majorities,
    meetings,
    members,
    names,
    operations,
    resources,
    runs,
    saved_work,
    shared_results,
)
from .play import breaches_of
from .rules import PIECES

__all__ = ["PIECES", "breaches_of"]
TOPICS = (
    calls,
    communicators,
    elements,
    launcher,
    majorities,
    meetings,
    members,
    names,
    operations,
    resources,
    runs,
    saved_work,
    shared_results,
)
