"""Rank 0 reads its whole input wherever and however often it starts, or it gets an error."""

import os
import signal
import socket
import sys
import threading
from typing import IO

from harness import GRIDCAST, PATIENCE, SOURCE, Process, main, unsanitized, within
from shares_harness import SharesTest

REFUSAL = "rank 0 cannot have its standard input"
THOUSAND = b"1         \n" * 1000  # Several pages.


class InputTest(SharesTest):
    def file(self, content: bytes = THOUSAND) -> IO[bytes]:
        """Of which a shell has read the first line."""
        file = self.replace("input", b"5\n" + content).open("rb", buffering=0)
        self.addCleanup(file.close)
        file.read(2)
        return file

    def pipe(self, content: bytes = THOUSAND, ends: tuple[int, int] | None = None) -> int:
        out, into = ends or os.pipe()
        self.addCleanup(os.close, out)

        def write() -> None:
            with open(into, "wb") as stream:
                stream.write(content)

        threading.Thread(target=write, daemon=True).start()
        return out

    def assert_refused(self, launchers: list[Process], why: str, sums: set[int]) -> None:
        def made() -> set[int]:
            return {total for it in self.all_spawned for total in self.sums(it)}

        within(PATIENCE, lambda: made() != sums or any(REFUSAL in it.output() for it in launchers))
        self.assertEqual(made(), sums)
        self.assertIn(why, "".join(it.output() for it in launchers))


class ARestartedRankZero(InputTest):
    def twice(self, script: str, given: object) -> Process:
        return self.launch("--grid", "1x1", "--restarts", 1, "--", "sh", "-c", f"{script}; ! mkdir died 2> /dev/null",
                           stdin=given)

    def test_gets_all_of_a_pipe_again(self) -> None:
        self.assertEqual(self.assertEnds(self.twice("wc -l", self.pipe(100 * THOUSAND))).count("[0] 100000\n"), 2)

    def test_gets_all_of_a_socket_again(self) -> None:
        one, other = socket.socketpair()
        given = self.pipe(100 * THOUSAND, (one.detach(), other.detach()))
        self.assertEqual(self.assertEnds(self.twice("wc -l", given)).count("[0] 100000\n"), 2)

    def test_gets_the_part_of_a_pipe_that_it_had_read_and_then_the_rest(self) -> None:
        content = os.urandom(1_000_000)
        self.assertEnds(self.twice("if [ -e died ]; then cat; else head -c 300001; fi > copy", self.pipe(content)))
        self.assertTrue((self.folder / "copy").read_bytes() == content)

    def test_is_refused_once_more_of_a_pipe_was_read_than_is_kept(self) -> None:
        output = self.assertEnds(self.twice("wc -c", self.pipe(bytes(68_000_000))), 1)
        self.assertIn("[0] 68000000\n", output)
        self.assertIn(REFUSAL, output)
        self.assertNotIn("[0] 0\n", output)


class APipeAsInput(InputTest):
    def test_keeps_for_the_next_command_what_the_job_has_not_read(self) -> None:
        given = self.pipe(b"first\nsecond\n")
        self.assertIn("[0] first\n", self.assertEnds(self.launch("--", "sh", "-c", "read x; echo $x", stdin=given)))
        self.assertEqual(os.read(given, 100), b"second\n")

    def test_is_passed_on_as_it_comes_and_need_never_end(self) -> None:
        out, into = os.pipe()
        self.addCleanup(os.close, out)
        self.addCleanup(os.close, into)
        job = self.launch("--", "sh", "-c", "read x; echo $x; read x; echo $x", stdin=out)
        for line in "first\n", "second\n":
            os.write(into, line.encode())
            self.assertTrue(job.says(f"[0] {line}"))
        self.assertEnds(job)


class ASpareThatBecomesRankZero(InputTest):
    def running(self, given: object, *words: object) -> Process:
        job = self.launch("--grid", "2x2", "--spares", 1, "--restarts", 1, "--checkpoints", "memory", "--", *words,
                          stdin=given)
        self.must_go_on(job)
        return job

    def check(self, given: object, *words: object, total: int = 1003) -> None:
        job = self.running(given, *words)
        self.kill(0, job)
        self.assertTrue(within(PATIENCE, lambda: len(self.lives(0, job)) > 1))
        self.assert_go_on(job, sums={total})
        self.assert_go_on(job, sums={total})  # By now the rank may be home again.

    def test_gets_a_file(self) -> None:
        self.check(self.file(), "./model")

    def test_gets_a_pipe(self) -> None:
        self.check(self.pipe(), "./model")

    @unsanitized
    def test_gets_a_pipe_in_python(self) -> None:
        self.check(self.pipe(), sys.executable, SOURCE / "tests/jobs/python/sums_its_shares.py")

    def test_keeps_the_input_that_its_script_gave_it(self) -> None:
        self.check(self.file(), "sh", "-c", "exec ./model < " + self.replace("own", "10\n").name, total=33)

    def test_may_have_read_a_file_before_it_joined(self) -> None:
        self.check(self.file(), "./model", "early")

    def test_may_have_read_a_pipe_before_it_joined(self) -> None:
        self.check(self.pipe(), "./model", "early")


