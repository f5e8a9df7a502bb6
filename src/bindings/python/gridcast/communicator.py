"""Communicators and their collectives."""
import functools
import gc
import inspect
import os
import sys
import weakref
from typing import Any, Callable, Iterable, Optional, TypeVar, Union

from . import _native, arrays, held_modules, modules, states
from .batches import Batch
from .calls import Call, int32, split_name
from .failures import OUTCOMES, NoCheckpoint, RestoreNeeded, Stopped, successful
from .messages import Message
from .patterns import Pattern

EAST, SOUTH, WEST, NORTH = range(4)
Result = TypeVar("Result")

_untaken_world: dict[object, Any] = {}  # For the next join(), if the last was interrupted at its very end.


def join(**settings):
    """Joins the job that the environment describes, and returns the world. Raises JoinError."""
    given = {name.replace("_", "-"): str(value).lower() if isinstance(value, bool) else str(value)
             for name, value in settings.items()}
    key = os.getpid(), frozenset(given.items())
    if key not in _untaken_world:
        _untaken_world.clear()
        with modules.as_imported() as imported:
            # A signal's handler can raise after any call, but not inside one that runs no Python.
            _untaken_world.update(zip([key], map(_native.join, [{"modules": imported, **given}])))
    held_modules.begin(_native.compared_run(given))
    world = Communicator(_untaken_world[key])
    del _untaken_world[key]
    return world


def abort(code=1):
    """Ends the whole job, whose launchers exit with `code`."""
    try:
        sys.stdout.flush()
        sys.stderr.flush()
    finally:
        _native.abort(code)


class Request:
    """A collective in flight. It keeps its arrays alive, and they are not to be touched.

    Dropping an open request is logged, and ends this node's incarnation: later calls raise Evicted.
    An interrupted wait() leaves it open, until it has given its outcome.
    """

    _lost_with = None  # Its communicator, while an exception has taken the place of its outcome.

    def __init__(self, native, call, communicator):
        self._native, self._call, self._communicator = native, call, weakref.ref(communicator)
        self.sequence = native.sequence()
        call.stay_open(weakref.ref(self))

    def wait(self):
        """Returns the Outcome, or raises a Failure. Other threads run meanwhile."""
        return self._collect(self._native.wait)

    def test(self):
        """Like wait(), but returns None at once if the collective is still running."""
        return self._collect(self._native.test)

    def cancel(self) -> bool:
        """Ends a receive or a probe that no message has matched. For any other request it gives False."""
        is_cancelled = bool(self._native.cancel())
        if is_cancelled:
            self._lost_with = None
            self._call.finish(self._native.wait())
        return is_cancelled

    def _collect(self, poll: Callable[[], Any]) -> Any:
        try:
            self._lost_with = None
            outcome = poll()
            return None if outcome is None else successful(self._call.finish(outcome))
        except OUTCOMES:
            raise
        except BaseException:
            self._lost_with = self._communicator()
            raise

    def __del__(self) -> None:
        """The call may have succeeded by now, but the program cannot know, and might repeat it."""
        if self._lost_with is not None:
            self._lost_with.abandon()


def _getter(name, doc):
    return property(lambda self: getattr(self._handle(), name)(), doc=doc)


def _in_step(issue):
    """Wraps a method that takes a number. If it raises anything but a Failure, the program cannot
    know whether it did, and might run a call ahead of the others or behind. So the incarnation ends.
    """

    def method(self, *arguments, **named):
        try:
            return issue(self, *arguments, **named)
        except OUTCOMES:
            raise
        except BaseException:
            try:
                if self._native is not None:
                    self._native.abandon()
            except MemoryError:
                os._exit(1)  # The others can go on after a death.
            raise

    return method


def _collective(describe):
    """Makes a method of `describe(self, call, ...)`, which only fills in the call.

    Any error in that refuses the call, even Python's own for a missing argument.
    """
    kind = Message if describe.__name__ in ("send", "receive", "probe") else Call
    name = describe.__name__.removesuffix("_shared")

    @functools.wraps(describe)
    @_in_step
    def method(self, *arguments, wait=True, **named):
        call = kind(name)
        try:
            describe(self, call, *arguments, **named)
            wait = bool(wait)
            if call.number is not None and not wait:
                raise ValueError("with wait=False the output must be an array")
        except Exception as error:
            call.refuse(error)
            wait = wait is not False
        outcome = self._issue(call, wait)
        return outcome if call.number is None or not wait else call.number(outcome.members)

    this, _, *rest = inspect.signature(describe).parameters.values()
    wait = inspect.Parameter("wait", inspect.Parameter.KEYWORD_ONLY, default=True)
    method.__signature__ = inspect.Signature([this, *rest, wait])
    return method


