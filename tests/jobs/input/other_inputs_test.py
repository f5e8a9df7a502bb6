"""Each life of rank 0 has the input of its first, however that is read and whatever else a machine is given."""

import os
import subprocess
import sys

from harness import PATIENCE, SOURCE, Process, main, unsanitized, wait_until, within
from shares_harness import SharesTest

REFUSAL = "rank 0 cannot have its standard input"


class OtherInputs(SharesTest):
    def open_pipe(self, content: bytes = b"") -> tuple[int, int]:
        """The caller closes the second end."""
        out, into = os.pipe()
        self.addCleanup(os.close, out)
        os.write(into, content)
        return out, into

    def file(self) -> int:
        file = os.open(self.replace("input", "1000\n"), os.O_RDONLY)
        self.addCleanup(os.close, file)
        return file

    def with_inputs(self, verb: str, *inputs: int) -> list[Process]:
        """Machines that are not listed have none."""
        padded = [*inputs, subprocess.DEVNULL, subprocess.DEVNULL]
        launchers = [self.on(machine, verb, stdin=padded[machine]) for machine in range(3)]
        self.must_go_on(launchers[0])
        return launchers

    def assert_right_or_refused(self, launcher: Process, lives: int, total: int) -> None:
        """Once rank 0 has had so many lives there."""
        wait_until(lambda: len(self.lives(0, launcher)) >= lives or REFUSAL in launcher.output(), "rank 0")
        if REFUSAL not in launcher.output():
            self.must_go_on(launcher)
        self.assertEqual({made for it in self.all_spawned for made in self.sums(it)}, {total})


class AnEmptyInput(OtherInputs):
    grid = ("--grid", "3x2", "--spares", 2)

    def test_stays_empty_on_a_machine_that_has_another(self) -> None:
        first, _, spares = self.with_inputs("run", subprocess.DEVNULL, subprocess.DEVNULL, self.file())
        first.end()
        self.assert_right_or_refused(spares, 1, 4)


class AFileAsInput(OtherInputs):
    def test_is_missed_elsewhere_if_it_was_opened_by_name(self) -> None:
        self.grid, self.shares_a_disk = ("--grid", "3x2", "--spares", 2), True
        self.words = ("sh", "-c", "exec ./model < /dev/stdin")
        self.on(0, "create").must_say("is recorded")
        for launcher in reversed(self.with_inputs("resume", self.file())):
            launcher.end()
        self.on(1, "resume")
        self.assert_right_or_refused(self.on(2, "resume"), 1, 1004)

    def test_is_not_given_again_once_it_has_been_overwritten(self) -> None:
        job = self.launch(*self.grid, "--restarts", 1, "--checkpoints", "memory", "--", "./model", stdin=self.file())
        self.must_go_on(job)
        (self.folder / "input").write_text("7\n")
        self.kill(0, job)
        self.assert_right_or_refused(job, 2, 1003)

    def check_spare(self, before_join: str, reading: str = "sys.stdin.read()") -> None:
        script = (SOURCE / "tests/jobs/python/sums_its_shares.py").read_text().replace("sys.stdin.read()", reading)
        self.replace("model.py", script.replace("GAIN = 1", f"GAIN = 1\n{before_join}"))
        job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--", sys.executable, "model.py",
                          stdin=self.file())
        self.must_go_on(job)
        self.kill(0, job)
        self.assert_right_or_refused(job, 2, 1003)

    @unsanitized
    def test_reaches_a_spare_that_has_opened_it_before_it_joined(self) -> None:
        self.check_spare('sys.stdin = open("/dev/stdin")')

    @unsanitized
    def test_reaches_a_spare_that_has_copied_its_descriptor(self) -> None:
        self.check_spare("sys.stdin = open(os.dup(0))")

    @unsanitized
    def test_reaches_a_spare_that_has_asked_for_its_size(self) -> None:
        self.check_spare("size = os.fstat(0).st_size", "sys.stdin.read(size)")

    def after_losing_rank_1(self, *words: object, given: int | None = None) -> Process:
        job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--", *words,
                          stdin=given or self.file())
        self.must_go_on(job)
        self.kill(1, job)
        return job

    def test_does_not_stop_another_ranks_spare_that_has_read_early_if_it_is_a_pipe(self) -> None:
        out, into = self.open_pipe(b"1000\n")
        os.close(into)
        self.assert_go_on(self.after_losing_rank_1("./model", "early", given=out), sums={1003})

    def test_does_not_stop_another_ranks_spare_whose_wrapper_has_put_it_aside(self) -> None:
        self.assert_go_on(self.after_losing_rank_1("sh", "-c", "exec ./model < /dev/null"), sums={3})

    def test_does_not_stop_another_ranks_spare_that_has_read_early_by_name(self) -> None:
        self.assert_go_on(self.after_losing_rank_1("sh", "-c", "exec ./model early < /dev/stdin"), sums={1003})

    @unsanitized
    def test_is_empty_by_name_on_another_ranks_spare(self) -> None:
        job = self.after_losing_rank_1("sh", "-c", 'exec "$@" < /dev/stdin', "sh", sys.executable,
                                       SOURCE / "tests/jobs/python/sums_its_shares.py")
        self.assert_go_on(job, sums={1003})


class TheOnlyHostWithInput(OtherInputs):
    grid = ("--grid", "3x2", "--spares", 2)
    flags = ("--attempts", 1)
    shares_a_disk = True

    def test_is_awaited_and_costs_no_attempt(self) -> None:
        self.on(0, "create").must_say("is recorded")
        first, *others = self.with_inputs("resume", self.file())
        first.end()
        for launcher in others:
            launcher.must_say("leaves its attempt")
        self.assertTrue(others[0].says("until its machine is back"))
        self.assert_go_on(self.on(0, "resume", stdin=self.file()), others[0], sums={1004})

    def test_gives_up_if_rank_0_fails_there_each_time(self) -> None:
        # Whichever process has a line to read fails, once the job has a checkpoint.
        self.words = ("bash", "-c", """[ -s /dev/stdin ] && read line || exec ./model
                      ./model & until ls -d disk/checkpoint-* &> /dev/null; do sleep 0.1; done
                      sleep 3; kill -9 $!; exit 3""")
        self.on(0, "create").must_say("is recorded")
        first = self.on(0, "resume", stdin=self.file())
        self.on(1, "resume")
        self.on(2, "resume")
        self.assertIn("was given up", self.assertEnds(first, 1))


class APipeThatIsAllRight(OtherInputs):
    def test_is_awaited_if_its_first_bytes_are_late(self) -> None:
        out, into = self.open_pipe(b"1000\n")
        os.close(into)
        self.words = ("sh", "-c", "echo has started; exec ./model")
        first, *others = self.with_inputs("run", out)
        first.end()
        out, into = self.open_pipe()
        back = self.on(0, "run", *self.rejoin(), stdin=out)
        signs = REFUSAL, "has started", "waiting for rank 0's standard input"
        wait_until(lambda: any(sign in back.output() for sign in signs), "the launcher to need the input")
        os.write(into, b"1000\n")
        os.close(into)
        within(PATIENCE, lambda: REFUSAL in back.output() or self.sums(back))
        self.assertNotIn(REFUSAL, back.output())
        self.assert_go_on(back, *others, sums={1003})


if __name__ == "__main__":
    main()
