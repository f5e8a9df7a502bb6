"""Going back from a place that the newcomer does not pass."""
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized, wait_until


@unsanitized
class GoingBackElsewhere(JobTest):
    def check(self, how: str, victim: int) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--spares", 2, "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/goes_back_elsewhere.py", victim, how)
        wait_until(lambda: job.output().count("unstable") >= 4 or job.popen.poll() is not None, "the last step")
        (self.folder / "go").touch()
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("timestep 0.5, sum 20\n"), 4, job.output())

    def test_serves_without_a_death(self) -> None:
        self.check("founders-save", victim=-1)
        self.check("worker", victim=-1)
        self.check("flag", victim=-1)
        self.check("mixes", victim=-1)

    def test_tells_of_a_death_if_all_began_with_a_restore(self) -> None:
        self.check("plain", victim=1)

    def test_tells_of_a_death_if_the_founders_began_with_a_save(self) -> None:
        self.check("founders-save", victim=1)

    def test_tells_of_a_death_if_a_worker_makes_the_restores(self) -> None:
        self.check("worker", victim=1)

    def test_tells_of_a_death_if_a_variable_says_why_the_program_restores(self) -> None:
        self.check("flag", victim=1)

    def test_tells_of_a_death_if_the_restore_changes_nothing_and_a_save_follows(self) -> None:
        self.check("saves", victim=1)

    # journal/bugs/two-places-pass-for-one.md
    def test_tells_of_a_death_if_all_ranks_then_change_the_same_part(self) -> None:
        self.check("mixes", victim=1)


if __name__ == "__main__":
    main()
