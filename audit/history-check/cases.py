"""Set pieces, for promises that random jobs do not reach. Each runs as process 1 of private namespaces.

    python3 cases.py NAME FOLDER BUILD PROGRAM

A case's docstring lists the promises that it checks.
"""
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from job import running

CASES = {}
PATIENCE = 60
BUILD = PROGRAM = None


def case(function):
    CASES[function.__name__] = function
    return function


def expect(holds, text):
    if not holds:
        print(text)
        sys.exit(1)


def until(condition, what, seconds=PATIENCE):
    began = time.monotonic()
    while not condition():
        expect(time.monotonic() < began + seconds, f"waited {seconds} s for {what}")
        time.sleep(0.02)
    return time.monotonic() - began


class ByHand:
    """Ranks that are started without a launcher."""

    def __init__(self, rows, columns, per_node=1, program=("loop",), absent=(), **settings):
        Path("key").touch(0o600)
        Path("key").write_bytes(os.urandom(32))
        Path("addresses").write_text("".join(f"127.0.1.{node + 1}:7100\n" for node in range(rows * columns)))
        self.settings = dict(grid=f"{rows}x{columns}", ranks_per_node=per_node, key_file="key", addresses="addresses", **settings)
        self.program, self.processes = program, {}
        self.ranks = [rank for rank in range(rows * columns * per_node) if rank not in absent]
        for rank in self.ranks:
            self.start(rank)

    def start(self, rank, **more):
        environment = {"GRIDCAST_" + name.upper(): str(value) for name, value in {**self.settings, "rank": rank, **more}.items()}
        with open(f"rank{rank}", "w") as log:
            self.processes[rank] = subprocess.Popen([PROGRAM, *self.program], env=environment, stdout=log, stderr=log)

    def said(self, rank):
        return Path(f"rank{rank}").read_text()

    def signal(self, ranks, number):
        for rank in ranks:
            self.processes[rank].send_signal(number)
        for rank in ranks if number == signal.SIGKILL else []:
            self.processes[rank].wait()

    def sums_over(self, ranks, seconds=PATIENCE):
        last = lambda rank: re.findall("^outcome.*", self.said(rank), re.M)[-1:]
        return until(lambda: all(last(rank) == [f"outcome none members {len(ranks)}"] for rank in ranks), f"a sum over {list(ranks)}", seconds)

    def finish(self, ranks=None):
        Path("stop").touch()
        for rank in ranks or self.ranks:
            until(lambda: self.processes[rank].poll() is not None, f"rank {rank} to end")
            expect(self.processes[rank].returncode == 0 and "WRONG" not in self.said(rank), f"rank {rank}: {self.said(rank)}")


class Launched:
    def __init__(self, flags, *program):
        with open("output", "w") as log:
            self.process = subprocess.Popen([BUILD / "gridcast", "run", "--state", "state", "--event-log", "events", *flags.split(), "--", *program],
                                            stdout=log, stderr=log, env={"TMPDIR": os.getcwd(), "PATH": os.environ["PATH"]})

    def said(self):
        return Path("output").read_text()

    def pid(self, rank):
        return [event["pid"] for event in map(json.loads, Path("events").read_text().splitlines())
                if event["event"] == "start" and event["rank"] == rank][-1]

    def sums(self, count):
        until(lambda: self.said().count(f"outcome none members {count}") >= count, "the first sums")
        return self

    def code(self, seconds=PATIENCE):
        until(lambda: self.process.poll() is not None, "the launcher to end", seconds)
        expect("WRONG" not in self.said(), "a wrong result")
        return self.process.returncode


def launch(flags, *arguments):
    job = Launched(flags, PROGRAM, *arguments)
    return job.code(4 * PATIENCE), job.said()


@case
def missing_node():
    """M16"""
    job = ByHand(2, 3, absent=[4], start_timeout="4s")
    until(lambda: all(process.poll() is not None for process in job.processes.values()), "start-up errors")
    for rank in job.ranks:
        expect("thrown" in job.said(rank) and "node 4" in job.said(rank), f"rank {rank} does not name node 4: {job.said(rank)}")


