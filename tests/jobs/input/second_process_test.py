"""A spare that gets rank 0 of a job with input only hosts the node, and a second process holds the rank."""

import contextlib
import os
import signal
import sys
from pathlib import Path

from harness import GRIDCAST, SOURCE, Process, known_issue, main, symptom, unsanitized, wait_until
from spares.replay_test import ReplayTest
from standard_input_test import InputTest


class ASecondProcess(InputTest):
    def taken_over(self, *flags: object, script: str = "exec ./model", ranks: int = 3) -> Process:
        """Each process notes its number and its id as it starts."""
        job = self.launch(*(flags or ("--grid", "2x2", "--spares", 1)), "--checkpoints", "memory", "--", "sh", "-c",
                          f"echo $$ >> process-$GRIDCAST_PROCESS; {script}", stdin=self.file())
        self.must_go_on(job)
        self.assert_comes_back(0, job)
        self.assert_go_on(job, sums={1000 + ranks})
        return job

    def started_as(self, process: int) -> list[int]:
        return [int(it) for it in (self.folder / f"process-{process}").read_text().split()]

    def assert_finishes(self, job: Process) -> None:
        (self.folder / "finish").touch()
        self.assertEnds(job)
        for file in self.folder.glob("process-*"):
            for process in file.read_text().split():
                with contextlib.suppress(OSError):  # It is gone, unless its id is another's by now.
                    self.assertNotEqual(Path("/proc", process, "cwd").readlink(), self.folder.resolve())

    def test_finishes_the_job_and_only_its_script_goes_on(self) -> None:
        job = self.taken_over(script="./model && echo $$ >> went-on")
        self.assert_finishes(job)
        host, second = self.started_as(3)
        went_on = (self.folder / "went-on").read_text().split()
        self.assertEqual((went_on.count(str(host)), went_on.count(str(second))), (0, 1))

    def test_shares_its_node_with_other_ranks(self) -> None:
        self.assert_finishes(self.taken_over("--grid", "2x2", "--spares", 1, "--ranks-per-node", 3, ranks=9))

    def test_is_taken_over_in_its_turn(self) -> None:
        job = self.taken_over("--grid", "3x3", "--spares", 2, ranks=7)
        self.assert_comes_back(0, job)
        self.assert_go_on(job, sums={1007})
        self.assert_finishes(job)

    def test_dies_with_its_host(self) -> None:
        job = self.taken_over("--grid", "3x3", "--spares", 2, ranks=7)
        (host, _), = [it for it in map(self.started_as, (7, 8)) if len(it) == 2]
        os.kill(host, signal.SIGKILL)
        wait_until(lambda: len(self.lives(0, job)) == 3, "the other spare")
        self.assert_go_on(job, sums={1007})
        self.assert_finishes(job)

    def test_loses_the_rank_to_another_spare_if_it_is_stopped(self) -> None:
        job = self.taken_over("--grid", "3x3", "--spares", 2, ranks=7)
        second = self.lives(0, job)[-1]
        os.kill(second, signal.SIGSTOP)
        wait_until(lambda: len(self.lives(0, job)) == 3, "the other spare")
        self.assert_go_on(job, sums={1007})
        os.kill(second, signal.SIGCONT)
        self.assert_finishes(job)

    def test_gives_the_rank_back_to_its_home(self) -> None:
        job = self.taken_over("--grid", "2x2", "--spares", 1, "--restarts", 1)
        wait_until(lambda: self.lives(0, job)[-1] in self.started_as(0)[1:], "rank 0 to be home")
        self.assert_go_on(job, sums={1003})

    def test_passes_the_rank_on_if_it_ends_before_it_joins(self) -> None:
        script = "[ -s /dev/stdin ] && [ $GRIDCAST_PROCESS != 0 ] && mkdir ended && exit 0; exec ./model"
        self.assert_finishes(self.taken_over("--grid", "3x3", "--spares", 2, script=script, ranks=7))
        self.assertTrue((self.folder / "ended").exists())

    def test_passes_over_the_programs_of_its_script_that_have_ended(self) -> None:
        first = "mkdir -p first && cd first && touch finish && ../model never > /dev/null && cd .."
        self.assert_finishes(self.taken_over(script=f"{first} && exec ./model"))

    def test_hosts_the_node_itself_in_its_scripts_next_program(self) -> None:
        script = "./model && exec ./model never"
        job = self.taken_over("--grid", "2x2", "--spares", 1, "--restarts", 1, script=script)

        def has_its_spare_back() -> bool:
            status = self.spawn(GRIDCAST, "status")
            return status.exit_code() is not None and "1 left: node 3" in status.output()

        wait_until(lambda: len(self.started_as(0)) == 3 and has_its_spare_back(), "rank 0 to be home")
        self.assert_go_on(job, sums={1003})
        self.assert_finishes(job)
        self.assertEqual(self.sums(job).count(3), 3)

    def test_has_none_if_the_first_had_input_and_gets_another_rank(self) -> None:
        """As one would that was started to be rank 0, and came too late for that."""
        self.replace("late", "500\n")
        script = ("[ $GRIDCAST_PROCESS = 3 ] && mkdir once && exec env GRIDCAST_STARTED_WITH=input ./model early <late;"
                  "exec ./model early")
        job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--", "sh", "-c", script,
                          stdin=self.file())
        self.must_go_on(job)
        self.assert_comes_back(1, job)
        self.assert_go_on(job, sums={1003})

    # journal/decisions/a-process-starts-with-its-ranks-input.md
    @unsanitized
    @known_issue(
        "lost job or node",
        trigger="A job has spares and standard input. Its Python script is edited while it runs, and then rank 0 dies.",
        effect="Each spare's second process runs the edited script and is refused, so the job ends with no spare left.",
        way_round="Run a copy of the script, or give the job `< /dev/null` and open the input by its name.",
    )
    def test_runs_the_script_that_the_job_began_with(self) -> None:
        self.built("python")
        script = (SOURCE / "tests/jobs/python/sums_its_shares.py").read_text()
        job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--", sys.executable,
                          self.replace("model.py", script), stdin=self.file())
        self.must_go_on(job)
        self.replace("model.py", script.replace("GAIN = 1", "GAIN = 2"))
        with symptom(r"^\[[\d, ]+\] == \["):
            self.assert_comes_back(0, job)
        self.assert_go_on(job, sums={1003})


class RankZeroWithInput(ReplayTest):
    def start(self, *words: object) -> Process:
        with open(__file__, "rb") as given:
            return self.launch(*words, stdin=given)

    def test_is_replayed(self) -> None:
        self.assertReplayed(self.play("0@4.9"), {0: [3]})

    def test_is_replayed_with_its_nodes_other_ranks(self) -> None:
        self.assertReplayed(self.play("0@4.9", flags=("--ranks-per-node", 3)), {0: [3], 1: [3], 2: [3]})


if __name__ == "__main__":
    main()
