"""Failed outcomes, as exceptions."""
import os
import threading
from typing import Any

from ._native import Outcome


class Failure(Exception):
    """A collective did not succeed. `outcome` says which one and why."""

    def __init__(self, outcome):
        super().__init__(repr(outcome))
        self.outcome = outcome


class MembershipChanged(Failure):
    """See outcome.left and outcome.came. Later calls run over outcome.members."""


class RootGone(Failure):
    """The call's root is not a member."""


class Mismatch(Failure):
    """The calls disagreed. outcome.culprits differ from the most common call."""


class DeadlineMissed(Failure):
    """outcome.culprits had not called yet."""


class Refused(Failure):
    """The call of outcome.culprits was wrong by itself: see outcome.reason."""


class RestoreNeeded(Failure):
    """Some rank has lost its state. All calls fail until Communicator.restore() has succeeded."""


class NoCheckpoint(Failure):
    """Nothing was ever saved, so this is a first start. See Communicator.start_over()."""


class StateLost(Failure):
    """A checkpoint was confirmed, but nobody holds the state of outcome.culprits any more."""


class Evicted(Failure):
    """A map left this node out. Communicator.rejoin() asks to come back."""


class Isolated(Evicted):
    """This node left the map by itself, after `isolation_timeout` without a majority."""


class Moved(Evicted):
    """In a save, this process's rank went to another node. The process should end."""


class Stopped(SystemExit):
    """The job has stopped at a checkpoint on disk, and every later call raises this too.

    It is no Failure, so that a loop which retries those lets it end the thread, as sys.exit(75) would.
    """

    def __init__(self, outcome: Outcome) -> None:
        super().__init__(os.EX_TEMPFAIL)
        self.outcome = outcome


def _print_unless_stopped(uncaught: Any, usual_hook: Any = threading.excepthook) -> None:
    """A thread ends in silence by SystemExit itself, but not by a subclass."""
    if uncaught.exc_type is not Stopped:
        usual_hook(uncaught)


threading.excepthook = _print_unless_stopped

# What a call raises when it has had an outcome.
OUTCOMES = Failure, Stopped

_BY_ERROR = {
    "membership_changed": MembershipChanged,
    "root_gone": RootGone,
    "mismatch": Mismatch,
    "deadline_missed": DeadlineMissed,
    "refused": Refused,
    "restore_needed": RestoreNeeded,
    "no_checkpoint": NoCheckpoint,
    "evicted": Evicted,
    "isolated": Isolated,
    "moved": Moved,
    "state_lost": StateLost,
    "stopped": Stopped,
}


def successful(outcome):
    """Returns the outcome if it is a success, and raises it if not."""
    if outcome:
        return outcome
    raise _BY_ERROR[outcome.error](outcome)