@case
def other_settings():
    """J8 M7"""
    job = ByHand(3, 3)
    job.sums_over(job.ranks)
    job.signal([4], signal.SIGKILL)
    job.start(4, latency="70us")
    until(lambda: "thrown" in job.said(4), "a refusal")
    expect("latency" in job.said(4), job.said(4))
    job.sums_over([0, 1, 2, 3, 5, 6, 7, 8])
    job.finish([0, 1, 2, 3, 5, 6, 7, 8])


@case
def ranks_die_together():
    """M14"""
    job = ByHand(3, 3, per_node=3)
    job.sums_over(job.ranks)
    job.signal([4, 12], signal.SIGKILL)
    until(lambda: all(job.processes[rank].poll() == -9 for rank in (3, 5, 13, 14)), "their nodes' other ranks to be killed")


@case
def no_majority():
    """M8 M10"""
    job = ByHand(2, 3, isolation_timeout="15s")
    job.sums_over(job.ranks)
    job.signal([3, 4, 5], signal.SIGSTOP)
    until(lambda: "majority" in job.said(0), "the log to say why")
    time.sleep(4)
    expect(job.said(0).count("outcome") == 1, "half of the nodes went on: " + job.said(0))
    job.signal([3, 4, 5], signal.SIGCONT)
    time.sleep(3)
    job.sums_over(job.ranks)
    job.signal([3, 4, 5], signal.SIGSTOP)
    waited = until(lambda: "outcome isolated" in job.said(0), "`isolated`")
    expect(waited > 14.5, f"`isolated` after only {waited:.1f} s")


def restart_half(half):
    job = ByHand(2, 3)
    job.sums_over(job.ranks)
    job.signal(half, signal.SIGSTOP)
    job.signal(half, signal.SIGKILL)
    for rank in half:
        job.start(rank)
    job.sums_over(job.ranks, 25)


@case
def half_restarted():
    """M12"""
    restart_half([3, 4, 5])


@case
def lower_half_restarted():
    """M12"""
    restart_half([0, 1, 2])


@case
def all_restarted_at_once():
    """M13"""
    job = ByHand(2, 3)
    job.sums_over(job.ranks)
    job.signal(job.ranks, signal.SIGKILL)
    for rank in job.ranks:
        job.start(rank)
    job.sums_over(job.ranks)


@case
def all_restarted_in_turn():
    """M13"""
    job = ByHand(2, 3)
    job.sums_over(job.ranks)
    for some in ([2, 3, 4, 5], [0, 1]):
        job.signal(some, signal.SIGSTOP)
        job.signal(some, signal.SIGKILL)
        for rank in some:
            job.start(rank)
        time.sleep(3)
    job.sums_over(job.ranks, 40)


@case
def paused_while_leaving():
    """E1"""
    job = ByHand(3, 3)
    job.sums_over(job.ranks)
    job.signal([4], signal.SIGSTOP)
    job.finish([0, 1, 2, 3, 5, 6, 7, 8])
    job.signal([4], signal.SIGCONT)
    until(lambda: job.processes[4].poll() is not None or "evicted" in job.said(4), "the paused rank to hear anything", 25)


@case
def lost_row():
    """M18 M13"""
    job = ByHand(3, 3, program=["lose-a-row"])
    job.sums_over(job.ranks)
    job.signal([3, 4, 5], signal.SIGKILL)
    job.sums_over([0, 1, 2, 6, 7, 8])
    for rank in (3, 4, 5):
        job.start(rank)
    job.sums_over(job.ranks)
    starts = [tuple(map(int, re.search(r"row at (\d+) after (\d+)", job.said(rank)).groups())) for rank in (3, 4, 5)]
    expect(min(starts)[0] > 1 and min(starts)[1] == 0, f"the row starts again at {starts}")
    job.finish()


