"""One rank's part in an exchange."""
from typing import NamedTuple, Sequence


class Pattern(NamedTuple):
    """`sends` and `receives` are lists of (peer, count), in the order in which they lie in the arrays.

    The name is the same on all ranks, and stands for one set of messages. With "" for a name, they may
    change from call to call. A pattern that is wrong makes its exchange raise Refused on all ranks.
    """

    name: str
    sends: Sequence[tuple[int, int]]
    receives: Sequence[tuple[int, int]]
