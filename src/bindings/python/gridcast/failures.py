"""Failed outcomes, as exceptions."""


class Failure(Exception):
    """A collective did not succeed. `outcome` says which one and why."""

    def __init__(self, outcome, request=None):
        super().__init__(repr(outcome))
        self.outcome = outcome
        self.request = request


class MembershipChanged(Failure):
    """See outcome.left and outcome.came. Later calls run over outcome.members."""


class RootGone(Failure):
    """The call's root is not a member."""


class Mismatch(Failure):
    """The calls disagreed. outcome.culprits differ from the most common call."""


class DeadlineMissed(Failure):
    """outcome.culprits had not called yet."""


class Evicted(Failure):
    """A map left this node out. Communicator.rejoin() asks to come back."""


class Isolated(Failure):
    """No majority is in reach, and the call is still open: `request.wait()` again, or give_up()."""


_BY_ERROR = {
    "membership_changed": MembershipChanged,
    "root_gone": RootGone,
    "mismatch": Mismatch,
    "deadline_missed": DeadlineMissed,
    "evicted": Evicted,
    "isolated": Isolated,
}


def successful(outcome, request=None):
    """Returns the outcome if it is a success, and raises it if not."""
    if outcome:
        return outcome
    raise _BY_ERROR[outcome.error](outcome, request)
