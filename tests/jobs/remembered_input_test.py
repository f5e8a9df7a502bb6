"""A run keeps to the input that it began with, and a first host that comes late costs it only time."""

import os
import subprocess
import sys
from typing import Any

from harness import GRIDCAST, PATIENCE, SOURCE, Process, known_issue, main, unsanitized, within
from standard_input_test import InputTest


class AfterAPowerCut(InputTest):
    def alone(self, verb: str, **options: Any) -> Process:
        return self.spawn(GRIDCAST, verb, "--job-name", "sea", "--checkpoint-folder", "disk", *self.grid,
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

    # journal/bugs/one-machine-forgets-its-input.md
    @known_issue("wrong result",
                 trigger="A named run on one machine is resumed with another standard input, or none.",
                 effect="It goes on from its checkpoint with that.",
                 way_round="Give every `resume` the same input.")
    def test_a_run_on_one_machine_does_not_go_on_without_its_input(self) -> None:
        self.resume_alone_with(subprocess.DEVNULL)

    # journal/bugs/an-empty-input-does-not-bind.md
    @known_issue("wrong result",
                 trigger="A named run began with no standard input, and is resumed with one.",
                 effect="It goes on from its checkpoint with that.",
                 way_round="Give every `resume` the same input.")
    def test_a_run_that_had_no_input_takes_none(self) -> None:
        for launcher in self.under_way("resume"):
            launcher.end()
        self.on(1, "resume")
        self.on(2, "resume")
        self.assert_keeps_its_sum(self.on(0, "resume", stdin=self.file()), 3)


class AFirstHostThatComesLate(InputTest):
    # journal/bugs/first-host-that-stands-by-offers-no-input.md
    @known_issue("lost job or node",
                 trigger="A new run begins with a standby in its first host's place, and rank 0 reads standard input.",
                 effect="If the standby has none, the read waits even after the first host has come.",
                 way_round="Give every machine an input, if only by `echo`.")
    def test_ends_the_wait_for_input_though_it_only_stands_by(self) -> None:
        self.shares_a_disk, self.flags = True, self.standby()
        self.on(0, "create").must_say("is recorded")
        others = [self.on(machine, "resume") for machine in (1, 2, 3)]
        others[0].must_say("rank 1 is process")
        self.on(0, "resume").must_say("stands by")
        self.assertTrue(others[0].says("the sum is 3", 45), others[2].output())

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

    # journal/bugs/late-first-host-ends-a-job-that-reads-nothing.md
    @known_issue("lost job or node",
                 trigger="A job began without its first host, on machines whose standard input is idle, as under ssh.",
                 effect="The job or attempt ends once that host starts ranks, though the program reads no input.",
                 way_round="Give every launcher `< /dev/null`.")
    def test_takes_a_place_beside_machines_with_idle_pipes(self) -> None:
        ends = os.pipe()
        for end in ends:
            self.addCleanup(os.close, end)
        self.take_a_place_beside_machines_with(ends[0])


class WhatASpareIsGiven(InputTest):
    job = "run", "--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--"

    # journal/bugs/placeholder-over-the-limit-on-files.md
    @known_issue("hang or refusal",
                 trigger="A job has spares, and its standard input is a file that is larger than `ulimit -f`.",
                 effect="It ends at once, saying `File too large`.",
                 way_round="Raise the limit.")
    def test_may_be_larger_than_the_limit_on_written_files(self) -> None:
        with open(self.folder / "large", "wb+") as sparse:
            sparse.truncate(300 << 20)
            job = self.spawn("prlimit", f"--fsize={200 << 20}", GRIDCAST, *self.job, "./model", "never", stdin=sparse)
        self.assert_go_on(job, sums={3})

    # journal/bugs/spare-forgets-how-python-reads-lines.md
    @unsanitized
    @known_issue("wrong result",
                 trigger="Python calls `sys.stdin.reconfigure(newline=...)` before `join()`, and the input is a pipe.",
                 effect="A spare that becomes rank 0 forgets that, and reads other lines.",
                 way_round="Call it after `join()`.")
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
