"""What the `gridcast` command prints or saves arrives whole, or the command fails and says so."""
import fcntl
import json
import os
import signal
import struct
import subprocess
import termios
from pathlib import Path

from harness import GRIDCAST, PATIENCE, CannotRun, JobTest, main, wait_until, within

WORKLOAD = """
name = "short"
seed = 1
timesteps = 3
grid = { shape = "2x2" }
step = [{ op = "allreduce", bytes = "8kB" }]
"""
UNTIL = "until [ -e {} ]; do sleep 0.05; done"


def unread(pipe):
    return struct.unpack("i", fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)))[0]


def is_gone(pid):
    """It has ended, and its parent has heard."""
    return not Path(f"/proc/{pid}").exists()


class OutputTest(JobTest):
    def shell(self, script, *flags, grid="2x2", **options):
        return self.launch("--grid", grid, *flags, "--", "sh", "-c", script, **options)

    def pid_in(self, name):
        file = self.folder / name
        wait_until(lambda: file.exists() and file.read_text().endswith("\n"), name)
        return int(file.read_text())

    def events(self, name):
        return [json.loads(line) for line in (self.folder / name).read_text().splitlines()]


class Readers(OutputTest):
    def unread_job(self, script, *flags, blocks=True, **options):
        """Returns once its output has begun, into a small pipe that nobody reads yet."""
        reader, writer = os.pipe()
        fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
        os.set_blocking(writer, blocks)
        if options.pop("errors_too", False):
            options["stderr"] = writer
        job = self.shell(script, *flags, stdout=writer, **options)
        os.close(writer)
        self.pipe = self.enterContext(open(reader, "rb"))
        wait_until(lambda: unread(self.pipe) > 0 or job.exit_code(0) is not None, "output")
        return job

    def check_late_reader(self, lines, width, blocks=True):
        job = self.unread_job(f"""if [ $GRIDCAST_RANK = 0 ]; then seq -f %0{width}.0f {lines}
                                  else echo $$ > pid-$GRIDCAST_RANK; {UNTIL.format("end")}; fi""", blocks=blocks)
        pids = [self.pid_in(f"pid-{rank}") for rank in (1, 2, 3)]
        (self.folder / "end").touch()
        self.assertTrue(within(PATIENCE, lambda: all(map(is_gone, pids))), "the launcher is held up")
        expected = [f"[0] {number:0{width}}".encode() for number in range(1, lines + 1)]
        arrived = self.pipe.read().splitlines()
        self.assertTrue(arrived == expected, f"{len(arrived)} of {lines} lines arrived: {job.output()}")
        self.assertEnds(job)

    def test_a_late_reader_gets_every_short_line_though_ranks_end_meanwhile(self):
        self.check_late_reader(lines=200000, width=10)

    def test_a_late_reader_gets_every_long_line(self):
        self.check_late_reader(lines=100, width=10000)

    def test_a_late_reader_gets_every_line_from_a_pipe_that_does_not_block(self):
        self.check_late_reader(lines=20000, width=10, blocks=False)

    def test_ranks_wait_for_the_reader_instead_of_filling_the_launchers_memory(self):
        job = self.unread_job("seq -f %01000.0f 20000; touch written", grid="1x1")
        self.assertFalse(within(1, (self.folder / "written").exists))
        self.assertEqual(len(self.pipe.read().splitlines()), 20000)
        self.assertEnds(job)

    def test_stop_ends_a_job_whose_output_nobody_reads(self):
        job = self.unread_job("seq 20000; touch written; exec yes", "--state", "state", grid="1x1")
        wait_until((self.folder / "written").exists, "more output than the pipe holds")
        self.assertEnds(self.spawn(GRIDCAST, "stop", "state"))
        self.assertIn("cannot write standard output: nobody read the rest", self.assertEnds(job, 143))

    def waiting_only_for_its_reader(self, script):
        job = self.unread_job(f"echo $$ > pid; seq 20000; {script}", "--state", "state", grid="1x1")
        rank = self.pid_in("pid")
        wait_until(lambda: is_gone(rank), "the rank to end")
        self.assertIsNone(job.exit_code(3))  # By now it has ended the job.
        return job

    def test_stop_ends_a_launcher_that_waits_only_for_its_reader(self):
        for folder in ["state"], []:
            job = self.waiting_only_for_its_reader("true")
            self.assertEnds(self.spawn(GRIDCAST, "stop", *folder))
            self.assertIsNotNone(job.exit_code(), "the launcher still waits")
            self.assertNotEqual(job.exit_code(), 0)
            self.assertIn("cannot write standard output: nobody read the rest", job.output())
            self.assertEqual(list(self.folder.glob("gridcast-*")), [])
            (self.folder / "pid").unlink()

    def test_after_an_abort_it_waits_for_its_reader_until_it_is_stopped(self):
        job = self.waiting_only_for_its_reader(f"exec {self.program('aborts')}")
        self.assertIsNone(job.exit_code(2), "it has given up on its reader")
        self.assertEnds(self.spawn(GRIDCAST, "stop"))
        self.assertEnds(job, 7)

    def test_sigterm_ends_a_job_whose_output_and_errors_nobody_reads(self):
        job = self.unread_job("seq 20000 >&2; touch written; exec yes", errors_too=True, grid="1x1")
        wait_until((self.folder / "written").exists, "more output than the pipe holds")
        job.signal(signal.SIGTERM)
        self.assertEnds(job, 143)

    def test_a_reader_who_leaves_ends_nothing_if_sigpipe_is_ignored(self):
        job = self.unread_job(f"echo one; {UNTIL.format('gone')}; echo two; sleep 1; touch finished", grid="1x1",
                              preexec_fn=lambda: signal.signal(signal.SIGPIPE, signal.SIG_IGN))
        self.pipe.close()
        (self.folder / "gone").touch()
        self.assertEnds(job, 1)
        self.assertTrue((self.folder / "finished").exists())

    def test_a_line_that_is_too_long_to_hold_is_printed_whole(self):
        for length in 16 << 20, 20_000_000:
            job = self.shell(f"head -c {length} /dev/zero | tr '\\0' x; echo; echo next", grid="1x1")
            lines = self.assertEnds(job).splitlines()
            self.assertEqual(([len(line) for line in lines], lines[-1]), ([4 + length, 8], "[0] next"))

    def test_another_ranks_line_does_not_become_part_of_it(self):
        job = self.shell(f"""if [ $GRIDCAST_RANK = 0 ]; then head -c 20000000 /dev/zero | tr '\\0' x; touch amid; {UNTIL.format("end")}
                             else {UNTIL.format("amid")}; echo between; fi""", grid="1x2")
        job.must_say("between")
        (self.folder / "end").touch()
        said = self.assertEnds(job)
        self.assertEqual((said.count("x"), "\n[1] between\n" in said, "is broken here" in said), (20_000_000, True, True))

    def test_a_reader_who_leaves_ends_the_job(self):
        job = self.unread_job("exec yes")
        self.pipe.close()
        self.assertEnds(job, -signal.SIGPIPE)

    def test_a_child_that_left_its_group_and_writes_for_ever_does_not_hold_the_launcher(self):
        # It ends when the launcher closes the pipe. That is large, so that it is never found empty.
        child = ("import fcntl, os; os.setsid(); fcntl.fcntl(2, fcntl.F_SETPIPE_SZ, 1 << 20); "
                 "os.write(2, b'y\\n' * 99999); open('left', 'w'); os.dup2(2, 1); os.execvp('yes', ['yes'])")
        job = self.shell(f'python3 -c "{child}" & {UNTIL.format("left")}', grid="1x1", stderr=subprocess.DEVNULL)
        self.assertEnds(job)