def _split(describe):
    """Like _collective, where `describe` returns the arguments of its native namesake."""

    @functools.wraps(describe)
    @_in_step
    def method(self, *arguments, **named):
        try:
            checked = describe(self, *arguments, **named)
        except Exception as error:
            call = Call("split")
            call.refuse(error)
            return self._issue(call, wait=True)
        return _opened(*getattr(self._handle(), describe.__name__)(*checked))

    return method


def _of_checkpoints(issue: Callable[..., Any]) -> Callable[..., Any]:
    """Like _in_step, but arguments that `issue` does not take refuse the call."""

    @functools.wraps(issue)
    @_in_step
    def method(self: "Communicator", *arguments: Any, **named: Any) -> Any:
        try:
            return issue(self, *arguments, **named)
        except TypeError as error:
            if error.__traceback__ is None or error.__traceback__.tb_next is not None:  # It has begun.
                raise
            call = Call("barrier")
            call.refuse(error)
        name, native = issue.__name__, self._handle()
        if name in ("flush", "finish"):
            return self._issue(call, wait=True)
        if name == "save" and named.get("wait") is False:
            return Request(native.start_save([], call.refusal), call, native)
        return successful(getattr(native, name)([], call.refusal))

    return method


class Communicator:
    """A group of ranks that make the same collectives in the same order.

    A collective returns its Outcome or raises a Failure; with wait=False it returns a Request.
    Wrong arguments on any rank raise Refused on all.
    Input and output may be the same array. One that only the root uses may be None elsewhere.
    `counts` gives the elements in every rank's block, on all ranks; without it, blocks are even.
    `op` is "sum", "prod", "min" or "max". allreduce(array, op="exact") returns the sum of all
    elements of all ranks, rounded once.
    Given a number, allreduce(x, op="max") and broadcast(x, root) return the resulting number.

    If a signal handler raises in a blocking call, as on Ctrl-C, the arrays are taken back by ending
    this node's incarnation. So it is with any other exception that is no Failure. Later calls then
    raise Evicted, until rejoin().
    """

    def __init__(self, native):
        self._native = native

    rank = _getter("rank", "This process's number, which never changes.")
    size = _getter("size", "The number of ranks, absent ones included.")
    members = _getter("members", "The ranks that are present, as of the last outcome.")
    name = _getter("name", '"world", "world/rows", ...')
    grid = _getter("grid", "The shape of the whole job.")
    rejoined = _getter("rejoined", "Whether this rank came into a job that was already running.")
    stopped = _getter("stopped", "Whether the job has stopped at a checkpoint.")
    next_sequence = _getter("next_sequence", "The number of this rank's next call.")
    successes = _getter("successes", "How many collectives have succeeded.")

    def position(self, rank):
        """The (row, column) of a rank's node."""
        return self._handle().position(rank)

    def world_rank(self, rank):
        return self._handle().world_rank(rank)

    def allocate(self, shape: Any, dtype: Any = float) -> Any:
        """An array of zeros, which this rank's node reads and writes in place. It is no collective."""
        return arrays.from_library(self._handle().allocate, shape, dtype)

    def shared_result(self, name: str, shape: Any, dtype: Any = float) -> Any:
        """One read-only array for all the ranks of a node that ask for this name and size. It is the whole output of
        a broadcast_shared(), an allreduce() or an allgather() in which every rank names it. It is no collective."""
        return arrays.from_library(functools.partial(self._handle().shared_result, split_name(name)), shape, dtype)

    @_collective
    def barrier(self, call):
        pass

    @_collective
    def broadcast(self, call, data, root):
        if arrays.is_number(data):
            data = call.room_for_broadcast(data, root == self.rank)
        call.fill_elementwise(*((data, None) if root == self.rank else (None, data)), root)

    @_collective
    def broadcast_shared(self, call: Call, data: Any, result: Any, root: int) -> None:
        """Every rank gets the root's `data` in the shared `result`, the root too."""
        call.fill_elementwise(data if root == self.rank else None, result, root)
        if call.target.size > 0 and not arrays.is_shared_result(result):
            raise TypeError("the output is no shared result")

    @_collective
    def scatter(self, call, blocks, mine, root, counts=None):
        call.fill(self._at_root(blocks, root, mine), mine, root, counts)

    @_collective
    def gather(self, call, mine, blocks, root, counts=None):
        call.fill(mine, self._at_root(blocks, root, mine), root, counts)

    @_collective
    def allgather(self, call, mine, blocks, counts=None):
        call.fill(mine, blocks, counts=counts)

    @_collective
    def reduce(self, call, mine, total, op, root):
        call.fill_elementwise(mine, self._at_root(total, root, mine), root).reduce_with(op)

    @_collective
    def allreduce(self, call, mine, total=None, op="sum"):
        if op == "exact":
            call.sum_exactly(mine, call.room_for(0.0) if total is None else total)
        elif total is None:
            call.reduce_number(mine, op, self.rank, self.size)
        else:
            call.fill_elementwise(mine, total).reduce_with(op)

    @_collective
    def reduce_scatter(self, call, blocks, mine, op="sum", counts=None):
        call.fill(blocks, mine, counts=counts).reduce_with(op)

    @_collective
    def halo(self, call, to_sides, from_sides):
        """Both arrays hold four equal sides, in the order EAST, SOUTH, WEST, NORTH."""
        call.fill(to_sides, from_sides)

    @_collective
    def exchange(self, call: Call, pattern: Pattern, to_peers: Any, from_peers: Any) -> None:
        """The arrays hold the pattern's sends and its receives, end to end."""
        call.fill(to_peers, from_peers).trade_with(pattern)

    @_collective
    def alltoall(self, call: Call, to_all: Any, from_all: Any) -> None:
        """Block r of the input goes to rank r, and block r of the output comes from it."""
        call.fill(to_all, from_all)

    @_collective
    def alltoallv(self, call: Call, to_all: Any, send_counts: Iterable[int], from_all: Any,
                  receive_counts: Iterable[int]) -> None:
        call.fill(to_all, from_all, counts=send_counts).expect(receive_counts)

    @_collective
    def send(self, call: Message, data: Any, to: int, tag: int = 0) -> None:
        """Sends an array's bytes to one rank: see docs/messages.md. Only this rank hears of a failure."""
        call.spell_send(data, to, tag)

    @_collective
    def receive(self, call: Message, room: Any, source: int, tag: Optional[int] = 0, ignored: int = 0) -> None:
        """`source` may be ANY_RANK, and `tag` ANY_TAG. The outcome has the message's `peer`, `tag` and `bytes`."""
        call.spell_receive(room, source, tag, ignored)

    @_collective
    def probe(self, call: Message, source: int, tag: Optional[int] = 0, ignored: int = 0) -> None:
        """Tells of the message that such a receive would take, and leaves it for one."""
        call.spell_receive(bytearray(), source, tag, ignored)

    @_split
    def split(self, name, colour, key=0):
        """The ranks of this colour, by key and then rank. A negative colour gives None."""
        return split_name(name), int32(colour, "the colour"), int32(key, "the key")

    @_split
    def split_rows(self, name="rows"):
        return (split_name(name),)

    @_split
    def split_columns(self, name="columns"):
        return (split_name(name),)

    @_split
    def duplicate(self, name):
        return (split_name(name),)

    @_of_checkpoints
    def save(self, state: states.State, *, wait: bool = True) -> Any:
        """Makes every rank's state, a dict of arrays, the job's checkpoint: see docs/checkpoints.md.

        With wait=False it is the C++ start_save(), and the arrays may change once this has returned.
        """
        arguments = states.spelled(state, is_written=False)
        if wait:
            return successful(self._handle().save(*arguments))
        return Request(self._handle().start_save(*arguments), Call("save"), self._handle())

    @_of_checkpoints
    def begin_timestep(self, state: states.State, replayable: bool = False) -> Any:
        """For the start of each timestep. It saves if the library finds a save due, and the outcome's `saved` tells.

        docs/checkpoints.md says what `replayable` declares. finish() is then refused until the next save().
        """
        parts, refusal = states.spelled(state, is_written=False)
        if not isinstance(replayable, bool):
            refusal = f"replayable is True or False, and not of the type {type(replayable).__name__}"
        return successful(self._handle().begin_timestep(parts, refusal, replayable is True))

    @_of_checkpoints
    def restore(self, state: states.State) -> Any:
        """Writes the newest checkpoint into the arrays, and ends RestoreNeeded."""
        parts, refusal = states.spelled(state, is_written=True)
        held = bytearray(held_modules.SIZE)
        outcome = successful(self._handle().restore([(held_modules.PART, held), *parts], refusal))
        if self.rejoined:
            held_modules.take_over(held)
        return outcome

    @_of_checkpoints
    def start_over(self, state: states.State) -> Any:
        """After NoCheckpoint or StateLost: ends RestoreNeeded with a state that all have made afresh."""
        return successful(self._handle().start_over(*states.spelled(state, is_written=False)))

    def batch(self, *claimed: "Communicator") -> Batch:
        """For a `with`, whose calls are one collective: see docs/batches.md.

        So are other threads' calls on this communicator, and on those that are `claimed`.
        Their results count only once the `with` has ended without an exception.
        """
        return Batch(self._handle(), claimed)

    @_of_checkpoints
    def flush(self) -> Any:
        """With checkpoints on disk, returns once the newest is confirmed there."""
        return successful(self._handle().flush())

    @_of_checkpoints
    def finish(self) -> Any:
        """The last collective, for when this rank's results are written and closed. It leaves the job.

        A death before its commit raises RestoreNeeded, and one after it changes nothing.
        """
        if sys.stdout is not None and not getattr(sys.stdout, "closed", False):
            sys.stdout.flush()
        return successful(self._handle().finish())

    def survive(self, state: Union[states.State, Callable[[], states.State]],
                begin: Callable[[], object], work: Callable[[], Result]) -> Result:
        """Runs a program to its end through any deaths, and returns what work() does.

        It restores the state, or on a first start calls begin(), which makes the state by no
        collective, and saves that. Then it calls work(), which goes on from the state and writes the
        results, and then finish(). After RestoreNeeded it does all that again. `state` is a dict of
        arrays, or a function that gives one, and is read anew each time.
        """
        def parts() -> states.State:
            return state() if callable(state) else state

        places = states.places(state)
        while True:
            try:
                self.restore(parts())
                is_first_start = False
            except NoCheckpoint:
                is_first_start = True
            except RestoreNeeded:
                continue
            if is_first_start:
                begin()  # No call succeeds between a death and start_over(), so this is not retried.
            try:
                if is_first_start:
                    self.start_over(parts())
                places = states.places(state)
                result = work()
                self.finish()
                return result
            except RestoreNeeded:
                states.part_again(state, places)
            gc.collect()  # The failure may hold shared results in a cycle, and saves would take those.

    def reopen(self, name):
        """This rank's part of the latest split of a path, such as "rows/halo", or else None."""
        native = self._handle().reopen(name)
        return native and Communicator(native)

    def set_deadline(self, seconds):
        """Later calls raise DeadlineMissed everywhere if open for this long. None: never."""
        if seconds is not None and not float(seconds) < 9e9:  # Its nanoseconds would overflow.
            raise ValueError("a deadline is under 9e9 seconds: give None for no deadline")
        self._handle().set_deadline(None if seconds is None else float(seconds))

    def rejoin(self):
        """After Evicted or Isolated: waits for a map to admit this node, and returns the world."""
        return Communicator(self._handle().rejoin())

    def leave(self) -> None:
        """Closes a split for all its members. On the world, leaves the job and waits for the others."""
        self._handle().leave()

    def close(self):
        """Destroys this handle, as the end of a `with` does. It changes no name: see leave().

        The rank leaves the job once all its handles are gone, or when it exits with 0.
        """
        self._native = None

    def __enter__(self):
        return self

    def __exit__(self, kind, error, traceback):
        ends_well = error is None or isinstance(error, SystemExit) and error.code in (None, 0)
        if ends_well or isinstance(error, Stopped) or self._native is None:
            return self.close()
        # A copy of its own, since other threads may be using the first.
        last, self._native = self._native.copy(), None
        last.unwind()

    def _handle(self):
        if self._native is None:
            raise ValueError("the communicator is closed")
        return self._native

    def _at_root(self, buffer, root, mine):
        """Elsewhere it may be empty, whatever its dtype and order, if `mine` gives those."""
        is_unused = root != self.rank and mine is not None and arrays.is_empty(buffer)
        return None if is_unused else buffer

    def _issue(self, call, wait):
        if not wait:
            return Request(call.start_on(self._handle()), call, self._handle())
        return successful(call.finish(call.run_on(self._handle())))


def _opened(outcome, native):
    successful(outcome)
    return native and Communicator(native)
