"""Communicators and their collectives."""
import operator

from . import _native, arrays
from .failures import successful

EAST, SOUTH, WEST, NORTH = range(4)


def join(**settings):
    """Joins the job that the environment describes, and returns the world. Raises JoinError."""
    return Communicator(
        _native.join({
            name.replace("_", "-"): str(value).lower() if isinstance(value, bool) else str(value)
            for name, value in settings.items()
        }))


class Request:
    """A collective in flight. It keeps its arrays alive, and they are not to be touched.

    Dropping an open request waits for its outcome. An interrupted wait() leaves it open.
    """

    def __init__(self, native):
        self._native = native
        self.sequence = native.sequence()

    def wait(self):
        """Returns the Outcome, or raises a Failure. Other threads run meanwhile."""
        return successful(self._native.wait())

    def test(self):
        """Like wait(), but returns None at once if the collective is still running."""
        outcome = self._native.test()
        return None if outcome is None else successful(outcome)


def _getter(name, doc):
    return property(lambda self: getattr(self._handle(), name)(), doc=doc)


class Communicator:
    """A group of ranks that make the same collectives in the same order.

    A collective returns its Outcome or raises a Failure; with wait=False it returns a Request.
    Input and output may be the same array. One that only the root uses may be None elsewhere.
    `counts` gives the elements in every rank's block, on all ranks; without it, blocks are even.
    `op` is "sum", "prod", "min" or "max".

    If a signal handler raises in a blocking call, as on Ctrl-C, the arrays are taken back by ending
    this node's incarnation. Later calls then raise Evicted, until rejoin().
    """

    def __init__(self, native):
        self._native = native

    rank = _getter("rank", "This process's number, which never changes.")
    size = _getter("size", "The number of ranks, absent ones included.")
    members = _getter("members", "The ranks that are present, as of the last outcome.")
    name = _getter("name", '"world", "world/rows", ...')
    grid = _getter("grid", "The shape of the whole job.")
    rejoined = _getter("rejoined", "Whether this rank came into a job that was already running.")
    next_sequence = _getter("next_sequence", "The number of this rank's next call.")
    successes = _getter("successes", "How many collectives have succeeded.")

    def position(self, rank):
        """The (row, column) of a rank's node."""
        return self._handle().position(rank)

    def world_rank(self, rank):
        return self._handle().world_rank(rank)

    def barrier(self, *, wait=True):
        return self._issue("barrier", b"", None, wait)

    def broadcast(self, data, root, *, wait=True):
        source, target = (data, None) if root == self.rank else (None, data)
        return self._issue("broadcast", source, target, wait, root=root)

    def scatter(self, blocks, mine, root, counts=None, *, wait=True):
        return self._issue("scatter", blocks, mine, wait, root=root, counts=counts)

    def gather(self, mine, blocks, root, counts=None, *, wait=True):
        return self._issue("gather", mine, blocks, wait, root=root, counts=counts)

    def allgather(self, mine, blocks, counts=None, *, wait=True):
        return self._issue("allgather", mine, blocks, wait, counts=counts)

    def reduce(self, mine, total, op, root, *, wait=True):
        return self._issue("reduce", mine, total, wait, op=op, root=root)

    def allreduce(self, mine, total, op="sum", *, wait=True):
        return self._issue("allreduce", mine, total, wait, op=op)

    def reduce_scatter(self, blocks, mine, op="sum", counts=None, *, wait=True):
        return self._issue("reduce_scatter", blocks, mine, wait, op=op, counts=counts)

    def halo(self, to_sides, from_sides, *, wait=True):
        """Both arrays hold four equal sides, in the order EAST, SOUTH, WEST, NORTH."""
        return self._issue("halo", to_sides, from_sides, wait)

    def split(self, name, colour, key=0):
        """The ranks of this colour, by key and then rank. A negative colour gives None."""
        return _opened(*self._handle().split(name, colour, key))

    def split_rows(self, name="rows"):
        return _opened(*self._handle().split_rows(name))

    def split_columns(self, name="columns"):
        return _opened(*self._handle().split_columns(name))

    def duplicate(self, name):
        return _opened(*self._handle().duplicate(name))

    def reopen(self, name):
        """After a restart: the split of this name, or None if the others no longer hold it."""
        native = self._handle().reopen(name)
        return native and Communicator(native)

    def set_deadline(self, seconds):
        """Later calls raise DeadlineMissed everywhere if open for this long. None: never."""
        self._handle().set_deadline(None if seconds is None else float(seconds))

    def rejoin(self):
        """After Evicted or Isolated: waits for a map to admit this node, and returns the world."""
        return Communicator(self._handle().rejoin())

    def close(self):
        """The rank leaves the job once all its communicators are closed, or when it exits with 0."""
        self._native = None

    def __enter__(self):
        return self

    def __exit__(self, kind, error, traceback):
        ends_well = error is None or isinstance(error, SystemExit) and error.code in (None, 0)
        if ends_well or self._native is None:
            return self.close()
        # A copy of its own, since other threads may be using the first.
        last, self._native = self._native.copy(), None
        last.unwind()

    def _handle(self):
        if self._native is None:
            raise ValueError("the communicator is closed")
        return self._native

    def _issue(self, collective, source, target, wait, op=None, root=0, counts=None):
        source, target, element = arrays.pair(source, target)
        if op is not None and element == _native.Type.byte:
            raise TypeError(f"{collective} needs native 32- or 64-bit numbers, not {target.dtype}")
        if op is not None and op not in _native.Op.__members__:
            raise ValueError(f"op is one of {', '.join(_native.Op.__members__)}, not {op!r}")
        counts = [] if counts is None else [operator.index(count) for count in counts]
        if min(counts, default=0) < 0:
            raise ValueError("a count is negative")
        call = (_native.Collective.__members__[collective], source, target, element,
                _native.Op.__members__[op or "sum"], operator.index(root), counts)
        if not wait:
            return Request(self._handle().start(*call))
        # The request gets no name: a traceback would keep it, open, after the call had raised.
        return successful(self._handle().start(*call).wait_or_abandon())


def _opened(outcome, native):
    successful(outcome)
    return native and Communicator(native)