class FullDisk(OutputTest):
    def check_fails(self, *words, lost="standard output"):
        with open("/dev/full", "w", encoding="ascii") as full:
            command = self.spawn(GRIDCAST, *words, **({"stdout": full} if lost == "standard output" else {}))
        self.assertIn(f"cannot write {lost}: ", self.assertEnds(command, 1))

    def test_the_ranks_output(self):
        self.check_fails("run", "--grid", "2x2", "--", "echo", "result")

    def test_a_short_plan(self):
        self.check_fails("plan", "--grid", "1x2", "--json")

    def test_the_event_log(self):
        self.check_fails("run", "--grid", "1x2", "--event-log", "/dev/full", "--", "true", lost="/dev/full")

    def test_a_benchmarks_summary_history_and_result(self):
        (self.folder / "short.toml").write_text(WORKLOAD)
        bench = ["bench", "short.toml", "--simulate"]
        self.check_fails(*bench)
        self.check_fails(*bench, "--history", "/dev/full", lost="/dev/full")
        self.check_fails(*bench, "--json", "/dev/full", lost="/dev/full")

    def test_a_closed_standard_output(self):
        job = self.shell("echo result", preexec_fn=lambda: os.close(1))
        self.assertIn("cannot write standard output", self.assertEnds(job, 1))


