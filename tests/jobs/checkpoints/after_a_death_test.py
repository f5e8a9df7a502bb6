"""Programs that follow the manual, and so must get over a death."""
import os
import re
import signal
import sys

from harness import (GRIDCAST, SOURCE, CannotRun, JobTest, Process, known_issue, main, symptom, unsanitized, wait_until,
                     within)

PROGRAMS = SOURCE / "tests/jobs/python"


@unsanitized
class AModelOutlivesADeath(JobTest):
    def check_that_it_finishes(self, model: str) -> None:
        job = self.launch("--grid", "2x3", "--spares", "column", "--checkpoints", "memory", "--",
                          sys.executable, PROGRAMS / "steps_through_a_death.py", model)
        job.must_say("] dies")
        self.assertFalse(job.says("Mismatch"), job.output())
        if job.exit_code() != 0:
            raise CannotRun(job.output())

    # journal/bugs/reopen-or-split-loses-the-job.md
    def test_with_its_rows_in_a_local_variable(self) -> None:
        self.check_that_it_finishes("with_rows_in_a_local_variable")

    def test_with_a_split_that_leaves_a_rank_out(self) -> None:
        self.check_that_it_finishes("with_a_rank_left_out")

    def test_with_rows_that_the_others_have_dropped_as_they_ended(self) -> None:
        self.check_that_it_finishes("with_a_death_after_the_last_call")

    def test_with_a_part_that_its_rank_discards(self) -> None:
        self.check_that_it_finishes("with_a_part_discarded")

    def check_rows_sum(self, *how: str, seconds: float = 15) -> None:
        job = self.launch("--grid", "2x3", "--", sys.executable, PROGRAMS / "row_sum_in_a_batch.py", *how)
        job.must_say("[0] redoes its batch")
        self.assertIsNotNone(job.exit_code(seconds), job.output())
        self.assertIn("1 rank failed; first, rank 5", job.output())

    # journal/bugs/row-sum-in-a-failed-batch-hangs.md
    def test_with_a_rows_sum_inside_a_batch(self) -> None:
        self.check_rows_sum()

    def test_with_a_workers_sum_inside_a_batch(self) -> None:
        self.check_rows_sum("claimed")

    @known_issue(
        "hang or refusal", cause="program",
        trigger="A batch that fails has another thread call on a communicator that it has not claimed.",
        effect="Some ranks skip that call while others wait in it, and the job may hang.",
        way_round="[Claim](batches.md#calls-on-other-communicators) that communicator.")
    def test_with_a_workers_sum_that_the_batch_has_not_claimed(self) -> None:
        with symptom("^unexpectedly None"):
            self.check_rows_sum("worker", seconds=5)


def kill_after_a_save(job: Process, rank: int) -> None:
    job.must_say(f"[{rank}] saved")
    os.kill(int(re.findall(rf"\[{rank}] is process (\d+)", job.output())[0]), signal.SIGKILL)


class AJobThatIsShortOfSpares(JobTest):
    # journal/bugs/restore-spins-while-spares-are-short.md
    def test_keeps_its_deadlines_once_too_few_have_returned(self) -> None:
        job = self.launch("--grid", "2x4", "--spares", 1, "--checkpoints", "memory", "--state", "state",
                          "--log", "info", "--", self.program("saves_for_ever"), "deadline")

        def misses() -> int:
            return job.output().count("[0] restore gave deadline_missed")

        def await_map(nodes: int, since: int) -> None:
            wait_until(lambda: f"has {nodes} nodes" in job.output()[since:], f"a map of {nodes}")

        kill_after_a_save(job, 1)
        job.must_say("[1] restore gave none")
        for rank, nodes in (2, 6), (3, 5):
            kill_after_a_save(job, rank)
            await_map(nodes, since=0)
        before = misses()
        wait_until(lambda: misses() > before + 1, "missed deadlines")
        said = len(job.output())
        if self.spawn(GRIDCAST, "restart", 1, "state").exit_code() != 0:
            raise CannotRun("the node was not restarted")
        await_map(6, since=said)
        for _ in range(8):
            before = misses()
            self.assertTrue(within(8, lambda: misses() > before), "restore() has stopped returning")


# journal/bugs/inexact-trap-kills-survivors.md
class WithAllTrapsOn(JobTest):
    def start(self, depth: int, *flags: object) -> Process:
        """Whether a trap springs depends on the number of parts in a path."""
        folder = self.folder.joinpath(*[str(depth)] * depth)
        folder.mkdir(parents=True)
        job = self.launch("--grid", "2x2", "--spares", 1, *flags, "--", self.program("saves_for_ever"), "traps",
                          cwd=folder, variables={"TMPDIR": str(folder)})
        if not job.says("is process") and job.exit_code() == 77:
            self.skipTest("this processor has no traps")
        return job

    def check_that_it_comes_to(self, text: str, job: Process) -> None:
        wait_until(lambda: "FPE" in job.output() or job.output().count(text) >= 3, text)
        self.assertNotIn("FPE", job.output())
        job.end()

    def test_ranks_outlive_a_death(self) -> None:
        for depth in range(1, 5):
            job = self.start(depth, "--checkpoints", "memory")
            kill_after_a_save(job, 1)
            self.check_that_it_comes_to("restore gave none", job)

    def test_ranks_save_to_disk(self) -> None:
        for depth in range(1, 5):
            job = self.start(depth, "--checkpoints", "disk", "--checkpoint-folder", "saved")
            self.check_that_it_comes_to("[0] saved", job)


if __name__ == "__main__":
    main()
