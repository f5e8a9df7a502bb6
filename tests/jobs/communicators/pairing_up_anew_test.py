"""Whichever checkpoint a restore gives, the steps after it run with the teams that they first had."""
import sys

from harness import SOURCE, JobTest, main, unsanitized

MEMORY = ["--checkpoints", "memory"]
# Only the first save and a flush reach the disk.
LAGGING_DISK = ["--checkpoints", "disk", "--checkpoint-folder", "saved", "--disk-interval", "1000s"]
RANK_0_AND_ITS_PARTNER = [0, 5]


# journal/decisions/a-restore-closes-changed-names.md
class RanksThatPairUpAnew(JobTest):
    def outlive(self, victims: list[int], settings: list[str], how: str, saves: str, flush: int = 0) -> str:
        job = self.launch("--grid", "2x5", "--spares", "column", *settings, "--",
                          self.program("pairs_up_anew"), how, saves, flush, *victims)
        self.assertEqual(job.exit_code(), 0, job.output())
        output: str = job.output()
        return output

    def test_split_again_after_a_restore_from_a_disk_that_lags(self) -> None:
        self.assertIn("restored step 2", self.outlive(RANK_0_AND_ITS_PARTNER, LAGGING_DISK, "split", "23456", 2))

    def test_make_subgroups_again_after_a_restore_from_a_disk_that_lags(self) -> None:
        self.assertIn("restored step 2", self.outlive(RANK_0_AND_ITS_PARTNER, LAGGING_DISK, "subgroup", "23456", 2))

    def test_reopen_the_teams_that_the_checkpoint_on_disk_had(self) -> None:
        output = self.outlive(RANK_0_AND_ITS_PARTNER, LAGGING_DISK, "split", "23456", 4)
        self.assertRegex(output, r"(?s)restored step 4.*reopened")

    def test_split_again_after_starting_over(self) -> None:
        self.assertIn("starts over", self.outlive(RANK_0_AND_ITS_PARTNER, MEMORY, "split", "23456"))

    def test_make_subgroups_again_that_are_newer_than_the_checkpoint(self) -> None:
        self.assertIn("restored step 2", self.outlive([0], MEMORY, "subgroup", "2"))

    def test_reopen_the_subgroups_of_steps_that_are_done_again(self) -> None:
        self.assertIn("restored step 2", self.outlive([0], MEMORY, "named", "2"))

    def test_make_the_subgroups_of_steps_that_are_done_again(self) -> None:
        self.assertIn("restored step 2", self.outlive([0], MEMORY, "remade", "2"))


@unsanitized
class AResumedJob(JobTest):
    def check_teams(self, first_split: str) -> None:
        self.built("python")
        command = ["--grid", "2x2", *LAGGING_DISK, "--", sys.executable,
                   SOURCE / "tests/jobs/python/splits_in_its_set_up.py", first_split]
        first = self.launch(*command)
        first.must_say("step 2 gives 2")
        first.exit_code()
        self.assertIn("step 3 gives 2", self.assertEnds(self.launch(*command)))

    def test_has_the_checkpoints_teams_if_it_splits_after_its_restore(self) -> None:
        self.check_teams("after")

    # journal/measurements/a-check-of-names-and-inner-calls.md
    def test_has_the_checkpoints_teams_if_it_splits_before_its_restore(self) -> None:
        self.check_teams("before")

    def test_has_the_checkpoints_teams_in_each_attempt_and_on_a_newcomer(self) -> None:
        self.built("python")
        for line in ["step 1 gives 6 and 12", "step 3 gives 12 and 12", "step 5 gives 12 and 12"]:
            job = self.launch("--grid", "3x5", "--spares", "column", *LAGGING_DISK, "--", sys.executable,
                              SOURCE / "tests/jobs/python/regroups_in_each_attempt.py")
            self.assertIn(line, self.assertEnds(job))


if __name__ == "__main__":
    main()
