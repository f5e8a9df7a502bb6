"""Failed outcomes, as exceptions."""
from . import stopping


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
    """Nobody holds the saved state of outcome.culprits. See Communicator.start_over()."""


class Evicted(Failure):
    """A map left this node out. Communicator.rejoin() asks to come back."""


class Isolated(Evicted):
    """This node left the map by itself, after `isolation_timeout` without a majority."""


class Moved(Evicted):
    """In a save, this process's rank went to another node. The process should end."""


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
}


def successful(outcome):
    """Returns the outcome if it is a success, and raises it if not."""
    if outcome:
        return outcome
    stopping.exit_if_due()
    raise _BY_ERROR[outcome.error](outcome)