class ResultFiles(OutputTest):
    def setUp(self) -> None:
        super().setUp()
        (self.folder / "short.toml").write_text(WORKLOAD)

    def bench(self, *flags, before=":"):
        return self.spawn("sh", "-c", f'{before}; exec "$@"', "sh", GRIDCAST, "bench", "short.toml", *flags,
                          stdout=subprocess.DEVNULL)

    def test_another_machine_that_is_still_writing_the_result_cannot_spoil_it(self):
        with open(self.folder / "result.json", "w", encoding="ascii") as other:
            self.assertEnds(self.bench("--simulate", "--json", "result.json"))
            other.write("the rest of another machine's text")
        self.assertTrue((self.folder / "result.json").read_text().startswith("{"))
        json.loads((self.folder / "result.json").read_text())

    def test_a_result_that_cannot_be_written_leaves_the_old_one(self):
        (self.folder / "result.json").write_text("old")
        job = self.bench("--simulate", "--json", "result.json", before='trap "" XFSZ; ulimit -f 1')
        self.assertIn("cannot write result.json", self.assertEnds(job, 1))
        self.assertEqual((self.folder / "result.json").read_text(), "old")
        self.assertEqual(list(self.folder.glob(".gridcast*")), [])

    def test_a_link_and_the_files_mode_are_kept(self):
        (self.folder / "real").touch(0o600)
        (self.folder / "link").symlink_to("real")
        self.assertEnds(self.bench("--simulate", "--json", "link"))
        self.assertTrue((self.folder / "link").is_symlink())
        self.assertEqual((self.folder / "real").stat().st_mode & 0o777, 0o600)
        json.loads((self.folder / "real").read_text())

    def test_a_check_that_is_refused_leaves_the_old_result(self):
        (self.folder / "result.json").write_text("old")
        self.assertEnds(self.spawn(GRIDCAST, "check", "missing.toml", "--json", "result.json"), 2)
        self.assertEqual((self.folder / "result.json").read_text(), "old")

    def test_machines_may_share_a_history(self):
        launchers = [self.bench("--history", "history", *self.cluster(machine, 2)) for machine in (0, 1)]
        for launcher in launchers:
            self.assertEnds(launcher)
        self.assertEnds(self.bench("--history", "alone"))
        self.assertEqual(*(len((self.folder / name).read_text().splitlines()) for name in ("history", "alone")))


class EventLogs(OutputTest):
    def machine(self, number, log, *program, machines=2, flags=()):
        return self.launch("--grid", f"{machines}x1", *self.cluster(number, machines), "--event-log", log,
                           *flags, "--", *program)

    def test_the_command_that_is_run_again_leaves_the_live_log(self):
        program = ["sh", "-c", f"[ $GRIDCAST_RANK = 1 ] && mkdir crashed && exit 3; {UNTIL.format('end')}"]
        launchers = [self.machine(number, f"log-{number}", *program) for number in (0, 1)]
        log = self.folder / "log-1"
        wait_until(lambda: log.exists() and '"end"' in log.read_text(), "the crash")
        before = log.read_bytes()
        if self.machine(1, "log-1", *program, flags=self.rejoin()).exit_code() != 0:
            raise CannotRun("the earlier launcher did not take the request")
        (self.folder / "end").touch()
        self.assertEnds(launchers[1])
        self.assertEqual(log.read_bytes()[:len(before)], before)
        self.assertEqual([it["event"] for it in self.events("log-1")], ["start", "end", "start", "end"])

    def test_a_machine_that_comes_back_adds_to_its_log(self):
        program = [self.program("barriers_until_told")]
        launchers = [self.machine(number, f"log-{number}", *program, machines=3) for number in range(3)]
        for launcher in launchers:
            launcher.must_say("joined")
        launchers[2].signal(signal.SIGTERM)
        launchers[2].exit_code()
        launchers[0].must_say("was interrupted")
        before = self.events("log-2")
        self.machine(2, "log-2", *program, machines=3, flags=self.rejoin()).must_say("joined")
        self.assertEqual(self.events("log-2")[:len(before)], before)

    def test_machines_may_share_a_log_and_a_new_job_empties_it(self):
        (self.folder / "log").write_text("an earlier job's\n")
        for launcher in [self.machine(number, "log", "true") for number in (0, 1)]:
            self.assertEnds(launcher)
        self.assertEqual(sorted((it["rank"], it["event"]) for it in self.events("log")),
                         [(0, "end"), (0, "start"), (1, "end"), (1, "start")])


class Hangups(OutputTest):
    def test_under_nohup_neither_the_launcher_nor_its_ranks_mind_one(self):
        job = self.spawn("nohup", GRIDCAST, "run", "--grid", "1x1", "--", "sh", "-c",
                         "kill -HUP $PPID $$; sleep 0.5; echo outlived")
        self.assertIn("outlived", self.assertEnds(job))


if __name__ == "__main__":
    main()
