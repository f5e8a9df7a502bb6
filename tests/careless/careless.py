"""careless.py SEED: the twin of careless.cpp, with the habits of a Python programmer."""
import concurrent.futures
import contextlib
import os
import random
import signal
import sys
import threading
import time

import numpy

import gridcast

SEED = int(sys.argv[1])
TIMESTEPS = 200
TIMESTEPS_ALIKE = 16
CALLS_AFTER_THE_END = 3
MOST_INCARNATIONS = 4
UNTOUCHED = 0x5555555555555555
FINAL = (gridcast.Evicted, gridcast.Isolated)
COLLECTIVES = "broadcast scatter gather allgather reduce allreduce reduce_scatter".split()


def draws(*key):
    return random.Random(repr((SEED, *key)))


def say(line):
    os.write(1, f"{line}\n".encode())


class Exercise:
    """As in exercise.hpp."""

    def __init__(self, number, timestep, on):
        self.key, self.on = (number, timestep), on
        form = draws("form", number, timestep // TIMESTEPS_ALIKE)
        self.name = form.choice(COLLECTIVES)
        self.block = form.choice([1, 100, 2000, 10000])
        in_place = form.random() < 0.5 and self.name == "allreduce"
        self.root = form.choice(on.members)
        self.input = self.values(on.rank)
        outputs = self.block * (on.size if self.name.endswith("gather") else 1)
        self.output = numpy.full(outputs, UNTOUCHED, numpy.uint64)
        if in_place or (self.name == "broadcast" and on.rank == self.root):
            self.output = self.input

    def values(self, rank):
        count = self.block * (self.on.size if self.name.endswith("scatter") else 1)
        first = numpy.uint64(draws(*self.key, rank).getrandbits(62))
        return numpy.arange(count, dtype=numpy.uint64) + first

    def call(self, wait, spoil=lambda array: array):
        buffers = [self.output] if self.name == "broadcast" else [self.input, self.output]
        more = ["sum"] if "reduce" in self.name else []
        if self.name in ("broadcast", "scatter", "gather", "reduce"):
            more.append(self.root)
        return getattr(self.on, self.name)(*map(spoil, buffers), *more, wait=wait)

    def input_is_intact(self):
        return numpy.array_equal(self.input, self.values(self.on.rank))

    def is_right(self, members):
        rank = self.on.rank
        if rank not in members:
            return False
        if self.name in ("gather", "reduce") and rank != self.root:
            return self.input_is_intact()
        if self.name.endswith("gather"):
            absent = numpy.full(self.block, UNTOUCHED, numpy.uint64)
            expected = numpy.concatenate([self.values(owner) if owner in members else absent
                                          for owner in range(self.on.size)])
        elif "reduce" in self.name:
            expected = numpy.sum([self.values(member) for member in members], axis=0)
        else:
            expected = self.values(self.root)
        if self.name.endswith("scatter"):
            expected = expected[rank * self.block:][:self.block]
        return numpy.array_equal(self.output, expected)


# The binding refuses the first three, and the library the fourth. The last disagrees with the
# other ranks' calls.
SPOILERS = [
    lambda array: array.tolist(),
    lambda array: numpy.repeat(array, 3)[::2],
    lambda array: array.astype(object),
    lambda array: None,
    lambda array: array.view(numpy.int64),
]


class Loop:
    """The timesteps on one communicator."""

    def __init__(self, number, on, stopping):
        self.number, self.on, self.stopping = number, on, stopping
        self.retries = draws("retries", number).random() < 0.5
        self.timestep = on.successes if self.retries else on.next_sequence
        self.random = draws("own", number, on.rank, self.timestep)
        self.final_outcomes = 0

    def run(self):
        """False if the incarnation ended before the timesteps did."""
        while self.timestep < TIMESTEPS and self.goes_on():
            time.sleep(self.random.uniform(0, 0.01))
            done = self.attempt(self.makes_a_bad_call())
            while self.retries and not done and self.goes_on():
                done = self.attempt(bad=False)
            self.timestep += 1
        return self.final_outcomes == 0

    def goes_on(self):
        return not self.stopping.is_set() and self.final_outcomes < CALLS_AFTER_THE_END

    def makes_a_bad_call(self):
        shared = draws("bad", self.number, self.timestep)
        return shared.random() < 0.01 or (
            shared.random() < 0.05 and shared.randrange(self.on.size) == self.on.rank)

    def attempt(self, bad):
        exercise = Exercise(self.number, self.timestep, self.on)
        try:
            outcome = self.make(exercise, [self.random.choice(SPOILERS)] if bad else [])
        except (TypeError, ValueError) as refusal:
            self.report("calls.threw" if bad else "WRONG refusal", refusal)
            outcome = None
        except gridcast.Failure as failure:
            self.report(f"outcomes.{failure.outcome.error}", failure)
            self.final_outcomes += isinstance(failure, FINAL)
            if not exercise.input_is_intact():
                self.report("WRONG input after a failure")
            outcome = None
        else:
            if outcome is None:
                self.report("calls.dropped")
                return False
            self.report("outcomes.none", outcome)
            if not exercise.is_right(outcome.members):
                self.report("WRONG result")
            if self.final_outcomes:
                self.report("WRONG success after a final outcome")
        exercise.input.fill(UNTOUCHED)  # Python keeps it alive, but the program uses it again.
        return outcome is not None

    def make(self, exercise, spoilers):
        if self.random.random() < 0.5:
            self.misbehave()
            return exercise.call(True, *spoilers)
        request = exercise.call(False, *spoilers)
        self.misbehave()
        if not self.retries and self.random.random() < 0.2:
            # Dropping it while it is open ends the incarnation, as in careless.cpp.
            if self.random.random() >= 0.01:
                with contextlib.suppress(gridcast.Failure):
                    request.wait()
            return None
        if self.random.random() < 0.5:
            return request.wait()
        while (outcome := request.test()) is None:
            time.sleep(0.001)
        return outcome

    def misbehave(self):
        hurried = self.random.randrange(400) == 0
        self.on.set_deadline(self.random.uniform(0.0001, 0.003) if hurried else None)
        if self.number > 0:
            return
        if self.random.randrange(200) == 0:
            self.fork_a_child()
        shared = draws("quits")
        if (shared.random() < 0.5 and shared.randrange(self.on.size) == self.on.rank
                and shared.randrange(TIMESTEPS) == self.timestep and not self.on.rejoined):
            way = shared.choice(["exit_0", "exit_3", "raise", "interrupt"])
            self.report(f"quits.{way}")
            if way == "interrupt":
                threading.Timer(0.003, os.kill, (os.getpid(), signal.SIGINT)).start()
                return
            raise {"exit_0": SystemExit(0), "exit_3": SystemExit(3)}.get(way, ArithmeticError())

    def fork_a_child(self):
        way = self.random.choice(["exit", "call"])
        self.report(f"forks.{way}")
        if os.fork() != 0:
            return
        signal.alarm(2)
        time.sleep(self.random.uniform(0, 0.2))
        try:
            if way == "call" and self.on.barrier():
                say("WRONG success in a forked child")
        finally:
            sys.exit(0)

    def report(self, what, detail=""):
        say(f"{what} in timestep {self.timestep} of {self.on.name}: {detail}")


def open_all(world):
    """The world's first successes are its splits. None is one that the others have closed."""
    opened = [world]
    for number, name in enumerate(["twin", "rows"][:draws("splits").randrange(3)]):
        made = world.reopen(name) if number < world.successes else None
        while number >= world.successes:
            try:
                made = world.split_rows(name) if number else world.duplicate(name)
            except FINAL:
                return []
            except gridcast.Failure:
                continue
        opened.append(made)
    return opened


def run_incarnation(world):
    say("joins.running_job" if world.rejoined else "joins.new_job")
    stopping = threading.Event()
    loops = [Loop(number, on, stopping) for number, on in enumerate(open_all(world)) if on]
    # Daemons are still inside their calls when the interpreter ends.
    threads = [threading.Thread(target=loop.run, daemon=SEED % 3 == 0) for loop in loops[1:]]
    for thread in threads:
        thread.start()
    try:
        whole = bool(loops) and loops[0].run()
        for thread in threads:
            thread.join()
    finally:
        stopping.set()
    return whole and not any(loop.final_outcomes for loop in loops)


def rejoin_twice(world):
    """Two threads ask at once. Either may be turned away, but not both."""
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        asked = [pool.submit(world.rejoin) for _ in range(2)]
    admitted = [one.result() for one in asked if not one.exception()]
    if not admitted:
        raise gridcast.JoinError([one.exception() for one in asked])
    return admitted[0]


def main():
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        world = gridcast.join()
        for _ in range(MOST_INCARNATIONS):
            if run_incarnation(world):
                break
            say("rejoins")
            world = rejoin_twice(world) if SEED % 2 else world.rejoin()
        say("ends.finished")
    except gridcast.JoinError as error:
        say(f"quits.not_admitted {error}")
        sys.exit(3)


if __name__ == "__main__":
    main()
