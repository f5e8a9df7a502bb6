"""Whole jobs at the library's edges: under a launcher, on several "machines", or started by hand.

A failed assertion says that a promise was broken. Any other exception, such as CannotRun, says that
the case could not be set up. A `known_issue` expects only the assertion that stands in its `symptom`.
"""
import contextlib
import functools
import os
import random
import re
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Optional

from processes import BUILD, PATIENCE, SOURCE, ProcessTest, main  # noqa: F401

GRIDCAST = BUILD / "gridcast"
SANITIZED = bool(re.search(r"^GRIDCAST_SANITIZE:STRING=.", (BUILD / "CMakeCache.txt").read_text(), re.M))


class CannotRun(Exception):
    """The case could not be set up, so it says nothing about the promise."""


class Shown(AssertionError):
    """An open bug has shown its own symptom."""


@contextlib.contextmanager
def symptom(pattern: str):
    """Stands round the one assertion that an open bug makes fail, with a message that matches `pattern`."""
    try:
        yield
    except AssertionError as failure:
        if not re.search(pattern, str(failure)):
            raise
        raise Shown(str(failure)) from failure


def known_issue(heading, *, trigger, effect, way_round, cause=""):
    """Makes the mark for the tests of a bug that is still open. They are expected to fail, but only
    within a `symptom`.

    One whose bug happens to hide is skipped, unless KNOWN_ISSUES_MUST_SHOW is set.

    The arguments are the bug's row in docs/known-issues.md, in a user's words. tools/known-issues
    lists the headings and the causes, and writes that page and the README's lines. Name a mark to put
    it on several tests of one file.
    """

    def mark(test):
        @functools.wraps(test)
        def expecting_failure(self):
            try:
                test(self)
            except Shown as shown:
                print(f"The known issue showed: {shown}")
                return
            hidden = (f"This known issue did not show: {trigger} {effect}\n"
                      "If it is fixed, remove its mark and run tools/known-issues.")
            if os.environ.get("KNOWN_ISSUES_MUST_SHOW"):
                self.fail(hidden)
            print(hidden)
            self.skipTest(hidden)

        return expecting_failure

    return mark


unsanitized = unittest.skipIf(SANITIZED, "the sanitizers cannot run this")


def within(seconds, condition):
    """Whether `condition()` came true in time."""
    latest = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > latest:
            return False
        time.sleep(0.02)
    return True


def wait_until(condition, what):
    """For setting a case up."""
    if not within(PATIENCE, condition):
        raise CannotRun(f"timed out waiting for {what}")


def loopback_network():
    """Three bytes of an address that no other test is likely to use."""
    return f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"


def first_free_port(host: str, count: int = 32) -> int:
    """Another program may listen on every address, and so on a test's own."""
    for _ in range(100):
        first = random.randint(10000, 19000)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind((host, port))
            return first
    raise CannotRun(f"{host} has no {count} free ports in a row")


class Process:
    """A command in a process group of its own. What it prints goes to one file, unless `stdout` or
    `stderr` say otherwise."""

    def __init__(self, words, log, **options):
        self.log = log
        with open(log, "ab") as out:
            options = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out, "start_new_session": True,
                       "preexec_fn": lambda: signal.signal(signal.SIGINT, signal.SIG_DFL), **options}
            self.popen = subprocess.Popen(list(map(str, words)), **options)
        self.pid = self.popen.pid

    def output(self):
        return self.log.read_text(errors="replace")

    def says(self, text, seconds=PATIENCE):
        """Whether it prints this before it ends, and in time."""
        within(seconds, lambda: text in self.output() or self.popen.poll() is not None)
        return text in self.output()

    def must_say(self, text):
        """For setting a case up."""
        if not self.says(text):
            raise CannotRun(f"{self.popen.args} did not say `{text}`, but:\n{self.output()}")

    def signal(self, number):
        self.popen.send_signal(number)

    def exit_code(self, seconds=PATIENCE):
        """None if it is still running by then."""
        try:
            return self.popen.wait(seconds)
        except subprocess.TimeoutExpired:
            return None

    def end(self):
        """A launcher takes its ranks with it."""
        if self.popen.poll() is None:  # Once it has been waited for, its id may be another's.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, signal.SIGKILL)
            self.popen.kill()
        self.popen.wait()


