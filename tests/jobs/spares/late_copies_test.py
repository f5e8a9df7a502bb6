"""Second losses that come long after the first, and replacements that others are ahead of."""
import json
import os
import signal
import subprocess
import time

from harness import JobTest, known_issue, main, symptom, wait_until

REMADE = "lost copies are remade"
LOST = "was lost together with its cop"
WHILE_AWAY = 'while [ -e away ]; do sleep 0.05; done; exec "$@"'


class AJob(JobTest):
    def start(self, *words: object, stdin: int = subprocess.DEVNULL) -> None:
        self.job = self.launch("--checkpoints", "memory", "--log", "info", "--event-log", "events", *words, stdin=stdin)

    def await_lines(self, text: str, count: int) -> None:
        wait_until(lambda: self.job.output().count(text) >= count, text)

    def kill(self, *nodes: int) -> None:
        events = map(json.loads, (self.folder / "events").read_text().splitlines())
        pids = {event["node"]: event["pid"] for event in events if event["event"] == "start"}
        for number in signal.SIGSTOP, signal.SIGKILL:
            for node in nodes:
                os.kill(pids[node], number)

    def ending(self, *holds: str) -> int | None:
        (self.folder / "end").touch()
        for name in holds:
            (self.folder / name).unlink()
        return self.job.exit_code()


class ACheckpoint(AJob):
    @known_issue("lost data",
                 trigger="A torus has lost a row, and waits for its repair. A second row near it is lost, although the "
                         "log said that the lost copies are remade.",
                 effect="The checkpoint in memory is lost.",
                 way_round="Have a row's worth of spares, or keep checkpoints on disk.")
    def test_outlives_a_second_row_while_the_first_is_away(self) -> None:
        (self.folder / "compute").touch()
        self.start("--grid", "7x3", "--restarts", 5, "--save-every", 1, "--", "sh", "-c", WHILE_AWAY, "sh",
                   self.program("waits_in_its_timestep"), "ordinary")
        self.await_lines(" computes", 21)
        (self.folder / "away").touch()
        self.kill(0, 1, 2)
        self.job.must_say(REMADE)
        time.sleep(5)
        self.kill(6, 7, 8)
        time.sleep(3)
        with symptom(LOST):
            self.assertEqual(self.ending("away", "compute"), 0, self.job.output())

    @known_issue("lost data",
                 trigger="A job has standard input, and rank 0 dies. The keeper of its copy dies too, before rank 0's "
                         "new process has come to `join()`.",
                 effect="No copy was remade meanwhile, so the checkpoint in memory is lost.",
                 way_round="Call `join()` first, read the input from a file, or keep checkpoints on disk.")
    def test_outlives_rank_0_and_its_keeper_in_a_job_with_input(self) -> None:
        (self.folder / "compute").touch()
        (self.folder / "input").write_text("dt = 60\n")
        with (self.folder / "input").open() as text:
            self.start("--grid", "2x3", "--spares", "column", "--save-every", 1, "--", "sh", "-c", WHILE_AWAY, "sh",
                       self.program("waits_in_its_timestep"), "ordinary", stdin=text.fileno())
        self.await_lines(" computes", 4)
        (self.folder / "away").touch()
        self.kill(0)
        self.job.says(REMADE, 10)
        self.kill(4)
        time.sleep(3)
        with symptom(LOST):
            self.assertEqual(self.ending("away", "compute"), 0, self.job.output())

    @known_issue("lost data",
                 trigger="Some ranks have ended without `finish()`. Another dies, and then the keeper of its copy, "
                         "before the first one's replacement has restored.",
                 effect="No copy was remade meanwhile, so the checkpoint in memory is lost.",
                 way_round="Call `finish()`, or keep checkpoints on disk.")
    def test_outlives_a_rank_and_its_keeper_after_others_have_ended(self) -> None:
        self.start("--grid", "2x3", "--spares", "column", "--", self.program("outlasts_the_others"))
        self.await_lines("has finished", 3)
        time.sleep(1)
        (self.folder / "set-up").touch()
        self.kill(0)
        self.job.says(REMADE, 10)
        self.kill(4)
        time.sleep(3)
        with symptom(LOST):
            self.assertEqual(self.ending("set-up"), 0, self.job.output())


class ADeadline(AJob):
    def check_replay(self, work: str, ranks_per_node: int) -> None:
        self.start("--grid", "2x3", "--spares", "column", "--ranks-per-node", ranks_per_node, "--save-every", 100,
                   "--", self.program("leads_its_replacement"), work)
        self.await_lines("is in step 1", 4 * ranks_per_node)
        self.kill(1)
        with symptom("the deadline passed"):
            self.assertEqual(self.ending(), 0, self.job.output())

    @known_issue("lost job or node",
                 trigger="In a replayed timestep, a thread computes beside a blocking call with `zero_copy`, for "
                         "longer than the deadline.",
                 effect="After a death the next call gives `deadline_missed`.",
                 way_round="Make that call a request.")
    def test_waits_for_a_replacement_that_a_thread_is_ahead_of(self) -> None:
        self.check_replay("thread", ranks_per_node=1)

    @known_issue("lost job or node",
                 trigger="A node of several ranks is replayed. One replacement computes beside a request while another "
                         "still sets up, for longer than the deadline.",
                 effect="The next call gives `deadline_missed`.",
                 way_round="Allow for the set-up in the deadline.")
    def test_waits_for_a_replacement_that_another_is_ahead_of(self) -> None:
        self.check_replay("request", ranks_per_node=2)


if __name__ == "__main__":
    main()
