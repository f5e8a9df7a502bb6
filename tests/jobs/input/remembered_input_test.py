"""A run keeps to the input that it began with, and a first host that comes late costs it only time."""

import os
import subprocess
import sys
from typing import Any

from harness import GRIDCAST, PATIENCE, SOURCE, Process, known_issue, main, symptom, unsanitized, wait_until, within
from standard_input_test import InputTest


class AfterAPowerCut(InputTest):
    def alone(self, verb: str, *flags: str, **options: Any) -> Process:
        return self.spawn(GRIDCAST, verb, "--job-name", "sea", "--checkpoint-folder", "disk", *self.grid, *flags,
                          "--", *self.words, **options)

    def assert_keeps_its_sum(self, first: Process, total: int) -> None:
        """It may be refused."""
        within(PATIENCE, lambda: self.sums(first) or "input" in first.output() or first.exit_code(0) is not None)
        self.assertEqual({made for it in self.all_spawned for made in self.sums(it)}, {total})

    def resume_alone_with(self, given: object) -> None:
        self.alone("create").must_say("is recorded")
        run = self.alone("resume", stdin=self.file())
        self.must_go_on(run)
        run.end()
        self.assert_keeps_its_sum(self.alone("resume", stdin=given), 1003)

    def test_a_run_on_one_machine_keeps_its_sum_with_its_input(self) -> None:
        self.resume_alone_with(self.file())
        self.assert_go_on(self.all_spawned[-1], sums={1003})

    def test_a_run_on_one_machine_does_not_go_on_without_its_input(self) -> None:
        self.resume_alone_with(subprocess.DEVNULL)

    def test_a_run_that_had_no_input_takes_none(self) -> None:
        for launcher in self.under_way("resume"):
            launcher.end()
        self.on(1, "resume")
        self.on(2, "resume")
        self.assert_keeps_its_sum(self.on(0, "resume", stdin=self.file()), 3)

    def test_a_run_that_had_no_input_says_how_to_give_it_one(self) -> None:
        self.alone("create").must_say("is recorded")
        run = self.alone("resume")
        self.must_go_on(run)
        self.assertTrue(within(PATIENCE, lambda: any(self.folder.glob("disk/reads-input-*"))))
        run.end()
        run = self.alone("resume", stdin=self.file())
        self.assert_go_on(run, sums={3})
        self.assertIn("create --from-checkpoint", run.output())
        run.end()
        self.assertEnds(self.alone("create", "--from-checkpoint"))
        self.assert_go_on(self.alone("resume", stdin=self.file()), sums={3, 1003})


class AFirstHostThatComesLate(InputTest):
    def test_ends_the_wait_for_input_though_it_only_stands_by(self) -> None:
        self.shares_a_disk, self.flags = True, self.standby()
        self.on(0, "create").must_say("is recorded")
        others = [self.on(machine, "resume") for machine in (1, 2, 3)]
        others[0].must_say("rank 1 is process")
        self.on(0, "resume").must_say("stands by")
        self.assertTrue(others[0].says("the sum is 3", 45), others[2].output())

    def come_to_a_waiting_standby(self, others_have: int, first_has: object, total: int) -> None:
        self.shares_a_disk, self.flags = True, self.standby()
        self.on(0, "create").must_say("is recorded")
        others = [self.on(machine, "resume", stdin=others_have) for machine in (1, 2, 3)]
        others[0].must_say("rank 1 is process")
        self.on(0, "resume", stdin=first_has)
        self.assert_go_on(others[0], sums={total})

    def idle_pipe(self) -> int:
        ends = os.pipe()
        for end in ends:
            self.addCleanup(os.close, end)
        return ends[0]

    def test_brings_its_file_to_a_run_that_waits_on_a_standby(self) -> None:
        self.come_to_a_waiting_standby(subprocess.DEVNULL, self.file(), 1003)

    def test_ends_a_read_of_an_idle_pipe(self) -> None:
        self.come_to_a_waiting_standby(self.idle_pipe(), subprocess.DEVNULL, 3)

    def take_a_place_beside_machines_with(self, given: int) -> None:
        self.flags, self.words = (*self.standby(), "--patience", "40s"), ("./model", "never")
        others = [self.on(machine, "run", stdin=given) for machine in (1, 2, 3)]
        self.must_go_on(*others)
        first = self.on(0, "run", *self.rejoin())
        first.must_say("stands by")
        others[1].end()
        first.must_say("takes the place")
        for _ in range(10):
            self.assert_go_on(first, sums={3})

    def test_takes_a_place_beside_machines_with_no_input(self) -> None:
        self.take_a_place_beside_machines_with(subprocess.DEVNULL)

    def test_takes_a_place_beside_machines_with_idle_pipes(self) -> None:
        self.take_a_place_beside_machines_with(self.idle_pipe())

    # journal/bugs/input-that-a-process-cannot-be-asked-about.md
    @known_issue(
        "lost job or node",
        trigger="A standby begins in the first host's place. That host comes later, and it alone has standard input.",
        effect="The job ends with 1, even if the program reads none. A named run loses only an attempt.",
        way_round="Give every machine the same input, or none.",
    )
    def test_with_input_ends_no_job_that_reads_none(self) -> None:
        self.shares_a_disk, self.flags, self.words = True, self.standby(), ("./model", "never")
        self.on(0, "create").must_say("is recorded")
        others = [self.on(machine, "resume") for machine in (1, 2, 3)]
        self.must_go_on(*others)
        self.on(0, "resume", stdin=self.file())
        with symptom("^True is not false"):
            self.assertFalse(others[0].says("began without the standard input"))


class WhatASpareIsGiven(InputTest):
    job = "run", "--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--"

    def test_may_be_larger_than_the_limit_on_written_files(self) -> None:
        with open(self.folder / "large", "wb+") as sparse:
            sparse.truncate(300 << 20)
            job = self.spawn("prlimit", f"--fsize={200 << 20}", GRIDCAST, *self.job, "./model", "never", stdin=sparse)
        self.assert_go_on(job, sums={3})
        self.assert_comes_back(0, job)
        self.assert_go_on(job, sums={3})

    def test_has_no_size_if_it_becomes_another_rank(self) -> None:
        script = "stat -L -c %s /dev/stdin > size-$$; exec ./model never"
        job = self.spawn(GRIDCAST, *self.job, "sh", "-c", script, stdin=self.file())
        self.must_go_on(job)
        job.must_say("rank 1 is process")
        self.kill(1, job)
        wait_until(lambda: len(self.lives(1, job)) > 1, "the spare")
        first, second = [(self.folder / f"size-{pid}").read_text() for pid in self.lives(1, job)]
        self.assertEqual(second, first)

    @unsanitized
    def test_has_the_lines_that_python_was_told_of(self) -> None:
        self.built("python")
        script = (SOURCE / "tests/jobs/python/sums_its_shares.py").read_text()
        script = script.replace("GAIN = 1", "GAIN = 1\nsys.stdin.reconfigure(newline=None)")
        self.replace("model.py", script.replace("sum(map(int, sys.stdin.read().split()))", "len(list(sys.stdin))"))
        job = self.spawn(GRIDCAST, *self.job, sys.executable, "model.py", stdin=self.pipe(b"a\rb\rc\r"))
        self.must_go_on(job)
        self.assert_comes_back(0, job)
        self.assert_go_on(job, sums={6})


if __name__ == "__main__":
    main()