@case
def endings():
    """E1 E2 E4 J1 J2 D4"""
    for how, want, error in [("exit", 3, "membership_changed"), ("crash", 139, "membership_changed"), ("_exit", None, "membership_changed"),
                             ("exec", None, "membership_changed"), ("throw", None, "membership_changed"), ("leave", 0, "mismatch")]:
        code, said = launch("--grid 3x3", "end", how)
        expect(want in (code, None) and said.count(f"outcome {error}") == 8 == said.count("left 4"), f"{how}: exit code {code}: {said}")
        expect(how != "crash" or "last words" in said, "a crashed rank's output is lost")
    expect(launch("--grid 3x3", "end", "abort")[0] == 7, "abort(7) did not end the job with 7")
    expect(launch("--grid 3x0", "loop")[0] == 2, "bad input does not give 2")


@case
def held_output():
    """O6 H7"""
    code, said = launch("--grid 2x2", "held-output")
    expect(code == 0 and said.count("outcome refused") == 7 and said.count("total 4 other 0") == 3 and "[1] total 4 other -1" in said, said)
    expect(re.search(r"^\[0\].*broadcast", said, re.M), "an unread failure was not logged: " + said)


@case
def emulated_links():
    """L4 L1 L7"""
    for algorithm in ("naive", "scatter-collect"):
        _, said = launch(f"--grid 4x4 --bandwidth 16Mbit/s --algorithm broadcast={algorithm}", "timed-broadcast")
        expect(float(re.search(r"seconds (\S+)", said)[1]) >= 1, "2 MB crossed a port of 2 MB/s in under a second")
        expect((said.count("conflicts 0") < 16) == (algorithm == "naive"), f"{algorithm}: {said}")
    expect(launch("--ranks-per-node 4", "order-in-a-node")[1].count("total 0.0") == 4, "a node's ranks are not summed in order")


@case
def growth():
    """L9"""
    grown = []
    for what in ("sum", "split", "subgroup", "mismatch"):
        _, said = launch("--grid 2x2", "repeat", what)
        before, after = ([int(n) for n in re.search(rf"\[0\] {when} heap (\d+) files (\d+) threads (\d+)", said).groups()] for when in ("before", "after"))
        if after[0] - before[0] > 1 << 20 or after[1] > before[1] or after[2] > before[2]:
            grown.append(f"3,500 more of '{what}' took heap, files and threads from {before} to {after}")
        print(what, before, after, file=sys.stderr)
    expect(not grown, "; ".join(grown))


@case
def bystander():
    """H6"""
    code, said = launch("--grid 3x4 --bandwidth 200Mbit/s", "bystander")
    expect(code == 0 and said.count("outcome none members 6") == 6, said)


@case
def launcher():
    """J1 J3 J4 J5"""
    job = Launched("--grid 3x3", PROGRAM, "loop").sums(9)
    subprocess.run([BUILD / "gridcast", "stop", "state"], capture_output=True, timeout=PATIENCE)
    expect(job.code() == 143, "`gridcast stop` did not end the job with 143")
    job = Launched("--grid 3x3 --fail-fast", PROGRAM, "loop").sums(9)
    os.kill(job.pid(4), signal.SIGKILL)
    expect(job.code() == 137, "--fail-fast did not end the job with 137")
    job = Launched("--grid 2x3", PROGRAM, "loop").sums(6)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for rank in (3, 4, 5):
            os.kill(job.pid(rank), number)
    expect(job.code() == 137, "a job with no majority did not end with 137")
    job = Launched("--grid 3x3", PROGRAM, "loop").sums(9)
    job.process.kill()
    until(lambda: not running(PROGRAM) and not list(Path().glob("gridcast-*")), "a killed launcher's ranks and folder to go")


@case
def precedence():
    """J9"""
    Path("settings.toml").write_text('grid = "2x2"\n')
    rows = lambda *flag, **more: subprocess.run([PROGRAM, "preview", *flag], capture_output=True, text=True,
                                                env={"GRIDCAST_SETTINGS": "settings.toml", **more}).stdout
    seen = [rows(), rows(GRIDCAST_GRID="3x3"), rows("4x4", GRIDCAST_GRID="3x3"), rows("4x")[:6]]
    expect(seen == ["rows 2\n", "rows 3\n", "rows 4\n", "thrown"], seen)