class Ranks:
    """A job whose ranks are started by hand, on loopback, as docs/cluster.md describes."""

    def __init__(self, test, command, grid, ranks_per_node=1, **settings):
        rows, columns = map(int, grid.split("x"))
        self.test, self.command, self.size = test, command, rows * columns * ranks_per_node
        self.processes = {}
        host = f"{loopback_network()}.{random.randint(1, 254)}"
        with contextlib.ExitStack() as stack:
            ports = [stack.enter_context(socket.create_server((host, 0))).getsockname()[1]
                     for _ in range(rows * columns)]
        self.addresses = [(host, port) for port in ports]
        listing = Path(tempfile.mkdtemp(dir=test.folder)) / "addresses"
        listing.write_text("".join(f"{host}:{port}\n" for port in ports))
        settings = {"grid": grid, "ranks_per_node": ranks_per_node, "key_file": test.key,
                    "addresses": listing, **settings}
        self.variables = {f"GRIDCAST_{name.upper()}": str(value) for name, value in settings.items()}

    def start(self, ranks=None, variables=None, **options):
        """Starts these ranks, each with an empty log. One that was started before returns to the run,
        if any node knows of one, unless `variables` has an empty GRIDCAST_REJOIN."""
        ranks = range(self.size) if ranks is None else list(ranks)
        rejoin = {"GRIDCAST_REJOIN": self.run()} if self.processes.keys() & set(ranks) else {}
        number = "GRIDCAST_PROCESS" if "GRIDCAST_SPARES" in self.variables else "GRIDCAST_RANK"
        for rank in ranks:
            self.processes[rank] = self.test.spawn(
                *self.command, **options,
                variables={**self.variables, **rejoin, number: str(rank), **(variables or {})})
        return self

    def run(self):
        """The run's name, or "" if no node that answers knows it."""
        status = self.test.spawn(GRIDCAST, "status", "--run", variables=self.variables)
        return status.output().strip() if status.exit_code() == 0 else ""

    def __getitem__(self, rank):
        return self.processes[rank]

    def output(self):
        return "".join(f"[{rank}] {line}\n" for rank, process in sorted(self.processes.items())
                       for line in process.output().splitlines())

    def all_say(self, ranks, text, seconds=PATIENCE):
        latest = time.monotonic() + seconds
        return all(self[rank].says(text, latest - time.monotonic()) for rank in ranks)

    def must_say(self, ranks, text):
        """For setting a case up."""
        if not self.all_say(ranks, text):
            raise CannotRun(f"the ranks did not say `{text}`, but:\n{self.output()}")


class JobTest(ProcessTest):
    """Has a folder, a key and loopback addresses of its own, and ends whatever it has started."""

    result = None

    def setUp(self):
        folder = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)  # Ranks may still be dying.
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.key = self.folder / "job.key"
        self.key.touch(0o600)
        self.key.write_bytes(os.urandom(32))
        self.network = loopback_network()
        self.port = first_free_port(f"{self.network}.1")
        self.spawned = 0
        self.all_spawned = []

    def run(self, result: Optional[unittest.TestResult] = None) -> Optional[unittest.TestResult]:
        self.result = result or self.defaultTestResult()
        self.earlier_failures = len(self.result.failures + self.result.errors)
        return super().run(self.result)

    def doCleanups(self) -> None:
        if self.result and len(self.result.failures + self.result.errors) > self.earlier_failures:
            self.show_outputs()
        super().doCleanups()

    def show_outputs(self) -> None:
        """The last lines of the first and last processes that the test has started."""
        for process in self.all_spawned[:24] + self.all_spawned[24:][-8:]:
            command = " ".join(process.popen.args).replace(f"{BUILD}/", "")
            state = "still runs" if process.popen.poll() is None else f"ended with {process.popen.returncode}"
            print(f"--- {state}: {command}", *process.output().splitlines()[-25:], sep="\n", flush=True)

    @staticmethod
    def program(name):
        """Built from programs/NAME.cpp or simulated/NAME.cpp."""
        return BUILD / "tests/jobs" / name

    def spawn(self, *words, variables=None, **options):
        """`options` are subprocess.Popen's."""
        self.spawned += 1
        environment = {**os.environ, "TMPDIR": str(self.folder), "PYTHONDONTWRITEBYTECODE": "1",
                       "PYTHONPATH": str(BUILD / "python"), **(variables or {})}
        process = Process(words, self.folder / f"output-{self.spawned}",
                          **{"cwd": self.folder, "env": environment, **options})
        self.addCleanup(process.end)
        self.all_spawned.append(process)
        return process

    def launch(self, *arguments, **options):
        return self.spawn(GRIDCAST, "run", *arguments, **options)

    def ranks(self, command, grid, **settings):
        return Ranks(self, command, grid, **settings)

    def cluster(self, machine, machines):
        """The flags that make a launcher machine number `machine` of `machines`."""
        hosts = ",".join(f"{self.network}.{number + 1}" for number in range(machines))
        return ["--hosts", hosts, "--machine", machine, "--port", self.port, "--key-file", self.key]

    def rejoin(self):
        """The flags that return a machine to the one run that has a launcher here."""
        answers = [self.spawn(GRIDCAST, "status", "--run", folder) for folder in self.folder.glob("gridcast-*")]
        runs = {answer.output().strip() for answer in answers if answer.exit_code() == 0}
        if len(runs) != 1:
            raise CannotRun(f"the launchers here are of these runs: {runs}")
        return ["--rejoin", runs.pop()]

    def assertEnds(self, process, code=0, seconds=PATIENCE):
        """Returns what it printed."""
        self.assertEqual(process.exit_code(seconds), code, f"{process.popen.args} said:\n{process.output()}")
        return process.output()