class RankZeroOnAnotherMachine(InputTest):
    grid = ("--grid", "3x2", "--spares", 2)

    def after_losing_the_first(self, *inputs: object) -> list[Process]:
        first, *others = [self.on(machine, "run", stdin=given) for machine, given in enumerate(inputs)]
        self.must_go_on(first)
        first.end()
        return others

    def test_gets_the_same_file_there(self) -> None:
        self.assert_go_on(*self.after_losing_the_first(self.file(), self.file(), self.file()), sums={1004})

    def test_gets_the_same_pipe_there(self) -> None:
        self.assert_go_on(*self.after_losing_the_first(self.pipe(), self.pipe(), self.pipe()), sums={1004})

    def check_ends(self, given: object) -> None:
        others = self.after_losing_the_first(self.file(), self.file(), given)
        self.assert_refused(others, "Give every machine the same", sums={1004})
        for launcher in others:
            self.assertEnds(launcher, 1)

    def test_ends_the_job_if_that_has_no_input(self) -> None:
        self.check_ends(self.file(b""))

    def test_ends_the_job_if_that_has_only_part_of_the_file(self) -> None:
        self.check_ends(self.file(THOUSAND[:-11]))

    def test_needs_no_input_that_it_never_reads(self) -> None:
        self.words = ("./model", "never")
        self.assert_go_on(*self.after_losing_the_first(self.pipe(), self.file(b""), self.file(b"")), sums={4})

    def test_is_refused_there_after_a_power_cut_too(self) -> None:
        self.shares_a_disk = True
        self.assertEnds(self.on(0, "create"))
        launchers = [self.on(0, "resume", stdin=self.file()), self.on(1, "resume"), self.on(2, "resume")]
        self.must_go_on(launchers[0])
        has_read = "disk/reads-input-0-4-*"  # The 4 is InputFacts::State::read.
        self.assertTrue(within(PATIENCE, lambda: any(self.folder.glob(has_read))))
        for launcher in launchers:
            launcher.end()
        others = [self.on(1, "resume"), self.on(2, "resume")]
        self.assert_refused(others, "Give every machine the same", sums={1004})
        self.assert_go_on(self.on(0, "resume", stdin=self.file()), sums={1004})

    def test_waits_for_the_only_machine_that_has_input(self) -> None:
        self.shares_a_disk = True
        self.on(0, "create").must_say("is recorded")
        others = [self.on(1, "resume"), self.on(2, "resume")]
        others[0].must_say("attempt 1 of run sea begins")
        self.must_go_on(self.on(0, "resume", stdin=self.file()))
        self.assertEqual(set(self.sums(others[0])), {1004})

    def test_finds_it_empty_once_the_first_host_has_come_with_none(self) -> None:
        self.shares_a_disk = True
        self.on(0, "create").must_say("is recorded")
        others = [self.on(1, "resume"), self.on(2, "resume")]
        self.assertTrue(others[1].says("it waits for the first host"))
        self.on(0, "resume")
        self.assert_go_on(others[0], sums={4})
        self.assertNotIn("leaves its attempt", others[0].output())


class RankZeroWithoutSpares(InputTest):
    def test_does_not_rejoin_without_its_input(self) -> None:
        first, *others = self.on(0, "run", stdin=self.file()), self.on(1, "run"), self.on(2, "run")
        self.must_go_on(first)
        first.end()
        forgetful = self.on(0, "run", *self.rejoin())
        self.assert_refused([forgetful], "Give every machine the same", sums={1003})
        forgetful.end()
        self.assert_go_on(self.on(0, "run", *self.rejoin(), stdin=self.file()), *others, sums={1003})

    def test_gets_all_of_a_pipe_in_each_attempt(self) -> None:
        self.assertEnds(self.on(0, "create"))
        launchers = self.on(0, "resume", stdin=self.pipe()), self.on(1, "resume"), self.on(2, "resume")
        self.must_go_on(*launchers)
        self.end_attempt(launchers[0])
        self.assert_go_on(*launchers, sums={1003})

    def test_gets_its_file_in_a_standby_and_in_its_hosts_second_place(self) -> None:
        self.flags = self.standby()
        first, *others, standby = [self.on(machine, "run", stdin=self.file()) for machine in range(4)]
        self.must_go_on(first)
        standby.must_say("stands by")
        first.signal(signal.SIGSTOP)
        self.kill(0, first)
        self.assert_go_on(standby, sums={1003})
        first.signal(signal.SIGCONT)
        first.must_say("stands by")
        standby.end()
        self.assert_go_on(first, *others, sums={1003})


class InputUnderSlurm(InputTest):
    SUBMIT = 'sbatch --wait --input input --output log --nodes 2 "$@"; code=$?; cat log; exit $code'

    def test_reaches_rank_0_of_a_named_run(self) -> None:
        self.replace("input", THOUSAND)
        (self.folder / "finish").touch()
        words = ("--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "2x1", "--", "./model")
        self.assertEnds(self.spawn(GRIDCAST, "create", *words))
        job = self.under_slurm(self.SUBMIT, SOURCE / "tools/gridcast-resume.sbatch", GRIDCAST, "resume", *words)
        self.assertEnds(job)
        self.assertEqual(self.sums(job), [1002, 1002])

    def test_comes_whole_though_srun_sends_it_to_every_task(self) -> None:
        self.replace("input", b"123456789\n" * 2_000_000)
        job = self.under_slurm(self.SUBMIT, SOURCE / "tools/gridcast.sbatch", GRIDCAST, "run", "--grid", "2x1",
                               "--", "wc", "-c")
        self.assertIn("[0] 20000000\n", self.assertEnds(job))


if __name__ == "__main__":
    main()