@case
def ocean():
    """D2 J10"""
    bits = []
    for folder, faults in [("calm", ""), ("struck", "--random-faults 5 --fault-kinds restart --fault-gap 400ms --fault-count 8")]:
        job = Launched(f"--grid 3x4 {faults}", BUILD / "examples/ocean_model", folder, "600", "32")
        expect(job.code(4 * PATIENCE) == 0, job.said()[-500:])
        bits.append(re.findall(r"step 600: .* bits (\w+)", job.said())[-1])
    expect(bits[0] == bits[1] and job.said().count("starting from") > 1, f"{bits}, after {job.said().count('starting from')} starts")


@case
def half_gives_up():
    """M8 M10 M12"""
    Path("rejoin").touch()
    job = ByHand(2, 3, isolation_timeout="3s")
    job.sums_over(job.ranks)
    job.signal([0, 1, 2], signal.SIGSTOP)
    until(lambda: all("outcome isolated" in job.said(rank) for rank in (3, 4, 5)), "`isolated`")
    time.sleep(2)
    expect(job.said(5).count("outcome") == 2, "half of the nodes went on: " + job.said(5))
    job.signal([0, 1, 2], signal.SIGCONT)
    job.sums_over(job.ranks)
    job.finish()


def growth_of_peak(said):
    before, after = map(int, re.findall(r"\[0\] peak (\d+)", said))
    return (after - before) >> 10


@case
def copies():
    """L6 L5"""
    for program in (["blocking-memory", "alone"], ["small-requests"]):
        grown = growth_of_peak(launch("--grid 2x2 --emulate=false", *program)[1])
        expect(grown < 48, f"{program} took {grown} MiB more")


@case
def copies_beside_a_thread():
    """L6"""
    grown = growth_of_peak(launch("--grid 2x2 --emulate=false", "blocking-memory", "thread")[1])
    expect(grown < 48, f"a blocking sum of 61 MiB took {grown} MiB more")


@case
def differing_functions():
    """H2"""
    expect(launch("--grid 2x2", "differing-functions")[1].count("outcome mismatch") == 4, "a sum and a product were taken for one operation")


@case
def slow_operation():
    """A13"""
    code, said = launch("--grid 2x2 --ranks-per-node 2", "slow-operation")
    expect(code == 0 and max(map(float, re.findall(r"seconds (\S+)", said))) < 6, said)


@case
def odd_subgroups():
    """C3 H8"""
    _, said = launch("--grid 2x2", "odd-subgroups")
    expect([said.count("outcome " + error) for error in ("none", "refused", "deadline_missed", "mismatch")] == [4, 1, 4, 3], said)


def restart_of_the_middle(program):
    job = ByHand(3, 3, program=[program], emulate="false")
    job.sums_over(job.ranks, 4 * PATIENCE)
    job.signal([4], signal.SIGKILL)
    job.sums_over([0, 1, 2, 3, 5, 6, 7, 8])
    job.start(4)
    job.sums_over(job.ranks)
    job.finish()
    return job.said(4)


@case
def large_recovery():
    """M7 M11"""
    restart_of_the_middle("many-communicators")


@case
def reopening():
    """M13"""
    said = restart_of_the_middle("find-again")
    expect("child of 3" in said and "group of 2" in said, said)


@case
def no_new_threads():
    """E7 M21"""
    restart_of_the_middle("without-new-threads")


@case
def raw_child():
    """M7 M14 M17"""
    job = ByHand(2, 3, per_node=2, program=["raw-child"], evict_silent="false")
    job.sums_over(job.ranks)
    job.signal([0], signal.SIGKILL)
    job.sums_over(range(2, 12), 20)
    job.signal([11], signal.SIGKILL)
    job.sums_over(range(2, 10), 20)


@case
def stopped_leader():
    """M15 O7"""
    job = ByHand(2, 3, per_node=2, program=["stopped-leader"])
    job.sums_over(job.ranks)
    job.signal([0], signal.SIGSTOP)
    time.sleep(0.2)
    Path("stopped").touch()
    until(lambda: "seconds" in job.said(1) and "left 0 left 1" in job.said(2), "the others to go on", 20)
    expect("WRONG" not in job.said(1) and float(re.search(r"seconds (\S+)", job.said(1))[1]) < 2, job.said(1))


@case
def healed_link():
    """M19 M5 J10"""
    Path("faults.toml").write_text('[[fault]]\nkind = "cut"\nafter = "2s"\nlinks = [[0, 1]]\n'
                                   '[[fault]]\nkind = "heal"\nafter = "6s"\nlinks = [[0, 1]]\n')
    job = Launched("--grid 3x3 --faults faults.toml", PROGRAM, "count-cuts")
    until(lambda: "[0] cuts 0" in job.said(), "the link to be taken back")
    Path("stop").touch()
    events = {event["event"]: event for event in map(json.loads, Path("events").read_text().splitlines())}
    waited = float(re.search(r"\[0\] cuts 0 at (\S+)", job.said())[1]) - events["heal"]["time_ns"] / 1e9
    expect(job.code() == 0 and 0 < waited < 6 and events["cut"]["links"] == [[0, 1]], f"taken back after {waited:.1f} s: {job.said()}")


@case
def second_join():
    """E1"""
    code, said = launch("--grid 2x2 --ranks-per-node 2", "join-again")
    expect(code == 0 and said.count("outcome none members 8") == 24, said)


@case
def strangers():
    """S1 S6 S4 S5"""
    job = ByHand(2, 3)
    job.sums_over(job.ranks)
    idle = [socket.create_connection((f"127.0.1.{1 + count % 6}", 7100)) for count in range(600)]
    for connection in idle[:300]:
        with contextlib.suppress(OSError):
            connection.send(os.urandom(5000))
    listening = subprocess.run(["ss", "-Hltn"], capture_output=True, text=True).stdout
    expect(all(line.split()[3].startswith("127.") for line in listening.splitlines()), listening)
    shown = [Path(f"/proc/{job.processes[0].pid}/{name}").read_bytes() for name in ("cmdline", "environ")] + [Path("rank0").read_bytes()]
    key = Path("key").read_bytes()
    expect(not any(key in text or key.hex().encode() in text for text in shown), "the key shows")
    job.signal([4], signal.SIGKILL)
    Path("other-key").touch(0o600)
    Path("other-key").write_bytes(os.urandom(32))
    job.start(4, key_file="other-key")
    time.sleep(5)
    expect("joined" not in job.said(4), "a node with another key was admitted")
    job.sums_over([0, 1, 2, 3, 5])
    job.finish([0, 1, 2, 3, 5])


def late_subgroup(victims):
    job = ByHand(3, 3, program=["late-subgroup"])
    until(lambda: all("ready" in job.said(rank) for rank in job.ranks), "the parent")
    job.signal([1], signal.SIGKILL)
    until(lambda: "subgroup" in job.said(0), "the subgroup to fail")
    job.signal(victims, signal.SIGKILL)
    job.start(1)
    until(lambda: "ready" in job.said(1), "rank 1 to come back")
    Path("call").touch()
    until(lambda: "subgroup" in job.said(1) and "subgroup" in job.said(3), "the late calls")
    heard = {rank: re.search("subgroup: .*", job.said(rank))[0] for rank in (0, 1, 3)}
    expect(len(set(heard.values())) == 1, heard)


@case
def subgroup_after_a_return():
    """C3 A2"""
    late_subgroup([])


@case
def subgroup_after_a_return_and_a_death():
    """C3 A2"""
    late_subgroup([2])


@case
def order_at_eviction():
    """O1"""
    _, said = launch("--grid 3x3 --ranks-per-node 2", "order-at-eviction")
    expect("in order" in said, "a barrier gave `evicted` while the sum before it was still open" if "overtaken" in said else said)


if __name__ == "__main__":
    BUILD, PROGRAM = Path(sys.argv[3]), sys.argv[4]
    os.chdir(sys.argv[2])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    CASES[sys.argv[1]]()
